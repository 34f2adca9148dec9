package swap

import (
	"testing"

	"kestrel/internal/plan"
)

func (s *script) promote() {
	s.commit(func(_ *plan.Plan, line *plan.Line) {
		line.Good, line.Candidate = append([]plan.Release{line.Candidate.Release}, line.Good...), nil
	})
	s.confirm()
}

// loadsSpare lets the node load the version that a rollback would need.
func (s *script) loadsSpare(v plan.Version) {
	s.Helper()
	s.wait(preloadDelay)
	s.loads(v)
}

func (s *script) asks(second plan.Version, reinspectCap float64) {
	s.Helper()
	if d := s.orders.Duties[""]; d.Second != second || d.ReinspectCap != reinspectCap {
		s.Fatalf("the second opinion is that of %q with a cap of %v, want %q with %v", d.Second, d.ReinspectCap, second, reinspectCap)
	}
}

func TestACancelledTrialDoesNotEndTheWatch(t *testing.T) {
	for _, shadow := range []bool{true, false} {
		s := onV2(t)
		s.commit(func(p *plan.Plan, line *plan.Line) {
			line.Candidate = &plan.Candidate{Release: plan.Release{Version: "v3", Since: p.Epoch}, Shadow: shadow}
		})
		s.confirm()
		s.loads("v3")
		s.confirm()
		s.commit(func(_ *plan.Plan, line *plan.Line) { line.Candidate = nil })
		s.confirm()
		s.serves("v2")
		s.loadsSpare("v1")
		s.asks("v1", plan.DefaultMaxReinspect)
	}
}

func TestANodeThatMissedAVersionDoesNotCompareAcrossIt(t *testing.T) {
	s := serving(t, twoSlots)
	s.commit(func(_ *plan.Plan, line *plan.Line) {
		line.Good = []plan.Release{{Version: "v3", Since: 3}, {Version: "v2", Since: 2, Unwatched: true}, line.Good[0]}
	})
	s.confirm()
	s.loads("v3")
	s.confirm()
	s.serves("v3")
	s.asks("", 0)
}

func TestTheSuccessorOfAWithdrawnVersionIsComparedWithTheOneBefore(t *testing.T) {
	s := onV2(t)
	s.try("v3")
	s.promote()
	s.asks("v2", plan.DefaultMaxReinspect)
	s.track().obeyed.Withdraw([]plan.Version{"v2"}) // by its plant, so the plan still lists it
	s.confirm()
	s.loadsSpare("v1")
	s.asks("v1", 0)
}
