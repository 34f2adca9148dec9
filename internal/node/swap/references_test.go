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
	a := s.confirmation()
	a.References = poll.Scoring{Unscored: unscored, Hold: "v2"}
	s.hear(a, s.plan)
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
