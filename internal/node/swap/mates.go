package swap

import (
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

// handoverDeadlines is for how many verdict deadlines a node that has come back into service is not yet relied on.
// A station that it has just turned away must still find the next node serving.
const handoverDeadlines = 4

// Ask is an order to send Self to each address, and to hand all the answers to MatesAnswered.
// The zero Ask is none, and each new one has a new Nonce.
type Ask struct {
	Nonce uint64
	Addrs []string
	Self  poll.Mate
}

// Asked takes a line mate's question, and returns the answer.
func (n *Node) Asked(now time.Duration, from poll.Mate) poll.Mate {
	n.now = now
	n.hearMate(from)
	return n.Mate()
}

// MatesAnswered hands over the answers to an Ask.
func (n *Node) MatesAnswered(nonce uint64, answers []poll.Mate) {
	if nonce != n.turn.ask.Nonce {
		return
	}
	n.turn.answered, n.turn.answers = true, answers
	for _, answer := range answers {
		n.hearMate(answer)
	}
}

func (n *Node) hearMate(m poll.Mate) {
	if _, listed := n.fence().Node(m.ID); listed && m.ID != n.id {
		n.lastWords[m.ID] = m
	}
}

// Mate returns what the node says of itself to its line mates.
func (n *Node) Mate() poll.Mate {
	t := n.turn
	m := poll.Mate{
		ID: n.id, Serving: n.serving != "", Leaving: t.marked || t.out || n.load != nil && n.load.first,
		FallingBack: n.rolledBack() && !t.request.stop, LoadTime: n.loadTimes[n.serving],
		Works: n.memory.Works, Failed: n.failures(),
	}
	if m.Serving {
		m.Returned = n.now < n.returned+handoverDeadlines*n.memory.Plan.Settings.VerdictDeadline
	}
	if t.marked {
		m.Claims = t.request.first
	}
	for _, s := range n.memory.Strikes {
		if !n.works(s.Version) && !n.failed(s.Version) {
			m.Trying = append(m.Trying, s.Version)
		}
	}
	return m
}

// proven reports whether the version has loaded on some node of the line.
func (n *Node) proven(v plan.Version) bool {
	return n.works(v) || slices.ContainsFunc(n.fence().Roster().Nodes, func(mate fleet.Node) bool {
		return slices.Contains(n.lastWords[mate.ID].Works, v)
	})
}

// failedOnMate reports whether a mate has failed on a version that no node of the line has loaded.
func (n *Node) failedOnMate(v plan.Version) bool {
	return n.leftToMate(v, func(m poll.Mate) bool { return slices.Contains(m.Failed, v) })
}

// triedByMate reports whether a mate is finding out if the version works. One that has fallen silent since it claimed
// the version may have been killed by it, so it counts until it is back or is put in maintenance.
func (n *Node) triedByMate(v plan.Version, answers []poll.Mate) bool {
	return n.leftToMate(v, func(m poll.Mate) bool {
		silent := !slices.ContainsFunc(answers, func(answer poll.Mate) bool { return answer.ID == m.ID })
		return slices.Contains(m.Trying, v) || m.Claims == v && silent
	})
}

// leftToMate reports whether the last word of some mate keeps this node from trying the version. A node that has tried
// it too goes by its own record, or two that had both failed would wait for each other.
func (n *Node) leftToMate(v plan.Version, said func(poll.Mate) bool) bool {
	if v == "" || n.proven(v) || n.strikes(v) > 0 {
		return false
	}
	return slices.ContainsFunc(n.fence().Roster().Nodes, func(mate fleet.Node) bool {
		return !mate.Maintenance && said(n.lastWords[mate.ID])
	})
}

// census is what one round of answers says of the rest of the line.
type census struct {
	// staying mates can be relied on. coming ones soon can, and leaving ones have their turn or ask for it.
	staying, coming, leaving int
	// yields says that this node should let another go first.
	yields bool
	// toSwap is how many one-slot mates have yet to leave a version that was rolled back.
	toSwap   int
	loadTime time.Duration
}

func takeCensus(line fleet.Line, self fleet.NodeID, r request, answers []poll.Mate) census {
	var c census
	earlier := true
	for _, node := range line.Nodes {
		earlier = earlier && node.ID != self
		i := slices.IndexFunc(answers, func(m poll.Mate) bool { return m.ID == node.ID })
		if node.ID == self || i < 0 {
			continue
		}
		m := answers[i]
		c.loadTime = max(c.loadTime, m.LoadTime)
		if m.FallingBack && node.OneSlot {
			c.toSwap++
		}
		// A node that would stop for good must not take the place that a mate needs in order to fall back.
		precedes := r.stop && m.FallingBack
		c.yields = c.yields || precedes || earlier && m.Leaving && m.Serving
		switch {
		case m.Leaving:
			c.leaving++
		case !m.Serving || node.Maintenance:
		case m.Returned || precedes:
			c.coming++
		default:
			c.staying++
		}
	}
	return c
}
