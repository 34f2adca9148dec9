package swap

import (
	"slices"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

// offerBlocked starts a rollout of v2, which the line's references hold.
func (s *script) offerBlocked(unscored ...plan.Version) {
	s.commit(func(p *plan.Plan, line *plan.Line) {
		line.Candidate = &plan.Candidate{Release: plan.Release{Version: "v2", Since: p.Epoch}, Wave: 1}
	})
	s.confirmBlocked(unscored...)
}

func (s *script) confirmBlocked(unscored ...plan.Version) {
	s.confirmWith(poll.Scoring{Unscored: unscored, Blocked: "v2"})
}

func TestNoNodeServesACandidateThatReferencesHold(t *testing.T) {
	s := serving(t, twoSlots)
	s.offerBlocked("v1", "v2")
	s.loads("v2")
	s.confirmBlocked("v2")
	s.serves("v1")
	s.reports(health.ScoringReferences)
	if got := s.node.ToScore(); !slices.Equal(got, []plan.Version{"v2"}) {
		t.Errorf("it scores %v", got)
	}
	s.confirm()
	s.serves("v2")
	// References that are added later take no node off it.
	s.confirmBlocked("v1", "v2")
	s.serves("v2")
}

func TestOneSlotNodeScoresOutOfServiceOnlyWhileItsLineCanSpareIt(t *testing.T) {
	s := serving(t, oneSlot)
	s.lineMate = &poll.LineMate{ID: mate, Serving: true}
	s.offerBlocked("v1", "v2")
	s.serves("v1")
	s.reports(health.ScoringReferences)

	s.confirmBlocked("v2")
	s.loads("v2")
	for range 100 {
		s.wait(poll.Window)
		s.confirmBlocked("v2")
		s.track().Scoring(s.now)
		s.serves("")
		s.loading("")
	}
	s.lineMate = &poll.LineMate{}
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

// promoteUnseen gives the line a new head, which the node's line mates have taken.
func (s *script) promoteUnseen(v plan.Version) {
	s.commit(func(p *plan.Plan, line *plan.Line) {
		line.Good = slices.Insert(slices.Clone(line.Good), 0, plan.Release{Version: v, Since: p.Epoch})
	})
}

func TestANodeScoresAGoodVersionThatItsLineMissedBeforeItServesIt(t *testing.T) {
	s := serving(t, twoSlots)
	s.pass("v2")
	held := poll.Scoring{Unscored: []plan.Version{"v2"}, Blocked: "v2"}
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

func TestTheOnlyServingNodeLoadsNothingNewWhileItsMateIsOut(t *testing.T) {
	s := serving(t, twoSlots)
	s.commit(func(_ *plan.Plan, line *plan.Line) {
		line.Nodes = []fleet.Node{{ID: self}, {ID: mate, OneSlot: true}}
	})
	s.confirm()
	s.lineMate = &poll.LineMate{ID: mate, Leaving: true, Works: []plan.Version{"v1", "v2"}}
	s.node.Asked(s.now, *s.lineMate)
	s.rollOut("v2")
	if s.loading(""); s.node.LineMate().Leaving {
		t.Error("its mate cannot rely on it, and must break off its scoring")
	}
	s.lineMate = &poll.LineMate{ID: mate, Serving: true, Version: "v2", Works: s.lineMate.Works}
	s.wait(askLater)
	if s.loading("v2"); !s.node.LineMate().Leaving {
		t.Error("its mate may leave again during the load")
	}
}

func TestANodeFollowsAOneSlotMateThatItCannotCall(t *testing.T) {
	s := serving(t, twoSlots)
	s.commit(func(_ *plan.Plan, line *plan.Line) {
		line.Nodes = []fleet.Node{{ID: mate, OneSlot: true}, {ID: self}}
	})
	s.confirm()
	s.lineMate = &poll.LineMate{}
	s.rollOut("v2")
	for _, staying := range [][]fleet.NodeID{nil, {mate}} {
		s.loading("")
		for range 3 {
			a := s.confirmation()
			a.Line = poll.LineNews{Works: []plan.Version{"v1", "v2"}, Staying: staying}
			s.hear(a, s.plan)
			s.wait(askLater)
		}
	}
	s.loading("v2")
}

func TestTwoSlotNodesDoNotAllLoadWhatOnlyAOneSlotMateHasLoaded(t *testing.T) {
	const third = "p01/l01/n3"
	s := serving(t, twoSlots)
	s.commit(func(_ *plan.Plan, line *plan.Line) {
		line.Nodes = []fleet.Node{{ID: self}, {ID: mate, OneSlot: true}, {ID: third}}
	})
	s.confirm()
	// No line mate is known to stay: the third may be loading it too.
	s.lineMate = &poll.LineMate{ID: mate, Leaving: true, Works: []plan.Version{"v1", "v2"}}
	s.node.Asked(s.now, *s.lineMate)
	s.rollOut("v2")
	s.loading("")
	s.node.Asked(s.now, poll.LineMate{ID: third, Serving: true, Works: s.lineMate.Works})
	s.step()
	if s.loading("v2"); s.node.LineMate().Leaving {
		t.Error("it takes a turn for a version that has loaded beside another")
	}
}

func TestTheEarlierOfTwoSlotNodesThatAskAtOnceKeepsItsClaim(t *testing.T) {
	s := serving(t, twoSlots)
	s.commit(func(_ *plan.Plan, line *plan.Line) {
		line.Nodes = []fleet.Node{{ID: self}, {ID: mate}, {ID: "p01/l01/n3", OneSlot: true}}
	})
	s.confirm()
	s.node.Asked(s.now, poll.LineMate{ID: "p01/l01/n3", Serving: true, Works: []plan.Version{"v1", "v2"}})
	s.lineMate = &poll.LineMate{ID: mate, Serving: true, Leaving: true, Claims: "v2"}
	s.rollOut("v2")
	if s.loading(""); s.node.LineMate().Claims != "v2" {
		t.Error("both give way, and will both ask again")
	}
}

func TestANodeThatPassesAVersionOverLoadsItsFallbackAgain(t *testing.T) {
	s := serving(t, twoSlots)
	s.try("v2")
	s.commit(func(_ *plan.Plan, line *plan.Line) {
		line.Good, line.Candidate = []plan.Release{line.Candidate.Release, line.Good[0]}, nil
	})
	s.pass("v3")
	s.confirmWith(poll.Scoring{Blocked: "v3"})
	s.loads("v3")
	worse := fellShort("v3")
	s.confirmWith(worse)
	s.wait(preloadDelay)
	s.reports(health.WorseOnReferences)
	s.loads("v1")
	s.reports(health.WorseOnReferences)
	if d := s.orders.Duties[""]; d.Version != "v2" || d.Fallback != "v1" || d.Second != "v1" {
		t.Errorf("it has the duty %+v", d)
	}
	// The references are removed.
	s.confirm()
	s.loading("v3")
}

func TestAnAgentWithAnotherPlanConfirmsNoStart(t *testing.T) {
	s := serving(t, twoSlots)
	s.rollOut("v2")
	s.loads("v2")
	s.confirmWith(poll.Scoring{Blocked: "v2"})
	for _, agentHas := range []plan.Epoch{s.plan.Epoch - 1, s.plan.Epoch + 1} {
		a := s.confirmation()
		a.View.Epoch, a.Plan = agentHas, nil
		s.hear(a, nil)
		s.serves("v1")
	}
	s.confirm()
	s.serves("v2")
}

func TestAMateStaysForThePartThatAScoringNodeHasSentIt(t *testing.T) {
	for mates := 1; mates <= 2; mates++ {
		s := serving(t, twoSlots)
		s.commit(func(_ *plan.Plan, line *plan.Line) {
			line.Nodes = []fleet.Node{{ID: self}, {ID: mate}, {ID: third}}[:1+mates]
		})
		s.confirm()
		s.wait(handover)
		s.node.SentToLineMate(s.now)
		s.wait(handover - 1)
		if s.node.Asked(s.now, poll.LineMate{ID: mate, Serving: true, Leaving: true}).Stays(fleet.Node{}) {
			t.Errorf("%d mates: one may leave with the part in hand", mates)
		}
		s.node.SentToLineMate(s.now)
		if s.wait(1); !s.node.Asked(s.now, poll.LineMate{ID: mate, Serving: true, Leaving: true}).Stays(fleet.Node{}) {
			t.Errorf("%d mates: a later part keeps it waiting", mates)
		}
	}
}

func TestANodeThatHasSentAPartOnStillTakesThoseOfAMateThatIsHeldUp(t *testing.T) {
	s := serving(t, twoSlots)
	s.wait(handover)
	s.node.SentToLineMate(s.now)
	if !s.track().Stays(s.now) {
		t.Error("it says that it is not free")
	}
}

func TestANodeIsFreeAfterTheHandoverAlthoughNothingHasHappenedSince(t *testing.T) {
	s := serving(t, oneSlot)
	s.track().returned = s.now
	if s.track().Stays(s.now+handover-1) || !s.track().Stays(s.now+handover) {
		t.Error("the answer does not change at the end of the handover")
	}
}
