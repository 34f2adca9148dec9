package swap

import (
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/poll"
)

// census is what one round of answers says of the rest of the line.
type census struct {
	// staying line mates can be relied on. coming ones soon can, and leaving ones have their turn or ask for it.
	staying, coming, leaving int
	// asking is how many of the leaving ones still serve.
	asking int
	// Of those that stay, sound ones serve a version that is not withdrawn, and tried ones would outlast a version that
	// fails on the line's first part.
	sound, tried int
	// untried lists the line mates that have judged no part with the version that they serve.
	untried []fleet.NodeID
	// relayed line mates do not answer, and stay by an agent's word.
	relayed int
	// yields says that this node should let another go first.
	yields bool
	// toSwap is how many one-slot line mates have yet to leave a version that was rolled back.
	toSwap   int
	loadTime time.Duration
}

// takeCensus counts the cover for the track's name. For a turn that may cost the whole node, the line has only as much
// as it has for the worst covered of the names that it needs.
func (t *Track) takeCensus(g goal) census {
	c, others := t.countLineMates(g, t), t.others()
	if !t.turn.request.risksNode() || len(others) == 0 {
		return c
	}
	if !t.serves() || !t.needed(t.model) {
		c.staying, c.relayed = len(t.line.Nodes), len(t.line.Nodes)
	}
	for _, other := range others {
		o := t.countLineMates(g, other)
		c.staying, c.relayed, c.coming = min(c.staying, o.staying), min(c.relayed, o.relayed), max(c.coming, o.coming)
		c.leaving, c.asking, c.yields = max(c.leaving, o.leaving), max(c.asking, o.asking), c.yields || o.yields
	}
	return c
}

// countLineMates reads the answers to t's request as far as they concern one of the node's tracks.
func (t *Track) countLineMates(g goal, of *Track) census {
	var c census
	r, earlier := t.turn.request, true
	for _, node := range t.line.Nodes {
		if node.ID == t.id {
			earlier = false
			continue
		}
		i := slices.IndexFunc(t.turn.answers, func(m poll.LineMate) bool { return m.ID == node.ID })
		if i < 0 {
			t.countSilent(&c, node, of.lastSaidBy(node.ID), earlier)
			continue
		}
		m := t.turn.answers[i].Track(of.model)
		m.Quitting = m.Quitting && r.reason != toQuit
		c.loadTime = max(c.loadTime, m.LoadTime)
		if m.FallingBack && (node.OneSlot || m.Cramped) {
			c.toSwap++
		}
		if m.Untried && !m.Leaving && !node.Maintenance {
			c.untried = append(c.untried, m.ID)
		}
		// A node that would stop for good must not take the place that a line mate needs in order to fall back.
		precedes := r.reason == toStop && m.FallingBack
		c.yields = c.yields || precedes || m.Quitting || earlier && m.Leaving && (m.Serving || m.Claims != "")
		switch {
		case m.Unjudging && !m.Leaving && !of.unjudging():
			// It covers only for a node that reads no frames either.
		case m.Stays(node) && !precedes:
			t.countStaying(&c, g, m)
		case m.Leaving && m.Serving:
			c.leaving++
			c.asking++
		case m.Leaving:
			c.leaving++
		case m.Serving && !node.Maintenance:
			c.coming++
		case t.awaitsRestarts() && !node.Maintenance:
			c.leaving++ // it may be restarting
		}
	}
	return c
}

func (t *Track) countStaying(c *census, g goal, m poll.LineMate) {
	c.staying++
	if !m.FallingBack && m.Version != t.serving && !t.knownWithdrawn(m.Version) {
		c.sound++
	}
	// On a line that has judged nothing, the old version is untried too, and still the better one to keep.
	if !m.Untried || m.Version != g.Version && t.history.Judge != t.serving {
		c.tried++
	}
}

// countSilent counts a line mate that has not answered. It never counts as serving on its own old word.
func (t *Track) countSilent(c *census, node fleet.Node, last lastSaid, earlier bool) {
	saysItStays := func(a agent) bool { return t.now-a.heard < poll.Window && slices.Contains(a.line.Staying, node.ID) }
	switch {
	case last.Leaving && (!last.Quitting || t.turn.request.leaves()) && t.waitsOutSilence(last, last.LoadTime+poll.Window):
		c.leaving++ // a load can hold a machine up
	case node.Maintenance:
	case t.awaitsRestarts():
		c.leaving++ // a process that has ended cannot say that it has its turn still
	case (!earlier || node.OneSlot && t.proven(t.turn.request.first)) && slices.ContainsFunc(t.agents, saysItStays):
		// Only later line mates count, or two that cannot reach each other would each rely on the other. One with one slot
		// never relies on an agent's word, so it counts too once the line has loaded the version.
		c.relayed++
	}
}
