package gate

import (
	"slices"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Three lines agree with the old version in shadow. Then some of them differ, under a hold and after its lift.
func TestAfterALiftTheDisagreementAlarmReturnsOnlyForWhatThatDidNotAnswer(t *testing.T) {
	unseen := with(lostDefect, func(o *Observation) { o.Label = Unlabelled })
	for name, c := range map[string]struct {
		lifted fleet.Scope
		lines  int
		like   Observation
		// The hold lasts so many rounds. Each has five caught defects, and so many others.
		rounds, held, after int
		want                fleet.Scope
	}{
		"a line drops false rejects":       {"p01/l01", 1, droppedReject, 30, 2, 2, ""},
		"a plant drops them":               {"p01", 3, droppedReject, 30, 5, 5, ""},
		"most lines catch far more":        {"p01", 2, gainedDefect, 30, 25, 25, ""},
		"a person lifts, with no labels":   {"p01", 3, unseen, 30, 5, 5, ""},
		"it gets worse":                    {"p01", 3, droppedReject, 30, 2, 10, "p01"},
		"the hold had too few parts":       {"p01/l01", 1, unseen, 1, 5, 5, "p01/l01"},
		"a line loses more than its plant": {"p01", 1, unseen, 30, 5, 5, "p01/l01"},
	} {
		s := newSite(3)
		for i, l := range s.lines {
			work := func(rounds, others int) {
				others *= int(one(i < c.lines))
				for range rounds {
					l.add(5, 2, caughtDefect)
					l.add(others, 2, c.like)
					l.quiet(int64(75 - 3*others))
				}
			}
			l.next.Shadow = true
			work(800, 0)
			l.next.Wave, l.next.Epoch = 2, 9
			work(c.rounds, c.held)
			l.next.Shadow, l.next.Epoch = false, 10
			work(100, c.after)
		}
		for _, noLabels := range []bool{false, c.like.Label == Unlabelled} {
			v := s.verdict(func(r *Release) {
				r.NoLabels = noLabels
				r.Lifted = []plan.HoldRecord{{Hold: plan.Hold{Scope: c.lifted}, Ground: plan.GroundPassesRejects, Began: 9, Ended: 10}}
			})
			if len(v.Holds) != int(one(c.want != "")) || slices.ContainsFunc(v.Holds, func(h Charge) bool { return h.Scope != c.want }) {
				t.Errorf("%s, NoLabels %v: got %+v, want a hold of %q", name, noLabels, v.Holds, c.want)
			}
		}
	}
}

// One of three lines rightly passes false rejects of the old version under its hold, which is then lifted.
func TestALinesLiftDoesNotHoldItsPlant(t *testing.T) {
	s := newSite(3)
	for i, l := range s.lines {
		work := func(rounds, dropped int) {
			for range rounds {
				l.add(5, 2, caughtDefect)
				l.add(dropped, 2, droppedReject)
				l.quiet(int64(75 - 3*dropped))
			}
		}
		l.next.Shadow = true
		work(800, 0)
		l.next.Wave, l.next.Epoch, l.next.Shadow = 2, 9, i == 0
		work(30, 5*int(one(i == 0)))
	}
	v := s.verdict(func(r *Release) {
		r.Lifted = []plan.HoldRecord{{Hold: plan.Hold{Scope: "p01/l01"}, Ground: plan.GroundPassesRejects, Began: 9, Ended: 10}}
	})
	if len(v.Holds) > 0 {
		t.Errorf("the parts that lifted the line's hold bring %+v", v.Holds)
	}
}
