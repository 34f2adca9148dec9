package rollout

import (
	"testing"

	"kestrel/internal/fleet"
)

func TestAPromotionKeepsWhichLinesWereCleared(t *testing.T) {
	s := commit(t, founded(t, grid(1, 2)), startOn(t, "v2", "p1"))
	s = pass(t, commit(t, s, ClearReferenceDoubts{Rollout: s.Rollouts["v2"].Release, Lines: []fleet.LineID{"p1/l1"}}), "v2")
	for _, line := range s.Plan("p1").Lines {
		if good := line.Good[0]; good.Version != "v2" || good.ReferenceDoubtCleared != (line.ID == "p1/l1") {
			t.Errorf("%s has %+v", line.ID, good)
		}
	}
}
