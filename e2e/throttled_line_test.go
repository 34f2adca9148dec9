package e2e

import (
	"testing"
	"time"
)

// The rig fails the test if every node of the line refuses a part.
func TestThrottledOneSlotNodesSwapWithoutEmptyingTheirLine(t *testing.T) {
	r := up(t, setup{fleet: "plants: [{id: p01, lines: [{id: l01, nodes: 3, slots: 1}]}]\n", loadMS: 300})
	// One misses most of its line mates' questions, and the other answers just in time.
	endFirst := r.Throttle(t.Context(), 50*time.Millisecond, 900*time.Millisecond, "p01/l01/n1")
	endSecond := r.Throttle(t.Context(), 50*time.Millisecond, 400*time.Millisecond, "p01/l01/n3")
	r.publish("v2", loading(goodModel, 300))
	r.start("v2", atOnce+"gate: {min_soak: 1h, min_recall: 0.5, max_late_fraction: off}\n")
	r.awaitServing("p01/l01/n2", "v2")
	r.await(func() error { return r.hasLogged("p01/l01/n1", "serving version=v2") })
	r.await(func() error { return r.hasLogged("p01/l01/n3", "serving version=v2") })
	r.rollBackAndWait("v2")
	must(t, endFirst())
	must(t, endSecond())
	r.awaitServing("p01", "v1")
}
