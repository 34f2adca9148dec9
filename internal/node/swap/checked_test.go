package swap

import (
	"testing"

	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

func TestAVersionWithoutATrialIsCheckedUntilItHasLoadedOnItsLine(t *testing.T) {
	for _, listed := range [][]plan.Version{nil, {"v0"}} {
		s := serving(t, twoSlots)
		s.commit(func(p *plan.Plan, line *plan.Line) {
			p.Withdrawn, p.Checked, line.Good = []plan.Version{"v1"}, listed, []plan.Release{{Version: "v0", Since: p.Epoch}}
		})
		s.hear(poll.Answer{Plan: &plan.Signed{}}, s.plan)
		s.loading("v0")
		if got := s.orders.Load; got.Checked != (listed != nil) || got.Candidate {
			t.Errorf("with %v listed, the first load is %+v", listed, got)
		}
		s.loads("v0")
		s.serves("v0")
		// It may have loaded under an earlier release or runner, which made no check.
		s.boot()
		s.confirm()
		s.loading("v0")
		if s.orders.Load.Checked {
			t.Errorf("with %v listed, it is checked again after a boot", listed)
		}
	}
}

func TestAVersionThatHasLoadedIsStillSparedAfterALoadThatFailsByChance(t *testing.T) {
	s := serving(t, twoSlots)
	s.commit(func(p *plan.Plan, _ *plan.Line) { p.Checked = []plan.Version{"v1"} })
	s.confirm()
	for range 2 {
		s.boot()
		for range 3 {
			s.confirm()
			s.wait(fallbackRetry)
			s.loading("v1")
			if s.orders.Load.Checked {
				t.Fatal("the line's only version is checked")
			}
			s.failsToLoad("v1")
		}
	}
}
