package swap

import (
	"reflect"
	"testing"
	"time"

	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
	"kestrel/internal/platform/knownissue"
)

// These show known issues for which no fix is known.

func TestANodeOnAnOldDiskKeepsItsEpochWhoeverAnswers(t *testing.T) {
	s := serving(t, twoSlots)
	old := s.disk
	s.commit(func(*plan.Plan, *plan.Line) {})
	s.confirm()
	before := s.orders.Duty.Epoch
	s.node = New(s.now, self, 2, 2, old)
	s.step()
	s.loads("v1")
	// The one machine that answers has missed the newer plan.
	s.hear(poll.Answer{View: poll.View{Epoch: old.Epoch(), Settled: true}}, nil)
	s.wait(StartPatience)
	s.serves("v1")
	knownissue.Expect(t, s.orders.Duty.Epoch >= before, "it stamps epoch %d after %d", s.orders.Duty.Epoch, before)
}

func TestALinesOnlyOneSlotNodeLeavesAWithdrawnVersion(t *testing.T) {
	s := promotedOnOneSlot(t, 1)
	s.mate = &poll.Mate{}
	s.commit(func(p *plan.Plan, line *plan.Line) {
		p.Withdrawn, line.Good, line.Nodes = []plan.Version{"v2"}, line.Good[1:], line.Nodes[:1]
	})
	s.confirm()
	s.wait(plan.RollbackPromise)
	if d := s.orders.Duty; d.Version == "" || d.Version == "v2" && !d.Reinspect {
		t.Fatalf("the node has the duty %+v", d)
	}
	knownissue.Expect(t, s.orders.Duty.Version != "v2", "it stays on the withdrawn version, and marks its verdicts")
}

func TestAPlantsOnlyRunningNodeTakesANewVersion(t *testing.T) {
	s := serving(t, twoSlots)
	s.commit(func(p *plan.Plan, line *plan.Line) {
		line.Good = []plan.Release{{Version: "v2", Since: p.Epoch}, line.Good[0]}
	})
	alone := s.confirmation()
	alone.Copied = 1
	s.hear(alone, s.plan)
	s.wait(time.Hour)
	s.hear(alone, nil)
	s.serves("v1")
	knownissue.Expect(t, s.orders.Load.Version == "v2", "it reports %s", s.report().Cause)
}

func TestALinesLastNodeDoesNotFollowAMateThatDiedOfTheFallback(t *testing.T) {
	s := serving(t, twoSlots)
	s.mate = &poll.Mate{ID: mate, Serving: true, Leaving: true, Trying: []plan.Version{"v0"}}
	s.commit(func(p *plan.Plan, line *plan.Line) {
		p.Withdrawn, line.Good = []plan.Version{"v1"}, []plan.Release{{Version: "v0", Since: 1}}
	})
	s.confirm()
	s.loading("")
	// The load has killed the mate's machine, which stays down and so cannot say why.
	s.mate = &poll.Mate{}
	s.wait(lostAfter)
	s.wait(askLater)
	s.serves("v1")
	knownissue.Expect(t, s.orders.Load.Version == "", "it loads %s too", s.orders.Load.Version)
}

func TestANodeTellsAVersionThatItSkippedFromOneThatFellShort(t *testing.T) {
	onV3 := func(references poll.Scoring) health.Node {
		s := serving(t, twoSlots)
		s.promoteUnseen("v2")
		s.promoteUnseen("v3")
		s.confirmWith(references)
		s.loads("v3")
		s.confirmWith(references)
		s.serves("v3")
		return s.report()
	}
	v2 := []plan.Version{"v2"}
	skipped, refused := onV3(poll.Scoring{HoldGood: v2}), onV3(poll.Scoring{Worse: v2})
	refused.Seq = skipped.Seq
	knownissue.Expect(t, !reflect.DeepEqual(skipped, refused), "either way it reports %+v", skipped)
}

func TestAShadowWaitsForAVersionThatWasGivenUpOverAPassingFault(t *testing.T) {
	s := onV2(t)
	for range longRun {
		s.node.Judged(s.now, "v1", "v2")
	}
	s.step()
	s.offerV3(true)
	s.loads("v3")
	s.wait(2 * time.Minute)
	s.confirm()
	knownissue.Expect(t, s.orders.Load.Version == "v2", "v3 is compared with %s", s.orders.Duty.Version)
}

func TestNoCandidateIsComparedWithAnOlderVersionThanTheMatesRun(t *testing.T) {
	s := serving(t, twoSlots)
	s.promoteUnseen("v2")
	s.confirm()
	s.failsToLoad("v2")
	s.mate.Version, s.mate.Works = "v2", []plan.Version{"v2"}
	s.offerV3(false)
	s.loads("v3")
	a := s.confirmation()
	a.Line.Works, a.Line.Loaded = s.mate.Works, s.mate.Works
	s.hear(a, s.plan)
	s.serves("v3")
	knownissue.Expect(t, s.orders.Duty.Second != "v1", "v3 is compared with %s", s.orders.Duty.Second)
}

func TestAStandInIsNotTheIncumbentAfterASecondCrashEither(t *testing.T) {
	s := onV2(t)
	s.node.Crashed(s.now, "v2")
	s.step()
	s.wait(time.Minute)
	s.confirm()
	s.loads("v2")
	s.confirm()
	s.serves("v2")
	s.node.Crashed(s.now, "v2")
	s.step()
	s.serves("v1")
	s.offerV3(false)
	s.loads("v3")
	s.confirm()
	s.serves("v3")
	knownissue.Expect(t, s.orders.Duty.Second != "v1", "v3 is compared with %s", s.orders.Duty.Second)
}

func TestAStandInsMarksEndWhenItsLineTakesTheVersionAfterAll(t *testing.T) {
	s := onPassedOver(t, twoSlots)
	s.mate.Version = "v2"
	s.wait(time.Minute)
	s.failsToLoad("v1")
	s.confirm()
	s.serves("v2")
	knownissue.Expect(t, !s.orders.Duty.Reinspect, "it has the duty %+v", s.orders.Duty)
}

func TestAPassedOverVersionIsNotTheIncumbentAfterASecondFailureEither(t *testing.T) {
	s := onPassedOver(t, twoSlots)
	s.wait(time.Minute)
	s.failsToLoad("v1")
	if s.offerV3(false); s.orders.Load.Version == "v3" {
		s.loads("v3")
	}
	s.confirmWith(poll.Scoring{Worse: []plan.Version{"v2"}})
	knownissue.Expect(t, s.orders.Duty.Second != "v2", "v3 is compared with %s", s.orders.Duty.Second)
}
