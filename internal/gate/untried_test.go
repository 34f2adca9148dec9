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

func TestLabelsAgainstAnUntriedLineRaiseAnAlarmOfItsOwn(t *testing.T) {
	s := newSite(8)
	s.holds = []plan.HoldRecord{{Hold: plan.Hold{Scope: "p01/l01"}, Ground: plan.GroundUntried, Began: 7}}
	s.run(40, 1)
	s.run(3, 1, lot{20, lostDefect}, lot{24000, cleanPass})
	if len(s.holds) != 2 || s.holds[1].Scope != "p01/l01" || !s.holds[1].Alarm() {
		t.Errorf("the holds are %+v, after %q", s.holds, s.story)
	}
}
