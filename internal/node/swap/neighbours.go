package swap

import (
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/poll"
)

// A rollback may have reached the rest of the plant and not this node: it was frozen, its agents died in mid-delivery, or
// it alone cannot reach them. So a node that hears no agent exchanges plans and orders with its neighbours, as at a boot.

const (
	// agentSilence is when the answer to a poll is overdue.
	agentSilence = poll.MaxPollWait + poll.Window
	// thawHailPace is the time between rounds while verdicts wait. The agents get as long, since they usually answer.
	thawHailPace = thawPatience / 5
	// otherNeighbours is how many nodes of other lines a node asks, since a line may be frozen whole, or have one node.
	otherNeighbours = 2
	// unheardAtOnce bounds the calls of a round in which a node catches up with those that came back after it.
	unheardAtOnce = 16
)

// hailNeighbours begins the next round of a node that is neither booting nor a relay, if one is due.
func (n *Node) hailNeighbours() {
	h := &n.hails
	if !n.ready() || n.hearsAnAgent() && n.start.caughtUp {
		h.order.Addrs, h.order.Relay = nil, ""
		return
	}
	pace := poll.Window
	if n.thawing() {
		pace = thawHailPace
	}
	if !n.before(h.neighboursAsked + pace) {
		var addrs []string
		if !n.hearsAnAgent() {
			addrs = n.chooseNeighbours()
		}
		if !n.start.caughtUp {
			addrs = n.withUnheard(addrs)
		}
		h.order, h.neighboursAsked = Hail{Round: h.order.Round + 1, Addrs: addrs}, n.now
		n.before(n.now + pace)
	}
}

// withUnheard adds some of the nodes that have not answered since this one booted. It needs them all, so while the first of
// them stays silent, it asks no other.
func (n *Node) withUnheard(addrs []string) []string {
	unheard := slices.DeleteFunc(n.plantNodes(), n.hasAnswered)
	if len(unheard) == 0 {
		return addrs
	}
	if h := &n.hails; h.awaited == "" || h.awaited == unheard[0] {
		unheard = unheard[:1]
	}
	n.hails.awaited = unheard[0]
	for _, id := range unheard[:min(len(unheard), unheardAtOnce)] {
		if addr := n.lineMates[id]; addr != "" && !slices.Contains(addrs, addr) {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}

func (n *Node) hearsAnAgent() bool {
	heard := n.start.ended
	for _, a := range n.agents {
		heard = max(heard, a.heard)
	}
	return n.thawed == 0 && n.before(heard+agentSilence)
}

// chooseNeighbours returns the addresses of the line mates, and of the nodes that follow the line in the roster. They stay
// the same, so that a plant without agents needs few connections. But lines that are off would part the plant, so while
// those nodes are silent it asks as many more, and moves on through the roster until one answers.
func (n *Node) chooseNeighbours() []string {
	h, ids := &n.hails, n.plantNodes()
	own := max(0, slices.Index(ids, n.id))
	others := slices.DeleteFunc(slices.Concat(ids[own:], ids[:own]), func(id fleet.NodeID) bool {
		return n.lineMates[id] == "" || id.Line() == n.id.Line()
	})
	after := func(passed int) []fleet.NodeID {
		return others[min(passed, len(others)):min(passed+otherNeighbours, len(others))]
	}
	answered := func(id fleet.NodeID) bool { return h.plantNodes[id].heard >= h.neighboursAsked }
	switch {
	case n.thawing(), len(h.order.Addrs) == 0: // nobody has had the time to answer
	case len(others) == 0 || slices.ContainsFunc(after(0), answered):
		h.passed = 0
	case !slices.ContainsFunc(after(h.passed), answered):
		h.passed = (h.passed + otherNeighbours) % len(others)
	}
	addrs := n.LineMateAddresses()
	for _, id := range slices.Concat(after(0), after(h.passed)) {
		if !slices.Contains(addrs, n.lineMates[id]) {
			addrs = append(addrs, n.lineMates[id])
		}
	}
	return addrs
}
