package swap

import (
	"slices"

	"kestrel/internal/plant/poll"
)

// A rollback may have reached the rest of the plant and not this node: it was frozen, its agents died in mid-delivery, or
// it alone cannot reach them. So a node that hears no agent exchanges plans and orders with its neighbours, as at a boot.

const (
	// agentSilence is when the answer to a poll is overdue.
	agentSilence = poll.MaxHold + poll.Window
	// thawHailPace is the time between rounds while verdicts wait. The agents get as long, since they usually answer.
	thawHailPace = thawPatience / 5
	// otherNeighbours is how many nodes of other lines a node asks, since a line may be frozen whole, or have one node.
	otherNeighbours = 2
)

// hailNeighbours begins the next round of a node that is neither booting nor a relay, if one is due.
func (n *Node) hailNeighbours() {
	h := &n.hails
	if !n.ready() || n.hearsAnAgent() {
		h.order.Addrs, h.order.Relay = nil, ""
		return
	}
	pace := poll.Window
	if n.thawing() {
		pace = thawHailPace
	}
	if !n.before(h.neighboursAsked + pace) {
		h.order, h.neighboursAsked = Hail{Round: h.order.Round + 1, Addrs: n.neighbours()}, n.now
		n.before(n.now + pace)
	}
}

func (n *Node) hearsAnAgent() bool {
	heard := n.start.ended
	for _, a := range n.agents {
		heard = max(heard, a.heard)
	}
	return n.thawed == 0 && n.before(heard+agentSilence)
}

// neighbours returns the addresses of the line mates, and of the nodes that follow the line in the roster. They are always
// the same, so that a plant without agents needs few connections.
func (n *Node) neighbours() []string {
	addrs, ids := n.MateAddresses(), n.plantNodes()
	wanted, own := len(addrs)+otherNeighbours, max(0, slices.Index(ids, n.id))
	for _, id := range slices.Concat(ids[own:], ids[:own]) {
		if addr := n.mates[id]; addr != "" && id.Line() != n.id.Line() && len(addrs) < wanted {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}
