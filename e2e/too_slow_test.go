package e2e

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/node/runtime"
	"kestrel/internal/platform/clock"
	"kestrel/oip"
)

func TestStatusSaysOfAVersionThatIsTooSlowThatItIs(t *testing.T) {
	if inVirtualTime(t, TestStatusSaysOfAVersionThatIsTooSlowThatItIs) {
		return
	}
	r := up(t, setup{fleet: twoLines, traffic: func(o *traffic.Options) { o.Rate = 40 }})
	r.publish("v2", except(goodModel, runtime.Override{Scope: "p01/l02", JudgeMS: new(120)}))
	r.releaseOn("p01/l01", "v2")
	defer r.allowStall("p01/l02")()
	r.awaitNodes("p01/l02", health.Pending, "too slow for its line's parts (v2)")
	r.awaitRollout("v2", api.Done, 1, "it is too slow for the parts of p01/l02")
	same := r.file("again.yaml", "version: v2\nwaves: [{on: ['*'], require: [p01/l01]}]\n"+neverPassingGate)
	r.exits(1, "rollout", "start", same).says("too slow for the parts of p01/l02")
	r.awaitNode("p01/l02/n1", func(n api.NodeDetail) bool { return n.Failure.Version == "v2" })
	r.run("node", "show", "p01/l02/n1").says("v2 has been too slow")
}

func TestABaselineThatSlowsDownUnderAHoldIsLoadedAgain(t *testing.T) {
	if inVirtualTime(t, TestABaselineThatSlowsDownUnderAHoldIsLoadedAgain) {
		return
	}
	const line = "p01/l01"
	r := up(t, setup{fleet: onePlant, traffic: func(o *traffic.Options) {
		noLabels(o)
		o.Rate, o.DefectRate = 20, 0
	}})
	r.publish("v2", except(goodModel, runtime.Override{Scope: fleet.Everything, OddFrames: new(true)}))
	r.publish("v3", runtime.Sim{})
	r.releaseOn(line, "v2")
	r.releaseOn(line, "v3")
	r.step("v3 passes every defect")
	camera, sent := r.stationAt(cellNodes...), 0
	r.await(func() error {
		if len(r.view().Holds) > 0 {
			return nil
		}
		for i := range 50 { // defects that come together count as one
			image := []byte("G")
			if sent++; i == 0 {
				image = []byte("D")
			}
			_, err := camera.Judge(t.Context(), fmt.Sprint("part-", sent), oip.Bytes(image))
			must(t, err)
		}
		return errors.New("nothing is held")
	})
	heldBeside := func(n api.NodeDetail) bool { return n.Version == "v2" && n.Second == "v3" }
	for _, node := range cellNodes {
		r.awaitNode(node, heldBeside)
	}

	r.step("v2 slows down")
	defer r.allowStall(line)()
	for _, node := range cellNodes {
		_, err := r.stationAt(node).Judge(t.Context(), "leak", oip.Bytes([]byte("Lv2")))
		must(t, err)
	}
	slowed := clock.Now()
	time.Sleep(30 * time.Second)
	fast := func(a traffic.Attempt) bool { return a.Version == "v2" && a.Received-a.Sent < runtime.LeakyFrame }
	if !slices.ContainsFunc(r.verdicts(line, slowed), fast) {
		t.Fatal("v2 is still slow")
	}
	for _, node := range cellNodes {
		r.awaitNode(node, heldBeside)
	}
}
