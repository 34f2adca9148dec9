package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/oip"
)

func TestANodeThatRanAShadowRefusesNoPartWhileItLoadsItsFallback(t *testing.T) {
	if inVirtualTime(t, TestANodeThatRanAShadowRefusesNoPartWhileItLoadsItsFallback) {
		return
	}
	r := up(t, setup{fleet: onePlant, loadMS: 4000})
	r.publish("v2", goodModel)
	r.releaseOn("p01", "v2")
	r.publish("v3", goodModel)
	r.start("v3", "waves: [{on: [p01], shadow: true}, {on: [p01]}]\n"+neverPassingGate)
	r.awaitNode("p01/l01/n1", func(n api.NodeDetail) bool { return n.Second == "v3" })
	r.awaitNode("p01/l01/n2", func(n api.NodeDetail) bool { return n.Second == "v1" })
	// This station has no other node to turn to.
	camera := r.produce("p01/l01", 1, "inspect")
	r.await(camera.judgedBy("v2"))

	r.rollBackAndWait("v2")
	r.awaitServing("p01/l01/n1", "v1")
	time.Sleep(time.Second)
	camera.stop()
	byMate := func(v oip.Verdict) bool {
		return v.Version == "v1" && v.Node == "p01/l01/n2" && v.Via == "p01/l01/n1" && !v.Reinspect
	}
	i := slices.IndexFunc(camera.verdicts, byMate)
	if camera.refused > 0 || i < 0 || camera.last.Node != "p01/l01/n1" || camera.last.Via != "" {
		t.Fatalf("%d parts had no verdict, the first of the line mate's is number %d, and the last is %+v", camera.refused, i, camera.last)
	}
	r.await(func() error {
		if found := r.inPlant("p01", 0, "find", camera.verdicts[i].Part).stdout; !hasAll(found, []string{"p01/l01/n2", "v1"}) {
			return fmt.Errorf("the part's record is %s", found)
		}
		return nil
	})
}
