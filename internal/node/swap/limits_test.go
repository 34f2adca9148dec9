package swap

import (
	"testing"
	"time"

	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

// These pin what docs/limits.md says of nodes and lines.

func TestANodeOnAnOldDiskStartsOnItIfNoNewerPlanAnswers(t *testing.T) {
	s := serving(t, twoSlots)
	old := s.disk
	s.commit(func(*plan.Plan, *plan.Line) {})
	s.confirm()
	before := s.orders.Duties[""].Epoch
	s.node = New(s.now, self, 2, 2, old)
	s.step()
	s.loads("v1")
	// The one machine that answers has missed the newer plan.
	s.hear(poll.Answer{View: poll.View{Epoch: old.Epoch(), Settled: true}}, nil)
	s.wait(StartPatience)
	s.serves("v1")
	if got := s.orders.Duties[""].Epoch; got != old.Epoch() {
		t.Errorf("it stamps epoch %d", got)
	}
	s.confirm()
	if got := s.orders.Duties[""].Epoch; got != before {
		t.Errorf("once the newer plan has come it stamps epoch %d", got)
	}
}

func TestALinesOnlyOneSlotNodeMarksAWithdrawnVersionAndSaysSo(t *testing.T) {
	s := promotedOnOneSlot(t, 1)
	s.lineMate = &poll.LineMate{}
	s.commit(func(p *plan.Plan, line *plan.Line) {
		p.Withdrawn, line.Good, line.Nodes = []plan.Version{"v2"}, line.Good[1:], line.Nodes[:1]
	})
	s.confirm()
	s.wait(plan.RollbackPromise)
	s.marks("v2", true)
	s.reports(health.LineMinimum)
}

func TestAPlantsOnlyRunningNodeWaitsForACopyBeforeItTakesANewVersion(t *testing.T) {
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
	s.loading("")
	s.confirm()
	s.loading("v2")
}

func TestALinesLastNodeTriesAFallbackThatMayHaveKilledItsMateOnlyWithPermission(t *testing.T) {
	s := serving(t, twoSlots)
	s.lineMate = &poll.LineMate{ID: mate, Serving: true, Leaving: true, Trying: []plan.Version{"v0"}}
	s.commit(func(p *plan.Plan, line *plan.Line) {
		p.Withdrawn, line.Good = []plan.Version{"v1"}, []plan.Release{{Version: "v0", Since: 1}}
	})
	s.confirm()
	s.loading("")
	// The load has killed the line mate's machine, which stays down and so cannot say why.
	s.lineMate = &poll.LineMate{}
	s.wait(lostAfter)
	for range plan.RollbackPromise / askLater {
		s.wait(askLater)
		s.loading("")
	}
	s.marks("v1", true)
	s.reports(health.LineMinimum)
	s.hear(poll.Answer{Permit: s.node.awaits()}, nil)
	s.wait(askLater)
	s.loading("v0")
}
