package swap

import (
	"slices"
	"testing"

	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

// sentBack returns a one-slot node that has left v2 for a rollout of the earlier good v1.
func sentBack(t *testing.T) *script {
	s := promotedOnOneSlot(t, 1)
	s.rollOut("v1")
	s.loads("v1")
	s.confirm()
	s.serves("v1")
	return s
}

func (s *script) cancel() {
	s.commit(func(_ *plan.Plan, line *plan.Line) { line.Candidate = nil })
}

// hearCutOff hands the node the newest plan, with no lease from HQ.
func (s *script) hearCutOff() {
	a := s.confirmation()
	a.Confirmed, a.Starts = 0, nil
	s.hear(a, s.plan)
}

func TestADisagreementAlarmTakesAOneSlotNodeOffACandidateThatIsAnEarlierGoodVersion(t *testing.T) {
	s := sentBack(t)
	c := s.plan.Lines[0].Candidate
	trip := plan.Local{Kind: plan.DisagreementAlarm, Version: "v1", Rollout: c.Since, Wave: c.Wave}
	s.hear(poll.Answer{Orders: plan.Orders{plan.NewOrder(plan.Decision{Local: trip, Epoch: s.plan.Epoch})}}, nil)
	s.loads("v2")
	s.serves("v2")
}

func TestACancelledWayBackEndsLikeAnyCandidateAndNeedsNoWordFromHQ(t *testing.T) {
	s := sentBack(t)
	mateIsIn, epoch := s.lineMate, s.plan.Epoch
	s.lineMate = &poll.LineMate{ID: mate, Leaving: true}
	s.cancel()
	s.hearCutOff()
	if d := s.orders.Duties[""]; d.Version != "v1" || !d.Reinspect || d.Epoch != epoch {
		t.Errorf("while it waits for its turn, it has the duty %+v", d)
	}
	s.lineMate = mateIsIn
	s.wait(askLater)
	s.loads("v2")
	s.serves("v2")

	// This one is off at the cancellation.
	s = sentBack(t)
	s.cancel()
	s.node = New(s.now, self, 2, 2, s.disk)
	s.hearCutOff()
	s.bootCutOff()
	s.loads("v2")
	s.serves("v2")
}

func TestAWayBackThatIsPromotedOrWhoseNewerVersionIsWithdrawnStays(t *testing.T) {
	v0 := plan.Release{Version: "v0"}
	for name, change := range map[string]func(*plan.Plan, *plan.Line){
		"promoted": func(_ *plan.Plan, line *plan.Line) {
			line.Good = []plan.Release{line.Candidate.Release, line.Good[0], v0}
		},
		"v2 is withdrawn": func(p *plan.Plan, line *plan.Line) {
			p.Withdrawn, line.Good = []plan.Version{"v2"}, []plan.Release{line.Good[1], v0}
		},
	} {
		s := sentBack(t)
		s.commit(func(p *plan.Plan, line *plan.Line) {
			change(p, line)
			line.Candidate = nil
		})
		s.confirm()
		if d := s.orders.Duties[""]; d.Version != "v1" || d.Reinspect || d.Epoch != s.plan.Epoch {
			t.Errorf("%s: it has the duty %+v", name, d)
		}
	}
}

func TestANodeThatRanItsCandidateAlreadyKeepsItWhenTheRolloutEnds(t *testing.T) {
	for _, cancelled := range []bool{true, false} {
		s := onV2(t)
		s.lacks = []plan.Version{"v3"}
		s.promoteUnseen("v3")
		s.rollOut("v2")
		s.confirm()
		if !s.track().onCandidate() || !slices.Contains(s.orders.Loaded, "v1") {
			t.Fatalf("the node has the orders %+v", s.orders)
		}
		if cancelled {
			s.cancel()
			s.hearCutOff()
		}
		s.wait(s.plan.Settings.HealthMaxAge)
		if d := s.orders.Duties[""]; d.Version != "v2" || d.Reinspect {
			t.Errorf("with a cancellation %v, it has the duty %+v", cancelled, d)
		}
	}
}

func TestOneInterruptedBootInARolloutKeepsTheGoodVersion(t *testing.T) {
	s := onV2(t)
	s.try("v3")
	s.bootCutOff()
	s.loading("v2")
	s.bootCutOff()
	s.loading("v2")
	s.bootCutOff()
	s.loading("v1")
}

func TestACancelledWayBackEndsWithoutHQAlsoAfterACrashOfTheVersionThatItLeft(t *testing.T) {
	s := onV2(t)
	s.rollOut("v1")
	s.confirm()
	s.track().Crashed(s.now, "v2")
	s.cancel()
	s.hearCutOff()
	s.serves("v1")
	s.wait(s.plan.Settings.HealthMaxAge)
	s.loads("v2")
	s.serves("v2")
}
