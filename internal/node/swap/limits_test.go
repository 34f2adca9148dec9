package swap

import (
	"testing"
	"time"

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
