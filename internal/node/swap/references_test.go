package swap

import (
	"slices"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/plant/poll"
	"kestrel/internal/platform/knownissue"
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

func TestARollbackFetchesASoundVersionBeforeOneThatWasPassedOver(t *testing.T) {
	for _, knownTo := range []string{"the node", "the plan"} {
		s := serving(t, twoSlots)
		s.promoteUnseen("v2")
		s.promoteUnseen("v3")
		good, all := s.plan.Lines[0].Good, []plan.Version{"v1", "v2", "v3"}
		h := fence.Holdings{Served: good[0], Held: all[1:], InPlant: all}
		if knownTo == "the node" {
			h.PassedOver = good[1:2]
		} else {
			good[1].PassedOver = true
		}
		s.confirm()
		ready := s.node.fence().Fallback(good[0], h).Version
		s.commit(func(p *plan.Plan, line *plan.Line) { p.Withdrawn, line.Good = []plan.Version{"v3"}, good[1:] })
		s.confirm()
		if taken := s.node.fence().LastKnownGood(h).Version; ready != "v1" || taken != "v1" {
			t.Errorf("%s knows that v2 was passed over, and the node keeps %q ready and falls back to %q", knownTo, ready, taken)
		}
		h.InPlant = all[1:]
		if taken := s.node.fence().LastKnownGood(h).Version; taken != "v2" {
			t.Errorf("the plant has only v2, and the node waits for %q", taken)
		}
	}
}

func TestASpareDoesNotBringItsLineAVersionThatItsReferencesHold(t *testing.T) {
	for _, word := range []poll.Scoring{{Worse: []plan.Version{"v2"}}, {HoldGood: []plan.Version{"v2"}}} {
		s := serving(t, twoSlots)
		s.promoteUnseen("v2")
		s.node = New(s.now, self, 2, 2, Memory{})
		s.step()
		s.confirmWith(word)
		s.confirmWith(word)
		s.loads("v1")
		s.confirmWith(word)
		s.serves("v1")
		if got := s.report().PassedOver; !slices.Equal(got, word.Worse) {
			t.Errorf("told %+v, it reports that it passes over %v", word, got)
		}
	}
}

func TestANodeTakesAndKeepsAPassedOverVersionOnceItsReferencesAllow(t *testing.T) {
	s := serving(t, twoSlots)
	s.promoteUnseen("v2")
	s.plan.Lines[0].Good[0].PassedOver = true
	s.confirm()
	s.loads("v2")
	s.confirm()
	s.serves("v2")
	s.boot()
	s.loads("v2")
	s.serves("v2")
}

func TestARolloutOfALinesOwnVersionBringsItNoneThatItPassedOver(t *testing.T) {
	for _, slots := range []bool{twoSlots, oneSlot} {
		s := serving(t, slots)
		s.mate = &poll.Mate{ID: mate, Serving: true}
		s.promoteUnseen("v2")
		s.commit(func(p *plan.Plan, line *plan.Line) {
			line.Good[0].PassedOver = true
			line.Candidate = &plan.Candidate{Release: plan.Release{Version: "v1", Since: p.Epoch}, Wave: 1, Shadow: true}
		})
		s.confirm()
		s.serves("v1")
		s.loading("")
	}
}

func TestANodeWaitsForTheVersionThatARollbackNamedBeforeItTakesOneThatWasPassedOver(t *testing.T) {
	s := serving(t, twoSlots)
	s.lacks, s.mate = []plan.Version{"f1"}, &poll.Mate{ID: mate, Serving: true, Version: "v1", FallingBack: true}
	s.promoteUnseen("v2")
	s.confirmWith(poll.Scoring{Worse: []plan.Version{"v2"}})
	// Neither the plan nor the agent's next answer says that it was passed over.
	s.commit(func(p *plan.Plan, line *plan.Line) {
		p.Withdrawn = []plan.Version{"v1"}
		line.Good = []plan.Release{{Version: "f1", Since: 3, Unwatched: true}, {Version: "v2", Since: 2}}
	})
	s.confirm()
	if s.loading(""); s.orders.Fetch.Version != "f1" || !s.orders.Duty.Reinspect {
		t.Errorf("the node fetches %q, with the duty %+v", s.orders.Fetch.Version, s.orders.Duty)
	}
	// With nothing to judge with, it must not wait for the link.
	s.boot()
	s.loading("v2")
}

func TestANodeWhoseVersionWorksOnAMateTakesNoneThatWasPassedOver(t *testing.T) {
	for want, onMates := range map[plan.Version][]plan.Version{"v1": {"v1"}, "v2": nil} {
		s := serving(t, twoSlots)
		s.promoteUnseen("v2")
		s.plan.Lines[0].Good[0].PassedOver = true
		a := s.confirmation()
		// That v1 once loaded on a mate does not say that it still does.
		a.References.Worse, a.Line = []plan.Version{"v2"}, poll.LineNews{Works: []plan.Version{"v1"}, Loaded: onMates}
		s.hear(a, s.plan)
		s.node.Crashed(s.now, "v1")
		s.step()
		s.wait(2 * poll.Window)
		s.loading(want)
	}
}

func TestTheOnlyServingNodeLoadsNothingNewWhileItsMateIsOut(t *testing.T) {
	s := serving(t, twoSlots)
	s.commit(func(_ *plan.Plan, line *plan.Line) {
		line.Nodes = []fleet.Node{{ID: self}, {ID: mate, OneSlot: true}}
	})
	s.confirm()
	s.mate = &poll.Mate{ID: mate, Leaving: true, Works: []plan.Version{"v1", "v2"}}
	s.node.Asked(s.now, *s.mate)
	s.rollOut("v2")
	if s.loading(""); s.node.Mate().Leaving {
		t.Error("its mate cannot rely on it, and must break off its scoring")
	}
	s.mate = &poll.Mate{ID: mate, Serving: true, Version: "v2", Works: s.mate.Works}
	s.wait(askLater)
	if s.loading("v2"); !s.node.Mate().Leaving {
		t.Error("its mate may leave again during the load")
	}
}

func TestANodeFollowsAOneSlotMateThatItCannotCall(t *testing.T) {
	s := serving(t, twoSlots)
	s.commit(func(_ *plan.Plan, line *plan.Line) {
		line.Nodes = []fleet.Node{{ID: mate, OneSlot: true}, {ID: self}}
	})
	s.confirm()
	s.mate = &poll.Mate{}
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
	// No mate is known to stay: the third may be loading it too.
	s.mate = &poll.Mate{ID: mate, Leaving: true, Works: []plan.Version{"v1", "v2"}}
	s.node.Asked(s.now, *s.mate)
	s.rollOut("v2")
	s.loading("")
	s.node.Asked(s.now, poll.Mate{ID: third, Serving: true, Works: s.mate.Works})
	s.step()
	if s.loading("v2"); s.node.Mate().Leaving {
		t.Error("it takes a turn for a version that has loaded beside another")
	}
}

func TestTheEarlierOfTwoSlotNodesThatAskAtOnceKeepsItsClaim(t *testing.T) {
	s := serving(t, twoSlots)
	s.commit(func(_ *plan.Plan, line *plan.Line) {
		line.Nodes = []fleet.Node{{ID: self}, {ID: mate}, {ID: "p01/l01/n3", OneSlot: true}}
	})
	s.confirm()
	s.node.Asked(s.now, poll.Mate{ID: "p01/l01/n3", Serving: true, Works: []plan.Version{"v1", "v2"}})
	s.mate = &poll.Mate{ID: mate, Serving: true, Leaving: true, Claims: "v2"}
	s.rollOut("v2")
	if s.loading(""); s.node.Mate().Claims != "v2" {
		t.Error("both give way, and will both ask again")
	}
}

func TestALineThatIsLeftWithAVersionThatItPassedOverMarksItsVerdicts(t *testing.T) {
	for _, knownTo := range []string{"the node", "the plan"} {
		s := serving(t, twoSlots)
		s.promoteUnseen("v2")
		if knownTo == "the node" {
			s.confirmWith(poll.Scoring{Worse: []plan.Version{"v2"}})
		}
		s.commit(func(p *plan.Plan, line *plan.Line) {
			passed := line.Good[0]
			passed.PassedOver = knownTo == "the plan"
			p.Withdrawn, line.Good = []plan.Version{"v1"}, []plan.Release{passed}
		})
		s.confirm()
		for range 2 {
			s.loads("v2")
			if s.serves("v2"); !s.orders.Duty.Reinspect || len(s.report().PassedOver) == 0 || s.node.EpochFor("v2") != 0 {
				t.Errorf("%s knows: it has the duty %+v, and reports %+v", knownTo, s.orders.Duty, s.report())
			}
			s.wait(time.Minute)
			s.boot()
		}
		s.loads("v2")
		s.commit(func(p *plan.Plan, line *plan.Line) {
			line.Good = []plan.Release{{Version: "v2", Since: p.Epoch, Unwatched: true}}
		})
		s.confirm()
		if s.serves("v2"); s.orders.Duty.Reinspect || len(s.report().PassedOver) > 0 {
			t.Errorf("%s knew: the marks outlast a rollback that names the version", knownTo)
		}
	}
}

func TestAVersionThatALineTookAfterAllIsNotMarkedWhenTheOneBeforeGoes(t *testing.T) {
	s := serving(t, twoSlots)
	s.promoteUnseen("v2")
	s.confirmWith(poll.Scoring{Worse: []plan.Version{"v2"}})
	s.confirm()
	s.loads("v2")
	s.confirm()
	s.commit(func(p *plan.Plan, line *plan.Line) { p.Withdrawn, line.Good = []plan.Version{"v1"}, line.Good[:1] })
	s.confirm()
	if s.serves("v2"); s.orders.Duty.Reinspect {
		t.Error("its verdicts are marked")
	}
}

func TestANodeThatPassesAVersionOverLoadsItsFallbackAgain(t *testing.T) {
	s := serving(t, twoSlots)
	s.try("v2")
	s.commit(func(_ *plan.Plan, line *plan.Line) {
		line.Good, line.Candidate = []plan.Release{line.Candidate.Release, line.Good[0]}, nil
	})
	s.promoteUnseen("v3")
	s.confirmWith(poll.Scoring{HoldGood: []plan.Version{"v3"}})
	s.loads("v3")
	worse := poll.Scoring{Worse: []plan.Version{"v3"}}
	s.confirmWith(worse)
	s.wait(spareDelay)
	s.reports(health.WorseOnReferences)
	s.loads("v1")
	s.reports(health.WorseOnReferences)
	if d := s.orders.Duty; d.Version != "v2" || d.Fallback != "v1" || d.Second != "v1" {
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
	s.confirmWith(poll.Scoring{Hold: "v2"})
	for _, agentHas := range []plan.Epoch{s.plan.Epoch - 1, s.plan.Epoch + 1} {
		a := s.confirmation()
		a.View.Epoch, a.Plan = agentHas, nil
		s.hear(a, nil)
		s.serves("v1")
	}
	s.confirm()
	s.serves("v2")
}

func TestANodeThatWasOffWhileItsLineTookAVersionAfterAllMarksNothing(t *testing.T) {
	s := serving(t, twoSlots)
	s.promoteUnseen("v2")
	worse := poll.Scoring{Worse: []plan.Version{"v2"}}
	s.confirmWith(worse)
	v2, v1 := s.plan.Lines[0].Good[0], s.plan.Lines[0].Good[1]
	marked := v2
	marked.PassedOver = true
	s.commit(func(_ *plan.Plan, line *plan.Line) { line.Good = []plan.Release{marked, v1} })
	s.confirmWith(worse)
	s.commit(func(p *plan.Plan, line *plan.Line) { p.Withdrawn, line.Good = []plan.Version{"v1"}, []plan.Release{v2} })
	s.boot()
	s.loads("v2")
	if s.serves("v2"); s.orders.Duty.Reinspect || len(s.report().PassedOver) > 0 {
		t.Errorf("it has the duty %+v, and passes over %v", s.orders.Duty, s.report().PassedOver)
	}
}

// pastAPassedOverVersion returns a node that has gone from v1 to v3. Its line has passed v2 over, and no agent says so any more.
func pastAPassedOverVersion(t *testing.T, inPlan bool) *script {
	s := serving(t, twoSlots)
	s.promoteUnseen("v2")
	worse := poll.Scoring{Worse: []plan.Version{"v2"}}
	s.confirmWith(worse)
	s.promoteUnseen("v3")
	s.plan.Lines[0].Good[1].PassedOver = inPlan
	s.confirmWith(worse)
	s.loads("v3")
	s.confirmWith(worse)
	s.serves("v3")
	s.confirm()
	return s
}

func TestANodeWhoseVersionCrashesDoesNotMoveForwardToOneThatWasPassedOver(t *testing.T) {
	for _, inPlan := range []bool{true, false} {
		s := pastAPassedOverVersion(t, inPlan)
		s.crash("v3")
		s.confirm()
		s.serves("v1")
		s.loading("")
		s.wait(2 * time.Minute)
		s.confirm()
		s.loads("v3")
		s.confirm()
		s.serves("v3")
	}
}

func TestARollbackMayNameAVersionThatTheLineHasGonePast(t *testing.T) {
	s := pastAPassedOverVersion(t, true)
	s.commit(func(p *plan.Plan, line *plan.Line) {
		p.Withdrawn, line.Good = []plan.Version{"v3"}, []plan.Release{{Version: "v2", Since: p.Epoch, Unwatched: true}, line.Good[2]}
	})
	s.confirm()
	s.serves("v1")
	s.loads("v2")
	s.confirm()
	if s.serves("v2"); s.orders.Duty.Reinspect {
		t.Error("its verdicts are marked")
	}
}

func TestANodeTakesTheOlderOfTwoPassedOverVersionsOnceItsReferencesAllow(t *testing.T) {
	s := serving(t, twoSlots)
	s.promoteUnseen("v2")
	s.promoteUnseen("v3")
	s.plan.Lines[0].Good[0].PassedOver, s.plan.Lines[0].Good[1].PassedOver = true, true
	s.confirmWith(poll.Scoring{Worse: []plan.Version{"v2", "v3"}})
	s.loading("")
	worse := poll.Scoring{Worse: []plan.Version{"v3"}}
	s.confirmWith(worse)
	s.loads("v2")
	s.confirmWith(worse)
	s.serves("v2")
}

func TestALineOnWhichTheNewestVersionNeverLoadsTakesOneThatItsReferencesHaveCleared(t *testing.T) {
	s := serving(t, twoSlots)
	s.promoteUnseen("v2")
	s.promoteUnseen("v3")
	s.plan.Lines[0].Good[1].PassedOver = true
	worse := poll.Scoring{Worse: []plan.Version{"v2"}}
	s.confirmWith(worse)
	s.failsToLoad("v3")
	s.confirmWith(worse)
	s.serves("v1")
	s.confirm()
	s.confirm()
	knownissue.Expect(t, s.orders.Load.Version == "v2", "it loads %q", s.orders.Load.Version)
}

func TestAMateStaysForThePartThatAScoringNodeHasSentIt(t *testing.T) {
	for mates := 1; mates <= 2; mates++ {
		s := serving(t, twoSlots)
		s.commit(func(_ *plan.Plan, line *plan.Line) {
			line.Nodes = []fleet.Node{{ID: self}, {ID: mate}, {ID: third}}[:1+mates]
		})
		s.confirm()
		s.wait(handover)
		s.node.SentToMate(s.now)
		s.wait(handover - 1)
		if s.node.Asked(s.now, poll.Mate{ID: mate, Serving: true, Leaving: true}).Stays(fleet.Node{}) {
			t.Errorf("%d mates: one may leave with the part in hand", mates)
		}
		s.node.SentToMate(s.now)
		if s.wait(1); !s.node.Asked(s.now, poll.Mate{ID: mate, Serving: true, Leaving: true}).Stays(fleet.Node{}) {
			t.Errorf("%d mates: a later part keeps it waiting", mates)
		}
	}
}

func TestANodeThatHasSentAPartOnStillTakesThoseOfAMateThatIsHeldUp(t *testing.T) {
	s := serving(t, twoSlots)
	s.wait(handover)
	s.node.SentToMate(s.now)
	if !s.node.Stays(s.now) {
		t.Error("it says that it is not free")
	}
}

func TestANodeIsFreeAfterTheHandoverAlthoughNothingHasHappenedSince(t *testing.T) {
	s := serving(t, oneSlot)
	s.node.returned = s.now
	if s.node.Stays(s.now+handover-1) || !s.node.Stays(s.now+handover) {
		t.Error("the answer does not change at the end of the handover")
	}
}
