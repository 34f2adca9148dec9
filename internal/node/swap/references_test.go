package swap

import (
	"slices"
	"testing"

	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

// offerHeld starts a rollout of v2, which the line's references hold.
func (s *script) offerHeld(unscored ...plan.Version) {
	s.commit(func(p *plan.Plan, line *plan.Line) {
		line.Candidate = &plan.Candidate{Release: plan.Release{Version: "v2", Since: p.Epoch}, Wave: 1}
	})
	s.confirmHeld(unscored...)
}

func (s *script) confirmHeld(unscored ...plan.Version) {
	s.confirmWith(poll.Scoring{Unscored: unscored, Hold: "v2"})
}

func TestNoNodeServesACandidateThatReferencesHold(t *testing.T) {
	s := serving(t, twoSlots)
	s.offerHeld("v1", "v2")
	s.loads("v2")
	s.confirmHeld("v2")
	s.serves("v1")
	s.reports(health.ScoringReferences)
	if got := s.node.ToScore(); !slices.Equal(got, []plan.Version{"v2"}) {
		t.Errorf("it scores %v", got)
	}
	s.confirm()
	s.serves("v2")
	// References that are added later take no node off it.
	s.confirmHeld("v1", "v2")
	s.serves("v2")
}

func TestOneSlotNodeScoresOutOfServiceOnlyWhileItsLineCanSpareIt(t *testing.T) {
	s := serving(t, oneSlot)
	s.mate = &poll.Mate{ID: mate, Serving: true}
	s.offerHeld("v1", "v2")
	s.serves("v1")
	s.reports(health.ScoringReferences)

	s.confirmHeld("v2")
	s.loads("v2")
	for range 100 {
		s.wait(poll.Window)
		s.confirmHeld("v2")
		s.node.Scoring(s.now)
		s.serves("")
		s.loading("")
	}
	s.mate = &poll.Mate{}
	s.wait(2 * poll.Window)
	s.loads("v1")
	s.serves("v1")
}

// confirmWith has the agent confirm the plan, and say what the line's references ask.
func (s *script) confirmWith(references poll.Scoring) {
	a := s.confirmation()
	a.References = references
	s.hear(a, s.plan)
}

func (s *script) promoteUnseen(v plan.Version) {
	s.commit(func(p *plan.Plan, line *plan.Line) {
		line.Good = slices.Insert(slices.Clone(line.Good), 0, plan.Release{Version: v, Since: p.Epoch})
	})
}

func TestANodeScoresAGoodVersionThatItsLineMissedBeforeItServesIt(t *testing.T) {
	s := serving(t, twoSlots)
	s.promoteUnseen("v2")
	held := poll.Scoring{Unscored: []plan.Version{"v2"}, HoldGood: []plan.Version{"v2"}}
	s.confirmWith(held)
	s.loads("v2")
	s.confirmWith(held)
	s.serves("v1")
	if got := s.node.ToScore(); !slices.Equal(got, []plan.Version{"v2"}) {
		t.Errorf("it scores %v", got)
	}
	s.confirm()
	s.serves("v2")
}

func TestAVersionProvenWorseHoldsUpNeitherTheNextOneNorARollback(t *testing.T) {
	worse := poll.Scoring{Worse: []plan.Version{"v2"}}
	held := func() *script {
		s := serving(t, twoSlots)
		s.promoteUnseen("v2")
		s.confirmWith(worse)
		s.serves("v1")
		s.reports(health.WorseOnReferences)
		return s
	}
	s := held()
	s.commit(func(p *plan.Plan, line *plan.Line) {
		line.Candidate = &plan.Candidate{Release: plan.Release{Version: "v3", Since: p.Epoch}, Wave: 1}
	})
	s.confirmWith(worse)
	s.loads("v3")
	s.confirmWith(worse)
	s.serves("v3")

	s = held()
	s.commit(func(p *plan.Plan, line *plan.Line) { p.Withdrawn, line.Good = []plan.Version{"v1"}, line.Good[:1] })
	s.confirmWith(worse)
	s.loads("v2")
	s.serves("v2")
}

func TestANodeFallsBackPastAVersionThatItsReferencesHeld(t *testing.T) {
	s := serving(t, oneSlot)
	s.mate = &poll.Mate{ID: mate, Serving: true}
	s.promoteUnseen("v2")
	s.confirmWith(poll.Scoring{Unscored: []plan.Version{"v2"}, HoldGood: []plan.Version{"v2"}})
	s.wait(poll.Window)
	s.loads("v2")
	worse := poll.Scoring{Worse: []plan.Version{"v2"}}
	s.commit(func(p *plan.Plan, line *plan.Line) {
		line.Candidate = &plan.Candidate{Release: plan.Release{Version: "v3", Since: p.Epoch}, Wave: 1}
	})
	s.confirmWith(worse)
	s.loads("v1")
	s.confirmWith(worse)
	s.wait(poll.Window)
	s.loads("v3")
	s.confirmWith(worse)
	s.serves("v3")

	s.commit(func(_ *plan.Plan, line *plan.Line) { line.Candidate = nil })
	s.confirmWith(worse)
	s.wait(poll.Window)
	s.loads("v1")
	s.serves("v1")
}
