package e2e

import (
	"testing"

	"kestrel/internal/api"
)

func TestSkippedLineGoesBackAndIsFreeForAHotfix(t *testing.T) {
	if inVirtualTime(t, TestSkippedLineGoesBackAndIsFreeForAHotfix) {
		return
	}
	r := up(t, setup{fleet: "plants: [{id: p01, lines: [{id: l01, nodes: 2}, {id: l02, nodes: 2}]}]\n"})
	r.publish("v2", goodModel)
	r.publish("hotfix", goodModel)
	r.start("v2", atOnce+neverPassingGate)
	r.awaitServing("*", "v2")

	r.exits(2, "rollout", "skip", "v2", "p01/l02/n1", "--reason", "a node is no line")
	r.exits(1, "rollout", "skip", "v2", "p01", "--reason", "nothing would be left")
	r.run("rollout", "skip", "v2", "p01/l02", "--reason", "needs the hotfix")
	r.awaitServing("p01/l02", "v1")
	r.start("hotfix", "waves: [{on: [p01/l02]}]\n"+neverPassingGate)
	r.advance("v2")
	r.awaitRollout("v2", api.Done, 0)
	r.awaitServing("p01/l02", "hotfix")
	r.run("rollout", "cancel", "hotfix")
	r.awaitServing("p01/l02", "v1")
	r.awaitServing("p01/l01", "v2")
	r.audited(api.ActionSkip, "needs the hotfix")
}
