package swap

import (
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/poll"
)

// census is what one round of answers says of the rest of the line.
type census struct {
	// staying mates can be relied on. coming ones soon can, and leaving ones have their turn or ask for it.
	staying, coming, leaving int
	// asking is how many of the leaving ones still serve.
	asking int
	// Of those that stay, sound ones serve a version that is not withdrawn, and tried ones would outlast a version that
	// fails on the line's first part.
	sound, tried int
	// untried lists the mates that have judged no part with the version that they serve.
	untried []fleet.NodeID
	// relayed mates do not answer, and stay by an agent's word.
	relayed int
	// yields says that this node should let another go first.
	yields bool
	// toSwap is how many one-slot mates have yet to leave a version that was rolled back.
	toSwap   int
	loadTime time.Duration
}

func (n *Node) takeCensus(g goal, line fleet.Line) census {
	var c census
	r, earlier := n.turn.request, true
	for _, node := range line.Nodes {
		if node.ID == n.id {
			earlier = false
			continue
		}
		i := slices.IndexFunc(n.turn.answers, func(m poll.Mate) bool { return m.ID == node.ID })
		if i < 0 {
			n.countSilent(&c, node, earlier)
			continue
		}
		m := n.turn.answers[i]
		m.Quitting = m.Quitting && r.reason != toQuit
		c.loadTime = max(c.loadTime, m.LoadTime)
		if m.FallingBack && node.OneSlot {
			c.toSwap++
		}
		if m.Untried && !m.Leaving && !node.Maintenance {
			c.untried = append(c.untried, m.ID)
		}
		// A node that would stop for good must not take the place that a mate needs in order to fall back.
		precedes := r.reason == toStop && m.FallingBack
		c.yields = c.yields || precedes || m.Quitting || earlier && m.Leaving && m.Serving
		switch {
		case m.Unjudging && !m.Leaving && !n.unjudging():
			// It covers only for a node that reads no frames either.
		case m.Stays(node) && !precedes:
			n.countStaying(&c, g, m)
		case m.Leaving && m.Serving:
			c.leaving++
			c.asking++
		case m.Leaving:
			c.leaving++
		case m.Serving && !node.Maintenance:
			c.coming++
		case n.awaitsRestarts() && !node.Maintenance:
			c.leaving++ // it may be restarting
		}
	}
	return c
}

func (n *Node) countStaying(c *census, g goal, m poll.Mate) {
	c.staying++
	if !m.FallingBack && m.Version != n.serving && !n.knownWithdrawn(m.Version) {
		c.sound++
	}
	// On a line that has judged nothing, the old version is untried too, and still the better one to keep.
	if !m.Untried || m.Version != g.Version && n.memory.Judge != n.serving {
		c.tried++
	}
}

// countSilent counts a mate that has not answered. It never counts as serving on its own old word.
func (n *Node) countSilent(c *census, node fleet.Node, earlier bool) {
	last := n.lastWords[node.ID]
	saysItStays := func(a agent) bool { return n.now-a.heard < poll.Window && slices.Contains(a.line.Staying, node.ID) }
	switch {
	case last.Leaving && (!last.Quitting || n.turn.request.leaves()) && n.now < last.heard+last.LoadTime+poll.Window:
		c.leaving++ // a load can hold a machine up
	case node.Maintenance:
	case n.awaitsRestarts():
		c.leaving++ // a process that has ended cannot say that it has its turn still
	case (!earlier || node.OneSlot && n.proven(n.turn.request.first)) && slices.ContainsFunc(n.agents, saysItStays):
		// Only later mates count, or two that cannot reach each other would each rely on the other. One with one slot
		// never relies on an agent's word, so it counts too once the line has loaded the version.
		c.relayed++
	}
}
