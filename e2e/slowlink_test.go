package e2e

import (
	"fmt"
	"sync"
	"testing"

	"kestrel/internal/timing"
)

var slowestLink = fmt.Sprintf("lab: {link: {rtt: %v}}\n", timing.MaxRoundTrip)

// The lab's machines enrol and fetch their first model over this link too.
func TestAPlantAndTheCommandLineWorkOnTheLongestRoundTrip(t *testing.T) {
	r := up(t, setup{fleet: "plants: [{id: p01, lines: [{id: l01, nodes: [{id: n1, slots: 1}, n2]}]}]\n" + slowestLink})
	r.publish("v2", goodModel)
	r.start("v2", atOnce+oneSlotGate)

	// The operator borrows the plant's link.
	far := r.behind(r.config("p01/site/1").Proxy, r.OperatorConfig())
	var commands sync.WaitGroup
	defer commands.Wait()
	for _, args := range [][]string{{"status"}, {"doctor"}, {"hq", "replicas"}, {"model", "publish", r.model("v3", goodModel, smallModel), "--version", "v3"}} {
		commands.Go(func() {
			if _, err := r.Run(t.Context(), append(args, "--config", far)...); err != nil {
				t.Error(err)
			}
		})
	}
	r.awaitServing("*", "v2")
	r.rollBackAndWait("v2", "--config", far)
	for _, agent := range []string{"p01/site/1", "p01/site/2"} {
		if n := r.logged(agent, "no answer from HQ"); n > 0 {
			t.Errorf("%s lost HQ %d times", agent, n)
		}
	}
}
