package e2e

import (
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/lab/traffic"
)

func TestANodeWithOneSlotGivesUpACandidateThatIsTooSlow(t *testing.T) {
	r := up(t, setup{fleet: "plants: [{id: p01, lines: [{id: l01, nodes: 2, slots: 1}]}]\n", defaults: true, traffic: func(o *traffic.Options) { o.Rate = 40 }})
	slow := goodModel
	slow.JudgeMS = 120
	r.publish("v2", slow)
	r.awaitParts("p01/l01/n1", 20)
	r.awaitParts("p01/l01/n2", 20)
	endStall := r.allowStall("p01/l01")
	r.start("v2", atOnce+"gate: {min_soak: 1h, min_recall: 0.5}\n")
	r.awaitRollout("v2", api.Cancelled, 1)
	r.awaitServing("p01", "v1")
	endStall()
	const gaveUp = "too slow for the line's parts"
	if r.logged("p01/l01/n1", gaveUp)+r.logged("p01/l01/n2", gaveUp) == 0 {
		t.Error("both nodes kept v2 until the gate cancelled it")
	}
}
