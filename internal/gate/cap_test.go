package gate

import (
	"math/rand/v2"
	"slices"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

func (s *site) mayCap(changes ...func(*Release)) []fleet.LineID {
	return s.verdict(append(changes, isPromoted)...).MayCap
}

func TestOnlyALinesOwnLabelsLetItCapItsMarks(t *testing.T) {
	s := newSite(4)
	unlabelled := with(droppedReject, func(o *Observation) { o.Label = Unlabelled })
	for range 10 {
		s.lines[0].shift(soundShift...)
		s.lines[1].shift(lot{2, caughtDefect}, lot{24000, cleanPass})
		s.lines[2].shift(lot{60, caughtDefect}, lot{30, unlabelled}, lot{24000, cleanPass})
		s.lines[3].shift(lot{24000, cleanPass})
	}
	if got := s.mayCap(); !slices.Equal(got, []fleet.LineID{"p01/l01"}) {
		t.Errorf("%v may cap their marks", got)
	}
	for _, scope := range []fleet.Scope{"p01/l01", "p01", fleet.Everything} {
		held := func(r *Release) {
			r.Holds = []plan.HoldRecord{{Hold: plan.Hold{Scope: scope}, Ground: plan.GroundSurge}}
		}
		if got := s.mayCap(held); len(got) > 0 {
			t.Errorf("under a hold of %s, %v may cap their marks", scope, got)
		}
	}
	if got := s.verdict().MayCap; len(got) > 0 {
		t.Errorf("during the rollout, %v may cap their marks", got)
	}
}

// The versions differ on a tenth of the defects, as real ones do, and the labels are read after every twenty.
func TestOneLineInAHundredAtMostCapsItsMarksDespiteALossOfEightPoints(t *testing.T) {
	const runs = 300
	capped := func(lost, gained float64) (lines int) {
		random := rand.New(rand.NewPCG(1, 2))
		for range runs {
			s := newSite(1)
			for range 50 {
				lots := []lot{{0, confirmed(lostDefect)}, {0, confirmed(gainedDefect)}, {0, caughtDefect}, {10, droppedReject}, {10, addedReject}, {8000, cleanPass}}
				for range 20 {
					draw := random.Float64()
					lots[one(draw >= lost)+one(draw >= lost+gained)].n++
				}
				if s.lines[0].shift(lots...); len(s.mayCap()) > 0 {
					lines++
					break
				}
			}
		}
		return lines
	}
	if worse, equal := capped(0.09, 0.01), capped(0.05, 0.05); worse > runs/100 || equal < runs*9/10 {
		t.Errorf("of %d lines with 1,000 defects each, %d cap their marks despite the loss, and %d with an equal version", runs, worse, equal)
	}
}

func TestTheFirstSuspicionLiftsTheCapBeforeAnyHold(t *testing.T) {
	unlabelled := with(lostDefect, func(o *Observation) { o.Label = Unlabelled })
	for name, c := range map[string]struct {
		bad  int
		lots []lot
		left int
	}{
		"labels on one line, without their second looks": {1, []lot{{4, lostDefect}, {20, caughtDefect}, {8000, cleanPass}}, 7},
		"a few labels on each line":                      {8, []lot{{1, lostDefect}, {10, caughtDefect}, {8000, cleanPass}}, 0},
		"lost parts without labels":                      {1, []lot{{16, unlabelled}, {8000, cleanPass}}, 7},
	} {
		s := newSite(8)
		for range 144 {
			for _, l := range s.lines {
				l.shift(with(slices.Clone(soundShift), func(lots *[]lot) { (*lots)[1].like, (*lots)[2].like = confirmed(lostDefect), confirmed(gainedDefect) })...)
			}
		}
		before := len(s.mayCap())
		for _, l := range s.lines[:c.bad] {
			l.shift(c.lots...)
		}
		for _, l := range s.lines[c.bad:] {
			l.shift(soundShift...)
		}
		if v := s.verdict(isPromoted); before != 8 || len(v.MayCap) != c.left || len(v.Holds) > 0 {
			t.Errorf("%s: %d lines had a cap, and then the verdict is %+v", name, before, v)
		}
	}
}

// The versions are equal. The cap leaves two thirds of the lost parts unmarked, but no defect among them, and the lab
// labels all marked parts and half of the rejects.
func TestMarkingTheHighestScoresFeignsNoLoss(t *testing.T) {
	unlabelled := func(o Observation) Observation { o.Label = Unlabelled; return o }
	overCap := with(unlabelled(droppedReject), func(o *Observation) { o.OverCap = true })
	rejects := []lot{
		{45, caughtDefect}, {45, unlabelled(caughtDefect)}, {3, confirmed(gainedDefect)}, {3, unlabelled(gainedDefect)},
		{147, addedReject}, {147, unlabelled(addedReject)}, {6, confirmed(lostDefect)}, {94, droppedReject}, {10000, cleanPass},
	}
	s := newSite(2)
	s.run(12, 2, append(rejects, lot{200, droppedReject})...)
	s.run(288, 2, append(rejects, lot{200, overCap})...)
	fleetWide := (&Fleet{Plants: [][]health.Tally{s.tallies(isPromoted)}}).Judge()
	if len(s.story) > 0 || len(s.mayCap()) != 2 || fleetWide.Withdraw != nil || len(fleetWide.Holds) > 0 {
		t.Errorf("the plant has decided %q and lets %v cap their marks, and HQ %+v", s.story, s.mayCap(), fleetWide)
	}
	if overCap.Want() != WantNothing {
		t.Errorf("the queue asks for a part that left unmarked")
	}

	s.run(12, 2, append(rejects, lot{200, overCap}, lot{20, confirmed(lostDefect)})...)
	if !slices.Contains(s.story, "hold p01") {
		t.Errorf("a true loss under the cap leads to %q", s.story)
	}
}
