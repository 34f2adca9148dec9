package gate

import (
	"testing"

	"kestrel/internal/plan"
)

func TestABlindUntriedLineDoesNotRingItsPlantsAlarm(t *testing.T) {
	lost := lostDefect
	lost.Label = Unlabelled
	s := newSite(2)
	s.holds = []plan.HoldRecord{{Hold: plan.Hold{Scope: "p01/l01"}, Ground: plan.GroundUntried, Began: 7}}
	s.run(12, 1)
	if s.run(3, 1, lot{600, lost}, lot{24000, cleanPass}); len(s.story) > 0 {
		t.Errorf("the line has never served the version, yet: %q", s.story)
	}
}
