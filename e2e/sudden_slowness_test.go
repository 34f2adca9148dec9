package e2e

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/node/runtime"
	"kestrel/internal/platform/wire"
	"kestrel/oip"
	"kestrel/station"
)

func TestANodeWhoseModelSuddenlySlowsDownGoesOnGivingVerdicts(t *testing.T) {
	if inVirtualTime(t, TestANodeWhoseModelSuddenlySlowsDownGoesOnGivingVerdicts) {
		return
	}
	r := up(t, setup{fleet: onePlant, defaults: true})
	r.publish("v2", except(goodModel, runtime.Override{Scope: fleet.Everything, OddFrames: new(true)}))
	r.releaseOn("p01/l01", "v2")
	must(t, r.cameras.stop())
	camera, err := station.New([]string{r.process("p01/l01/n1").URL}, station.Options{Line: "p01/l01", Dial: wire.Dial})
	must(t, err)
	defer camera.Close()

	// The model slows down at the fifth second. The parts of the eighth and ninth are counted.
	const perSecond = 40
	var parts sync.WaitGroup
	var verdicts atomic.Int32
	for i := range 9 * perSecond {
		image := "G"
		if i == 4*perSecond {
			image = "Lv2"
		}
		parts.Go(func() {
			if _, err := camera.Judge(t.Context(), fmt.Sprint("part-", i), oip.Bytes([]byte(image))); err == nil && i >= 7*perSecond {
				verdicts.Add(1)
			}
		})
		time.Sleep(time.Second / perSecond)
	}
	parts.Wait()
	if verdicts.Load() == 0 {
		t.Error("no part had a verdict in two seconds, in which the model could judge five")
	}
}
