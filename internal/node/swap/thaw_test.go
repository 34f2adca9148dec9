package swap

import (
	"slices"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

func TestAThawedNodeWithoutAgentsLearnsOfARollbackFromItsMate(t *testing.T) {
	const parked, bad, good = "m001", "m001-2", "m001-1"
	s := servingNames(t, 3, 1)
	p := *s.plan
	p.Epoch, p.Lines = p.Epoch+1, []plan.Line{p.Lines[0]}
	p.Lines[0].Nodes = []fleet.Node{{ID: self}, {ID: mate}}
	s.plan = &p
	s.confirm()
	s.node.hearAddresses(map[fleet.NodeID]string{mate: "mate"})
	other := &script{TB: t, plan: &p, lineMate: &poll.LineMate{}, node: New(0, mate, 2, 2, Memory{})}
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
	s.node.Arrived(s.now, parked)
	for s.step(); s.orders.Thawing; s.wait(thawHailPace) {
		if slices.Contains(s.orders.Hail.Addrs, "mate") {
			s.node.HailAnswered(s.now, other.node.Hailed(s.now, s.node.PlantNode(), nil), nil)
		}
	}
	s.loads(good)
	if d := s.orders.Duties[parked]; d.Version != good || d.Reinspect {
		t.Errorf("the node serves %q with reinspect %v", d.Version, d.Reinspect)
	}
}

func TestANodeThatHearsAnAgentHailsNobody(t *testing.T) {
	s := serving(t, false)
	s.node.hearAddresses(map[fleet.NodeID]string{mate: "mate"})
	for range 10 {
		s.wait(poll.MaxPollWait)
		s.node.Thawed(s.now)
		s.wait(thawHailPace / 2)
		s.confirm()
	}
	if s.orders.Hail.Round != 0 {
		t.Errorf("the node has made %d rounds of hails", s.orders.Hail.Round)
	}
}

func TestAnOrderThatOneNodeHasReachesAPlantWithoutAgents(t *testing.T) {
	const size = 40
	h := newHall(size)
	for i := range size {
		h.boot(i, 1)
	}
	h.run(time.Minute)
	clear(h.links)
	order := plan.NewOrder(plan.Decision{Local: plan.Local{Kind: plan.OperatorRollback, Version: "v2"}})
	h.nodes[string(h.ids[7])].receive(nil, nil, plan.Orders{order})
	h.run(time.Minute)
	for _, n := range h.nodes {
		if !n.memory.Orders.Has(order.ID) {
			t.Errorf("%s lacks the order", n.id)
		}
	}
	if len(h.links) > otherNeighbours*size {
		t.Errorf("%d nodes made %d connections", size, len(h.links))
	}
}

func TestANodeThatKeepsThawingKeepsItsPollAndStillAsksAfterTheLastFreeze(t *testing.T) {
	s := serving(t, twoSlots)
	s.try("v2")
	thaw := func() {
		s.now += 2 * FreezeGap
		s.node.Thawed(s.now)
		s.step()
	}
	thaw()
	question, answer := s.node.Poll(s.now, 0), s.confirmation()
	for range 5 {
		thaw()
	}
	answer.View.Boot = 7
	answer.Orders = plan.Orders{plan.NewOrder(plan.Decision{Local: plan.Local{Kind: plan.OperatorRollback, Version: "v2"}})}
	if !s.node.Answered(s.now, question, answer, nil) {
		t.Fatal("the node has dropped its poll")
	}
	s.step()
	if seen := s.node.Poll(s.now, 0).Poll.Seen; !s.orders.Thawing || seen == answer.View {
		t.Fatalf("after an answer from before the last freeze, the node holds its verdicts: %v, and says that it has seen %+v", s.orders.Thawing, seen)
	}
	s.confirm()
	s.serves("v1")
	if s.orders.Thawing {
		t.Error("a fresh answer does not end the thaw")
	}
}

func TestAnOrderPassesTheLinesThatAreOff(t *testing.T) {
	const size, apart = 40, 10
	h := newHall(size)
	for i := 0; i < size; i += apart {
		h.boot(i, 1)
	}
	h.run(time.Minute)
	clear(h.links)
	order := plan.NewOrder(plan.Decision{Local: plan.Local{Kind: plan.OperatorRollback, Version: "v2"}})
	h.nodes[string(h.ids[0])].receive(nil, nil, plan.Orders{order})
	h.run(3 * poll.Window)
	for _, n := range h.nodes {
		if !n.memory.Orders.Has(order.ID) {
			t.Errorf("%s lacks the order", n.id)
		}
	}
	if h.run(time.Minute); len(h.links) != len(h.nodes) {
		t.Errorf("%d nodes made %d connections", len(h.nodes), len(h.links))
	}
}

// A neighbour that hears an agent calls nobody, so only the next round brings its news.
func TestANodeWithoutAgentsAsksEachRoundHoweverSlowlyItsNeighbourAnswers(t *testing.T) {
	for _, takes := range []time.Duration{2 * time.Millisecond, 400 * time.Millisecond, 2 * time.Second} {
		s := serving(t, twoSlots)
		s.node.hearAddresses(map[fleet.NodeID]string{mate: "mate"})
		s.wait(agentSilence)
		hails := 0
		for round, end := s.orders.Hail.Round, s.now+time.Minute; s.now < end; s.wait(100 * time.Millisecond) {
			if hail := s.orders.Hail; hail.Round != round && slices.Contains(hail.Addrs, "mate") {
				hails++
				question := s.node.PlantNode()
				s.now += takes
				s.node.HailAnswered(s.now, poll.PlantNode{ID: mate, Nonce: question.Nonce, Asked: question.Asked, Epoch: question.Epoch}, nil)
			}
			round = s.orders.Hail.Round
		}
		if hails < 19 {
			t.Errorf("a neighbour that answers after %v gets %d hails in a minute", takes, hails)
		}
	}
}
