package rollout

import "testing"

func TestALineThatReturnsToTheFleetHasNotTakenTheVersionThatItMissed(t *testing.T) {
	s := shipWithout(t, founded(t, grid(1, 2)), "v2", "p1/l2")
	s = commit(t, s, ApplyFleet{File: fleetFile(t, grid(1, 1)), Retire: everything}, ApplyFleet{File: fleetFile(t, grid(1, 2))})
	wantServes(t, s, "v2", "p1/l1")
	wantServes(t, s, "v1", "p1/l2")
}
