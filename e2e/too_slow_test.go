package e2e

import (
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/health"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/node/runtime"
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
