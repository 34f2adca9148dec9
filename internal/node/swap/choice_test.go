package swap

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/plant/poll"
)

// pass promotes a version without the line, which gets it as a late offer.
func (s *script) pass(v plan.Version) {
	s.commit(func(p *plan.Plan, line *plan.Line) {
		r := plan.Release{Version: v, Since: p.Epoch}
		line.Candidate, line.Ahead = &plan.Candidate{Release: r, Late: true}, slices.Insert(slices.Clone(line.Ahead), 0, r.WithTaken(false))
	})
}

// take records that the line has taken its target.
func (s *script) take() {
	s.commit(func(_ *plan.Plan, line *plan.Line) {
		line.Good = slices.Concat([]plan.Release{line.Ahead[0].WithTaken(true)}, line.Ahead[1:], line.Good)
		line.Candidate, line.Ahead = nil, nil
	})
}

// withdraw rolls a version back, and lists the line's releases as HQ would.
func (s *script) withdraw(v plan.Version, named ...plan.Version) {
	s.commit(func(p *plan.Plan, line *plan.Line) {
		p.Withdrawn = append(slices.Clip(p.Withdrawn), v)
		left := only(line.Track("").Releases(), func(r plan.Release) bool { return r.Version != v })
		for _, to := range named {
			left = slices.Insert(left, 0, plan.Release{Version: to, Since: p.Epoch, Unwatched: true}.At(plan.Chosen))
		}
		head := max(0, slices.IndexFunc(left, plan.Release.Taken))
		if line.Ahead, line.Good = left[:head], left[head:]; head == 0 {
			line.Candidate = nil
		}
	})
}

// confirmFrozen confirms the plan, and gives no word.
func (s *script) confirmFrozen() {
	a := s.confirmation()
	a.Withheld = map[plan.Version]health.Cause{}
	for _, v := range a.Starts {
		a.Withheld[v] = health.WaitingForUnfreeze
	}
	a.Starts = nil
	s.hear(a, s.plan)
}

func fellShort(v plan.Version) poll.Scoring { return poll.Scoring{Blocked: v, Decided: true} }

// withLineMate is serving with a line mate that always stays.
func withLineMate(t *testing.T, slots bool) *script {
	s := serving(t, slots)
	s.lineMate = &poll.LineMate{ID: mate, Serving: true}
	return s
}

func TestEveryMovePastANodesOwnReleaseNeedsHQsWord(t *testing.T) {
	for name, bring := range map[string]func(*script, plan.Version){"a late offer": (*script).pass, "the head": (*script).promoteUnseen} {
		for _, slots := range []bool{twoSlots, oneSlot} {
			s := withLineMate(t, slots)
			bring(s, "v2")
			s.confirmFrozen()
			s.wait(time.Minute)
			s.confirmFrozen()
			s.marks("v1", false)
			s.loading("")
			if r := s.report(); r.Cause != health.WaitingForUnfreeze || r.About != "v2" || !s.keeps("v2") {
				t.Errorf("%s: in a freeze the node reports %+v", name, r)
			}
			s.confirm()
			s.loads("v2")
			s.confirm()
			if s.marks("v2", false); !s.report().Invited || s.report().Since != s.plan.Epoch {
				t.Errorf("%s: the node reports %+v", name, s.report())
			}
		}
	}
}

func TestAWordThatCameBeforeTheLoadStartsNothingInAFreeze(t *testing.T) {
	s := serving(t, twoSlots)
	s.pass("v2")
	s.confirm()
	s.loads("v2")
	s.confirmFrozen()
	s.serves("v1")
}

func TestANodeNamesThePauseThatHoldsIt(t *testing.T) {
	s := serving(t, twoSlots)
	s.rollOut("v2")
	s.loads("v2")
	a := s.confirmation()
	a.Starts, a.Withheld = nil, map[plan.Version]health.Cause{"v2": health.WaitingForResume}
	s.hear(a, nil)
	s.reports(health.WaitingForResume)
}

func TestALateOfferExpiresUntilItIsTaken(t *testing.T) {
	for _, taken := range []bool{false, true} {
		s := serving(t, twoSlots)
		s.pass("v2")
		s.confirm()
		s.loads("v2")
		s.confirm()
		if taken {
			s.take()
			s.confirm()
		}
		s.wait(s.plan.Settings.HealthMaxAge)
		s.marks(map[bool]plan.Version{false: "v1", true: "v2"}[taken], false)
	}
}

func TestASpareThatStartsAloneBringsItsLineNoUnscoredVersion(t *testing.T) {
	s := serving(t, twoSlots)
	s.pass("v2")
	s.node = New(s.now, self, 2, 2, Memory{})
	s.confirmWith(poll.Scoring{Blocked: "v2"})
	s.loads("v1")
	s.marks("v1", false)
}

func TestANodeThatComesToTheHeadForWantOfAnotherIsNotInvited(t *testing.T) {
	s := serving(t, twoSlots)
	s.promoteUnseen("v2")
	s.node = New(s.now, self, 2, 2, Memory{})
	s.confirmFrozen()
	s.loads("v2")
	s.confirmFrozen()
	if s.marks("v2", false); s.report().Invited {
		t.Error("its mates would follow it in the freeze")
	}
	if s.confirm(); !s.report().Invited {
		t.Error("it stays uninvited after the freeze")
	}
}

func TestANodeThatWasOffLeavesAWithdrawnFallbackForTheVersionThatItsPlantWaitsOn(t *testing.T) {
	s := serving(t, twoSlots)
	s.promoteUnseen("v2")
	s.pass("v3")
	s.withdraw("v1")
	s.confirmFrozen()
	s.loads("v2")
	s.marks("v2", false)
}

func TestARollbackNeedsNoWordToReachTheVersionThatItNames(t *testing.T) {
	s := onV2(t)
	s.withdraw("v2", "fix")
	s.hearCutOff()
	s.marks("v1", false)
	s.loads("fix")
	s.marks("fix", false)
}

func TestARollbackPassesAReleaseThatTheLineSkipped(t *testing.T) {
	for lacks, want := range map[plan.Version]plan.Version{"": "v1", "v1": "v2"} {
		s := withLineMate(t, oneSlot)
		s.pass("v2")
		s.pass("v3")
		s.confirm()
		s.loads("v3")
		s.confirm()
		s.take()
		s.lacks = []plan.Version{lacks}
		s.withdraw("v3")
		s.confirm()
		s.loads(want)
		s.marks(want, want == "v2")
	}
}

func TestANodeWaitsForATakenReleaseThatItsPlantHas(t *testing.T) {
	s := onV2(t)
	s.pass("v3")
	s.confirmWith(poll.Scoring{Blocked: "v3"})
	s.loads("v3")
	s.lacks, s.lineMate.Version, s.lineMate.FallingBack = []plan.Version{"v1"}, "v2", true
	s.withdraw("v2")
	a := s.confirmation()
	a.OnDisk, a.References = []plan.Version{"v1", "v3"}, poll.Scoring{Blocked: "v3"}
	s.hear(a, s.plan)
	if s.marks("v2", true); s.orders.Fetch.Version != "v1" {
		t.Errorf("the node fetches %q", s.orders.Fetch.Version)
	}
}

func TestALineWhoseLastVersionIsRolledBackVouchesForNoneThatItMissed(t *testing.T) {
	s := serving(t, twoSlots)
	s.pass("v2")
	s.withdraw("v1")
	s.confirm()
	for range 2 {
		s.loads("v2")
		s.confirm()
		if s.marks("v2", true); s.report().Invited || s.report().Cause != health.NoTakenVersion || s.track().EpochFor("v2") != 0 {
			t.Errorf("the node reports %+v", s.report())
		}
		s.boot()
	}
	s.loads("v2")
	s.withdraw("v1", "v2")
	s.hearCutOff()
	s.marks("v2", false)
}

// onLastResort returns a node that serves v2, which has fallen short on its line's references, because v1 keeps crashing.
func onLastResort(t *testing.T, slots bool) *script {
	s := withLineMate(t, slots)
	s.pass("v2")
	s.confirmWith(fellShort("v2"))
	s.crashForGood("v1")
	s.loads("v2")
	s.marks("v2", true)
	return s
}

func TestANodeLeavesItsLastResortWithoutHQOnceItsOwnLoadsAgain(t *testing.T) {
	for _, slots := range []bool{twoSlots, oneSlot} {
		s := onLastResort(t, slots)
		if r := s.report(); r.Invited || !s.keeps("v1") {
			t.Errorf("the node reports %+v, and keeps %d models", r, len(s.orders.Keep))
		}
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

func TestAStandInsMarksEndWhenItsLineTakesTheVersionAfterAll(t *testing.T) {
	s := onLastResort(t, twoSlots)
	s.take()
	s.hearCutOff()
	s.marks("v2", false)
}

func TestANodeKeepsTheLastResortInServiceWhenANewerOnePasses(t *testing.T) {
	s := onLastResort(t, oneSlot)
	s.pass("v3")
	s.confirmFrozen()
	s.marks("v2", true)
}

func TestANodeRemembersAFailedLoadWhenThePlanThatItWasForComesIntoForce(t *testing.T) {
	s := serving(t, twoSlots)
	s.lineMate.Version, s.lineMate.FallingBack = "v1", true
	s.pass("v2")
	s.confirmFrozen()
	s.commit(func(p *plan.Plan, line *plan.Line) {
		p.Withdrawn, line.Good = []plan.Version{"v1"}, append([]plan.Release{plan.Release{Version: "v3", Since: p.Epoch}.At(plan.Chosen)}, line.Ahead...)
		line.Candidate, line.Ahead = nil, nil
	})
	a := s.confirmation()
	a.OnDisk = []plan.Version{"v3"}
	s.hear(a, s.plan)
	s.failsToLoad("v3")
	s.serves("v1")
	s.loads("v2")
	s.marks("v2", true)
}

func TestOnlyASecondCrashRestsAVersion(t *testing.T) {
	for _, slots := range []bool{twoSlots, oneSlot} {
		s := withLineMate(t, slots)
		s.try("v2")
		s.promote()
		s.crash("v2")
		s.loads("v2")
		s.marks("v2", false)
		s.crash("v2")
		if slots == oneSlot {
			s.loads("v1")
		}
		s.marks("v1", false)
		s.loading("")
		s.wait(time.Minute)
		s.loads("v2")
		s.marks("v2", false)
	}
}

func TestANodeOfRelease3KeepsItsVersionThroughTheUpgrade(t *testing.T) {
	v1, v2, v3 := plan.Release{Version: "v1", Since: 1}, plan.Release{Version: "v2", Since: 2}, plan.Release{Version: "v3", Since: 3}
	missed := v2
	missed = missed.At(plan.Unrecorded)
	for name, tc := range map[string]struct {
		good         []plan.Release
		served, lost plan.Release
		want         plan.Version
	}{
		"it lags":                               {good: []plan.Release{v3, v2, v1}, served: v2, want: "v2"},
		"it stands in for a version":            {good: []plan.Release{v3, v2, v1}, served: v1, lost: v2, want: "v2"},
		"its plant missed a promotion":          {good: []plan.Release{missed, v1}, served: v1, want: "v1"},
		"it serves one that HQ took for missed": {good: []plan.Release{missed, v1}, served: v2, want: "v2"},
	} {
		s := serving(t, oneSlot)
		s.commit(func(_ *plan.Plan, line *plan.Line) { line.Good = tc.good })
		s.disk = Memory{Memory: fence.Memory{Plan: s.plan}, History: History{Served: tc.served, Lost: tc.lost, Works: []plan.Version{"v1", "v2", "v3"}}}
		s.bootCutOff()
		s.loads(tc.want)
		if d := s.orders.Duties[""]; d.Version != tc.want || d.Reinspect {
			t.Errorf("%s: it has the duty %+v", name, d)
		}
	}
}

// hold has an agent hold the line's head, and returns the hold.
func (s *script) hold() plan.Hold {
	head := s.plan.Lines[0].Good[0]
	h := plan.Hold{Version: head.Version, Since: head.Since, Scope: fleet.Scope(self.Line())}
	s.hear(poll.Answer{Orders: plan.Orders{plan.NewOrder(plan.Decision{Local: h.Local(plan.GroundRecall), Epoch: s.plan.Epoch})}}, nil)
	return h
}

func TestANodeLeavesAHeldReleaseForItsBaselineAndReturnsOnlyOnHQsWord(t *testing.T) {
	s := onV2(t)
	h := s.hold()
	held := func() {
		t.Helper()
		if d := s.orders.Duties[""]; d.Version != "v1" || d.Reinspect || d.Second != "v2" || d.Newer != "v2" || d.ReinspectCap != 0 {
			t.Fatalf("under the hold the node has the duty %+v", d)
		}
	}
	held()
	s.wait(saveDelay)
	s.bootCutOff()
	s.loads("v1")
	s.loadsSpare("v2")
	held()

	s.commit(func(p *plan.Plan, _ *plan.Line) { p.Lifted = []plan.HoldRecord{{Hold: h}} })
	s.hearCutOff()
	s.confirmFrozen()
	s.marks("v1", false)
	s.confirm()
	s.marks("v2", false)
	s.asks("v1", plan.DefaultMaxReinspect)
}

func TestANodeThatHasMissedAHoldLeadsNoMateBackInAFreeze(t *testing.T) {
	s := onV2(t)
	invited := func(when string, want bool) {
		t.Helper()
		if s.marks("v2", false); s.report().Invited != want {
			t.Errorf("%s invited is %t", when, !want)
		}
	}
	invited("at first", true)
	s.commit(func(p *plan.Plan, line *plan.Line) {
		p.Lifted = []plan.HoldRecord{{Hold: plan.Hold{Version: "v2", Since: line.Good[0].Since, Scope: fleet.Scope(line.ID)}, Ended: p.Epoch}}
	})
	s.confirmFrozen()
	invited("in the freeze", false)
	s.confirm()
	invited("after it", true)
}

func TestANodeThatHasMissedTheHoldOfALateOfferLeadsNoMateToIt(t *testing.T) {
	s := withLineMate(t, twoSlots)
	s.pass("v2")
	s.confirm()
	s.loads("v2")
	s.confirm()
	s.marks("v2", false)
	s.commit(func(p *plan.Plan, line *plan.Line) {
		p.Lifted = []plan.HoldRecord{{Hold: plan.Hold{Version: "v2", Since: line.Candidate.Since, Scope: fleet.Scope(line.ID)}, Ended: p.Epoch}}
	})
	s.confirmFrozen()
	if r := s.report(); r.Serving == "v2" && r.Invited {
		t.Fatalf("in the freeze it reports %+v", r)
	}
	s.marks("v1", false)
	s.confirm()
	s.marks("v2", false)
}

func TestAHoldNeverStopsALine(t *testing.T) {
	s := serving(t, twoSlots)
	s.hold()
	s.wait(time.Hour)
	s.marks("v1", true)
	s.reports(health.Held)

	s = promotedOnOneSlot(t, 1)
	stays := s.lineMate
	s.lineMate = &poll.LineMate{}
	s.hold()
	s.wait(time.Hour)
	s.marks("v2", true)
	s.lineMate = stays
	s.wait(askLater)
	s.loads("v1")
	s.marks("v1", false)
}

func TestAPlantsRollbackOfALinesOnlyTakenReleaseEndsItsLateOffer(t *testing.T) {
	s := serving(t, twoSlots)
	s.pass("v2")
	s.confirmWith(poll.Scoring{Blocked: "v2"})
	s.loads("v2")
	// The agent has nothing left to score it against, and HQ has yet to hear.
	a := s.confirmation()
	a.Orders = plan.Orders{plan.NewOrder(plan.Decision{Local: plan.Local{Kind: plan.OperatorRollback, Version: "v1"}})}
	s.hear(a, nil)
	s.confirm()
	s.marks("v2", true)
}

// BenchmarkStep steps a node whose line has had a release each week for five years.
func BenchmarkStep(b *testing.B) {
	s := serving(b, twoSlots)
	for week := range 260 {
		s.promoteUnseen(plan.Version(fmt.Sprint("w", week)))
		s.plan.Withdrawn = append(s.plan.Withdrawn, plan.Version(fmt.Sprint("bad", week/8)))
	}
	s.plan.Withdrawn = slices.Compact(s.plan.Withdrawn)
	onDisk := func(d plan.Digest) bool { return d == modelOf("w259").Digest || d == modelOf("v1").Digest }
	s.confirm()
	for b.Loop() {
		s.node.Step(s.now, onDisk)
	}
}

func TestNoNodeReturnsToALiftedReleaseBeforeItsLine(t *testing.T) {
	for name, disk := range map[string]func(*script) Memory{
		"its disk is empty":          func(*script) Memory { return Memory{} },
		"it was off during the hold": func(s *script) Memory { return s.disk },
	} {
		t.Run(name, func(t *testing.T) {
			s := onV2(t)
			s.commit(func(p *plan.Plan, line *plan.Line) {
				line.Good = slices.Clone(line.Good)
				line.Good[0].Lifted = p.Epoch
			})
			s.node = New(s.now, self, 2, 2, disk(s))
			s.confirmFrozen()
			s.loads("v1")
			s.wait(time.Minute)
			s.confirmFrozen()
			s.marks("v1", false)
			s.reports(health.WaitingForUnfreeze)

			s.confirm()
			s.loads("v2")
			s.confirm()
			s.marks("v2", false)
			s.bootCutOff()
			s.loads("v2")
			s.marks("v2", false)
		})
	}
}

func TestTheTargetOfARollbackServesUnderNoEarlierEpoch(t *testing.T) {
	for name, then := range map[string]func(*script){"the plan is copied": (*script).confirm, "no copy comes": func(s *script) { s.wait(diskPatience) }} {
		s := onV2(t)
		s.commit(func(p *plan.Plan, line *plan.Line) {
			p.Withdrawn, line.Good = []plan.Version{"v3"}, []plan.Release{plan.Release{Version: "v1", Since: p.Epoch, Unwatched: true}.At(plan.Chosen), line.Good[0]}
		})
		uncopied := s.confirmation()
		uncopied.Copied = 0
		s.hear(uncopied, s.plan)
		s.marks("v2", false)
		then(s)
		if d := s.orders.Duties[""]; d.Version != "v1" || d.Epoch != s.plan.Epoch {
			t.Errorf("%s: the node has the duty %+v", name, d)
		}
	}
}

func TestOnlyALaterOfferTakesANodeOffTheTargetOfARollback(t *testing.T) {
	for offered, want := range map[bool]plan.Version{false: "v1", true: "v2"} {
		s := onV2(t)
		s.commit(func(p *plan.Plan, line *plan.Line) {
			p.Withdrawn, line.Good = []plan.Version{"v3"}, []plan.Release{plan.Release{Version: "v1", Since: p.Epoch, Unwatched: true}.At(plan.Chosen), line.Good[0]}
		})
		s.confirm()
		s.serves("v1")
		s.commit(func(p *plan.Plan, line *plan.Line) {
			if offered {
				line.Candidate = &plan.Candidate{Release: plan.Release{Version: "v2", Since: p.Epoch}, Wave: 1}
			}
		})
		s.confirm()
		s.confirm()
		s.marks(want, false)
	}
}

func TestANewNodeStartsOnItsLinesVersionAndNotOnAnEarlierRollbacksTarget(t *testing.T) {
	s := onV2(t)
	s.commit(func(p *plan.Plan, line *plan.Line) {
		line.Good = []plan.Release{plan.Release{Version: "v1", Since: p.Epoch, Unwatched: true}.At(plan.Chosen), line.Good[0]}
	})
	startsOn := func(want plan.Version) {
		t.Helper()
		c := choice{track: (&fence.Memory{Plan: s.plan}).Track(fleet.TrackID{Line: self.Line()}), inPlant: []plan.Version{"v1", "v2", "v3"}}
		if got := c.settled().lastKnownGood().Version; got != want {
			t.Errorf("it starts on %s, want %s", got, want)
		}
	}
	startsOn("v1")
	s.promoteUnseen("v3")
	startsOn("v3")
	// A node that has missed both still leaves the version that the rollback passed over.
	s.confirmFrozen()
	s.serves("v1")
}
