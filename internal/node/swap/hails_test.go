package swap

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// hall is the nodes of one plant after a power cut, with no agent. Calls and disks take no time, unless a node is slow.
type hall struct {
	now   time.Duration
	ids   []fleet.NodeID
	nodes map[string]*Node
	plans map[*plan.Signed]*plan.Plan
	disk  Memory
	// rounds has each node's last round, and links the pairs that have had a connection.
	rounds map[*Node]uint64
	links  map[[2]string]bool
	// apart has the pairs that cannot reach each other. Until slowUntil, every machine takes calls and answers none.
	apart     map[[2]string]bool
	slowUntil time.Duration
	late      []func()
	// hung has the machines that take calls, and never answer again.
	hung []fleet.NodeID
}

func newHall(size int) *hall {
	h := &hall{now: time.Hour, nodes: map[string]*Node{}, plans: map[*plan.Signed]*plan.Plan{}, rounds: map[*Node]uint64{}, links: map[[2]string]bool{}}
	p := &plan.Plan{Epoch: 1, Settings: fleet.DefaultSettings()}
	h.disk.Addresses = map[fleet.NodeID]string{}
	for i := range size {
		line := fleet.LineID(fmt.Sprintf("p01/l%d", i))
		id := fleet.NodeID(line + "/n1")
		p.Lines = append(p.Lines, plan.Line{Line: fleet.Line{ID: line, Nodes: []fleet.Node{{ID: id}}}})
		h.ids, h.disk.Addresses[id] = append(h.ids, id), string(id)
	}
	h.disk.Plan = p
	return h
}

func (h *hall) boot(i int, epoch plan.Epoch) *Node {
	disk, p := h.disk, *h.disk.Plan
	p.Epoch, disk.Plan, disk.Signed = epoch, &p, &plan.Signed{}
	disk.Addresses = maps.Clone(disk.Addresses)
	delete(disk.Addresses, h.ids[i])
	h.plans[disk.Signed] = &p
	h.nodes[string(h.ids[i])] = New(h.now, h.ids[i], uint64(i+1), 2, disk)
	return h.nodes[string(h.ids[i])]
}

func (h *hall) run(d time.Duration) {
	for end := h.now + d; h.now < end; h.now += HailPace / 2 {
		for ; h.now >= h.slowUntil && len(h.late) > 0; h.late = h.late[1:] {
			h.late[0]()
		}
		for _, id := range h.ids {
			if n := h.nodes[string(id)]; n != nil {
				h.step(n)
			}
		}
	}
}

func (h *hall) step(n *Node) {
	orders := n.Step(h.now, func(plan.Digest) bool { return true })
	n.Saved(orders.Save, nil)
	if orders.Hail.Round == h.rounds[n] {
		return
	}
	h.rounds[n] = orders.Hail.Round
	for _, addr := range orders.Hail.Addrs {
		if orders.Hail.AnyOne && len(n.hails.taken) > 0 {
			break
		}
		other, link, question := h.nodes[addr], [2]string{string(n.id), addr}, n.PlantNode()
		if slices.Contains(h.hung, fleet.NodeID(addr)) {
			n.HailTaken(h.now, addr)
		}
		if _, underWay := n.hails.taken[addr]; other == nil || h.apart[link] || underWay {
			continue
		}
		h.links[link], question.Relay = true, orders.Hail.AsksToRelay(addr)
		n.HailTaken(h.now, addr)
		h.late = append(h.late, func() {
			answer := other.Hailed(h.now, question, h.plans[question.Plan])
			n.HailEnded(addr)
			n.HailAnswered(h.now, answer, h.plans[answer.Plan])
		})
	}
}

func TestAPlantsStartTakesFewConnectionsForEachNode(t *testing.T) {
	const size = 100
	for name, c := range map[string]struct {
		off  int
		slow time.Duration
		most int
	}{
		"all are back":               {most: 3},
		"all are slow to answer":     {slow: 7 * time.Second, most: 8},
		"the first half stays off":   {off: size / 2, most: 15},
		"only the last two are back": {off: size - 2, most: 1},
	} {
		h := newHall(size)
		h.slowUntil = h.now + c.slow
		for i := c.off; i < size; i++ {
			h.boot(i, 1)
		}
		h.run(15 * time.Second)
		for _, n := range h.nodes {
			if !n.ready() {
				t.Fatalf("%s: %s has not started", name, n.id)
			}
		}
		if len(h.links) > c.most*len(h.nodes) {
			t.Errorf("%s: %d nodes made %d connections", name, len(h.nodes), len(h.links))
		}
	}
}

func TestAPlantWhoseMachinesComeBackLastFirstMakesFewRelays(t *testing.T) {
	const size = 200
	for _, perQuarterSecond := range []int{4, 10, 20} {
		h := newHall(size)
		for i := range size {
			if h.boot(size-1-i, 1); (i+1)%perQuarterSecond == 0 {
				h.run(HailPace / 2)
			}
		}
		h.run(12 * time.Second)
		waits := slices.ContainsFunc(slices.Collect(maps.Values(h.nodes)), func(n *Node) bool { return !n.ready() })
		relays := 0
		for _, n := range h.nodes {
			relays += min(1, len(n.hails.askers))
		}
		if waits || relays > 5 {
			t.Errorf("%d at a time: %d relays, and some node still waits: %t", perQuarterSecond, relays, waits)
		}
	}
}

func TestAPlantThatIsStarvedOrHasHungMachinesDoesNotFloodItself(t *testing.T) {
	const size = 100
	for name, suffer := range map[string]func(*hall){
		"every boot takes 9 s": func(h *hall) { h.now += 9 * time.Second },
		"all are late and answer nothing for 20 s": func(h *hall) {
			for h.slowUntil = h.now + 20*time.Second; h.now < h.slowUntil; h.now += time.Second {
				h.run(HailPace / 2)
			}
		},
		"the first five hang": func(h *hall) {
			h.hung = h.ids[:5]
			maps.DeleteFunc(h.nodes, func(_ string, n *Node) bool { return slices.Contains(h.hung, n.id) })
		},
	} {
		h := newHall(size)
		for i := range size {
			h.boot(i, 1)
		}
		suffer(h)
		h.run(12 * time.Second)
		waits := slices.ContainsFunc(slices.Collect(maps.Values(h.nodes)), func(n *Node) bool { return !n.ready() })
		if waits || len(h.links) > 8*size {
			t.Errorf("%s: %d connections, and some node still waits: %t", name, len(h.links), waits)
		}
	}
}

func TestANodeOnAnOldDiskHearsOfTheOnlyCopyInALargePlant(t *testing.T) {
	const size, victim, holder = 40, 20, 30
	for name, arrange := range map[string]func(*hall){
		"its relay hears the holder": func(h *hall) { h.boot(holder, 2) },
		"only the node itself reaches the holder": func(h *hall) {
			h.boot(holder, 2).start.permitted = true
			h.apart = map[[2]string]bool{}
			for _, id := range slices.Delete(slices.Clone(h.ids), victim, victim+1) {
				h.apart[[2]string{string(id), string(h.ids[holder])}] = true
			}
		},
		"the relay heard the holder before that had the plan": func(h *hall) {
			delete(h.nodes, string(h.ids[victim]))
			h.boot(holder, 1)
			h.run(4 * time.Second)
			h.boot(holder, 2).start.permitted = true
			h.boot(victim, 1)
		},
	} {
		h := newHall(size)
		for i := range size {
			h.boot(i, 1)
		}
		arrange(h)
		n := h.nodes[string(h.ids[victim])]
		for end := h.now + 15*time.Second; !n.ready() && h.now < end; {
			h.run(HailPace / 2)
		}
		if n.stamp.epoch() != 2 {
			t.Errorf("where %s, it starts on epoch %d", name, n.stamp.epoch())
		}
	}
}

func TestARelayThatHangsHidesNoCopy(t *testing.T) {
	const size, victim, holder = 40, 20, 30
	for hangsAt := time.Duration(0); hangsAt < 5*time.Second; hangsAt += HailPace / 2 {
		h := newHall(size)
		h.boot(0, 1)
		n := h.boot(victim, 1)
		h.run(hangsAt)
		h.hung = h.ids[:1]
		delete(h.nodes, string(h.ids[0]))
		h.run(3 * time.Second)
		h.boot(holder, 2).start.permitted = true
		for end := h.now + 15*time.Second; !n.ready() && h.now < end; {
			h.run(HailPace / 2)
		}
		if n.stamp.epoch() != 2 {
			t.Errorf("if its relay hangs after %s, it starts on epoch %d", hangsAt, n.stamp.epoch())
		}
	}
}

func TestMachinesThatHangDoNotKeepTwoNodesFromStarting(t *testing.T) {
	h := newHall(40)
	h.hung = h.ids[:20]
	n := h.boot(38, 1)
	h.boot(39, 1)
	if h.run(12 * time.Second); !n.ready() {
		t.Error("it has not started")
	}
}

func TestALargePlantOnEmptyDisksWaitsForItsSlowAgentsBeforeEachNodeCallsAll(t *testing.T) {
	const size = 200
	h := newHall(size)
	for i := range size {
		h.boot(i, 1).start.empty = true
	}
	h.run(size * newcomerPatience)
	if len(h.links) > size*size/10 {
		t.Errorf("the nodes have made %d connections", len(h.links))
	}
	h.run(2 * HailPace)
	if len(h.links) != size*(size-1) {
		t.Errorf("at the end of their patience, they have made %d", len(h.links))
	}
}

func TestALineOnEmptyDisksStartsWithoutDelayInALargePlant(t *testing.T) {
	const size, wiped = 400, 8
	h := newHall(size)
	for i := range size {
		h.boot(i, 1).start.empty = i < wiped
	}
	h.run(StartPatience + 5*time.Second)
	for _, id := range h.ids[:wiped] {
		if !h.nodes[string(id)].ready() {
			t.Errorf("%s has not started", id)
		}
	}
}

// On shared cores a relay has the most work, and is held up while its idle askers notice no want of processor time.
func TestARelayThatIsHeldUpForAMomentBringsNoFloodOfCalls(t *testing.T) {
	const size, batch = 200, 40
	for heldAt := time.Duration(0); heldAt <= time.Second; heldAt += HailPace {
		h := newHall(size)
		for i := range size {
			if i > 0 && i%batch == 0 {
				h.run(1500 * time.Millisecond)
			}
			h.boot(size-1-i, 1)
		}
		h.run(heldAt)
		all := maps.Clone(h.nodes)
		maps.DeleteFunc(h.nodes, func(_ string, n *Node) bool {
			if n.relaying() {
				h.hung = append(h.hung, n.id)
			}
			return n.relaying()
		})
		h.run(3 * time.Second)
		for _, n := range all {
			for _, id := range h.hung {
				n.HailEnded(string(id))
			}
		}
		h.nodes, h.hung = all, nil
		h.run(6*time.Second - heldAt)
		waits := slices.ContainsFunc(slices.Collect(maps.Values(all)), func(n *Node) bool { return !n.ready() })
		if waits || len(h.links) > 15*size {
			t.Errorf("held up after %s: %d connections, and some node still waits: %t", heldAt, len(h.links), waits)
		}
	}
}
