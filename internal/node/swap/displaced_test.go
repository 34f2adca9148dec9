package swap

import (
	"slices"
	"testing"
	"time"

	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

// onPassedOver returns a node that serves v2, which its line has passed over, because v1 has crashed.
func onPassedOver(t *testing.T, slots bool) *script {
	s := serving(t, slots)
	s.mate = &poll.Mate{ID: mate, Serving: true}
	s.promoteUnseen("v2")
	s.confirmWith(poll.Scoring{Worse: []plan.Version{"v2"}})
	s.crash("v1")
	s.loads("v2")
	s.marks("v2", true)
	return s
}

func (s *script) marks(v plan.Version, marked bool) {
	s.Helper()
	if d := s.orders.Duty; d.Version != v || d.Reinspect != marked {
		s.Fatalf("the node has the duty %+v, want %s with reinspect %v", d, v, marked)
	}
}

func TestANodeWhoseOwnVersionFailsMarksOneThatItsLinePassedOver(t *testing.T) {
	for _, slots := range []bool{twoSlots, oneSlot} {
		s := onPassedOver(t, slots)
		s.commit(func(_ *plan.Plan, line *plan.Line) {
			line.Good = slices.Clone(line.Good)
			line.Good[0].PassedOver = true
		})
		s.confirm()
		s.boot()
		s.loads("v2")
		s.marks("v2", true)
		if r := s.report(); r.Cause != health.LoadFailed || r.About != "v1" || !slices.Contains(r.PassedOver, "v2") || !s.keeps("v1") {
			t.Errorf("the node reports %+v, and keeps %d models", r, len(s.orders.Keep))
		}
	}
}

func TestANodeLeavesAPassedOverVersionWithoutHQOnceItsOwnLoadsAgain(t *testing.T) {
	for _, slots := range []bool{twoSlots, oneSlot} {
		s := onPassedOver(t, slots)
		s.wait(s.plan.Settings.HealthMaxAge)
		if s.failsToLoad("v1"); slots == oneSlot {
			s.loads("v2")
		}
		s.marks("v2", true)
		s.loading("")
		s.wait(2 * time.Minute)
		s.loads("v1")
		s.marks("v1", false)
	}
}

func TestANodeDoesNotTakeAPassedOverVersionOnTheWordFromWhileItStoodIn(t *testing.T) {
	s := onPassedOver(t, twoSlots)
	s.wait(time.Minute)
	s.confirm() // from an agent that takes the line to run v2
	s.loads("v1")
	s.marks("v1", false)
}

func TestARollbackToAPassedOverVersionEndsItsMarks(t *testing.T) {
	s := onPassedOver(t, twoSlots)
	s.commit(func(p *plan.Plan, line *plan.Line) {
		p.Withdrawn, line.Good = []plan.Version{"v1"}, []plan.Release{{Version: "v2", Since: p.Epoch, Unwatched: true}}
	})
	s.confirm()
	s.marks("v2", false)
	s.reports("")
}

func TestAPassedOverVersionIsNotTheIncumbent(t *testing.T) {
	worse := poll.Scoring{Worse: []plan.Version{"v2"}}
	for _, shadow := range []bool{false, true} {
		s := onPassedOver(t, twoSlots)
		s.offerV3(shadow)
		s.confirmWith(worse)
		s.loading("")
		s.marks("v2", true)
		if r := s.report(); r.Second != "" || r.Cause != health.LoadFailed || r.About != "v1" {
			t.Errorf("while its own version rests it reports %+v", r)
		}
		s.wait(time.Minute)
		s.loads("v1")
		s.confirmWith(worse)
		s.loads("v3")
		s.confirmWith(worse)
		if d := s.orders.Duty; d.Newer != "v3" || d.Version != "v1" && d.Second != "v1" {
			t.Errorf("it has the duty %+v", d)
		}
	}
}

func TestACandidateWaitsOnlyForOneRestOfTheVersionThatAPassedOverOneStandsInFor(t *testing.T) {
	for _, filesGone := range []bool{false, true} {
		s := onPassedOver(t, twoSlots)
		if filesGone {
			s.lacks = []plan.Version{"v1"}
		}
		s.offerV3(false)
		if s.wait(time.Minute); !filesGone {
			s.failsToLoad("v1")
		}
		s.confirm()
		s.loads("v3")
		s.confirm()
		s.serves("v3")
	}
}

func TestAWaveNamesTheRestingVersionAlthoughTheLineHasPassedOverANewerOneToo(t *testing.T) {
	s := onPassedOver(t, twoSlots)
	s.promoteUnseen("v2b")
	s.confirmWith(poll.Scoring{Worse: []plan.Version{"v2", "v2b"}})
	s.offerV3(false)
	s.confirmWith(poll.Scoring{Worse: []plan.Version{"v2", "v2b"}})
	if r := s.report(); r.State != health.Pending || r.Cause != health.LoadFailed || r.About != "v1" {
		t.Errorf("the node reports %+v", r)
	}
}
