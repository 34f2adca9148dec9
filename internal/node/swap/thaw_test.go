package swap

import (
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
	"kestrel/internal/platform/knownissue"
)

func TestAThawedNodeWithoutAgentsLearnsOfARollbackFromItsMate(t *testing.T) {
	const parked, bad, good = "m001", "m001-2", "m001-1"
	s := servingNames(t, 3, 1)
	p := *s.plan
	p.Epoch, p.Lines = p.Epoch+1, []plan.Line{p.Lines[0]}
	p.Lines[0].Nodes = []fleet.Node{{ID: self}, {ID: mate}}
	s.plan = &p
	s.confirm()
	other := &script{TB: t, plan: &p, mate: &poll.Mate{}, node: New(0, mate, 2, 2, Memory{})}
	other.step()
	other.confirm()
	a := other.confirmation()
	a.Orders = plan.Orders{plan.NewOrder(plan.Decision{Local: plan.Local{Kind: plan.OperatorRollback, Version: bad}})}
	other.hear(a, nil)

	// No agent answers from here on.
	other.wait(time.Minute)
	other.node.Arrived(other.now, parked)
	other.step()
	other.loads(good)
	s.now = other.now
	s.node.Thawed(s.now)
	for range 10 {
		s.node.Arrived(s.now, parked)
		*s.mate = other.node.Asked(other.now, s.node.Mate())
		s.node.Asked(s.now, other.node.Mate())
		other.wait(thawPatience)
		s.wait(thawPatience)
		if v := s.orders.Load.Version; v != "" {
			s.loads(v)
		}
	}
	d := s.orders.Duties[parked]
	if d.Version == "" || s.orders.Thawing {
		t.Fatal("the node gives no verdicts")
	}
	knownissue.Expect(t, d.Version == good || d.Reinspect, "the node serves %s with reinspect %v", d.Version, d.Reinspect)
}
