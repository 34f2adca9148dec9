package relay

import (
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

// This file has what an agent tells each node of the others, for the day when it boots with no agent to ask.

// copies counts the roster's nodes by the epoch that they have saved, so that each can be told the highest but its own.
type copies struct {
	roster  map[fleet.NodeID]fleet.Node
	byEpoch map[plan.Epoch]int
	// first is the highest of those epochs, and other the highest if one node with that is left out.
	first, other plan.Epoch
	// working is how many of the roster's nodes are outside maintenance, and only is one of them.
	working int
	only    fleet.NodeID
	// lacking is how many of those have not saved the agent's plan.
	lacking int
}

// countCopies counts them anew, as a new plan needs.
func (a *Agent) countCopies() {
	c := &a.copies
	*c = copies{roster: map[fleet.NodeID]fleet.Node{}, byEpoch: map[plan.Epoch]int{}}
	for _, line := range a.lines() {
		for _, listed := range line.Nodes {
			if !listed.Maintenance {
				c.working, c.only = c.working+1, listed.ID
			}
			c.roster[listed.ID] = listed
			a.countCopy(listed.ID, 1)
		}
	}
	a.rankCopies()
}

// countCopy adds what a node last said that it has saved, or with -1 takes that away.
func (a *Agent) countCopy(id fleet.NodeID, by int) {
	c := &a.copies
	entry, listed := c.roster[id]
	if !listed {
		return
	}
	var saved plan.Epoch
	if n := a.nodes[id]; n != nil {
		saved = n.said.Report.Epoch
	}
	if !entry.Maintenance && saved < a.memory.Epoch() {
		c.lacking += by
	}
	c.byEpoch[saved] += by
	if c.byEpoch[saved] == 0 {
		delete(c.byEpoch, saved)
	}
}

func (a *Agent) rankCopies() {
	var first, other plan.Epoch
	for epoch, nodes := range a.copies.byEpoch {
		first, other = max(first, epoch), max(other, min(first, epoch))
		if nodes > 1 {
			other = max(other, epoch)
		}
	}
	if first != a.copies.first || other != a.copies.other {
		a.copies.first, a.copies.other = first, other
		a.news++
	}
}

// copied returns the highest epoch that the node may stamp once it has saved it. That epoch is on this agent's disk,
// or both agents could vouch for a lower one, and on another node's, or it could be lost with a dead agent.
// wake is when that changes without any event, or zero.
func (a *Agent) copied(now time.Duration, id fleet.NodeID) (epoch plan.Epoch, wake time.Duration) {
	epoch, wake = a.savedEpoch(now)
	_, listed := a.copies.roster[id]
	switch c := a.copies; {
	case c.working == 0 || c.working == 1 && c.only == id:
		return epoch, wake
	case listed && a.nodes[id].said.Report.Epoch == c.first:
		return min(epoch, c.other), wake
	default:
		return min(epoch, c.first), wake
	}
}

// addressBook numbers the changes to the nodes' addresses, so that a node is sent only those that it lacks.
type addressBook struct {
	changes uint64
	// all is nil until it is asked for.
	all map[fleet.NodeID]string
	// quietUntil is when the held polls will look at the book again by themselves.
	quietUntil time.Duration
}

// addressPace is how often a node hears of newcomers while a whole plant boots. It saves all addresses each time.
func (a *Agent) addressPace() time.Duration {
	const nodesPerSecond = 200
	return time.Second * time.Duration(max(1, len(a.copies.roster)/nodesPerSecond))
}

func (a *Agent) noteAddress(now time.Duration, n *node) {
	a.addresses.changes++
	a.addresses.all = nil
	n.addrChange = a.addresses.changes
	if now >= a.addresses.quietUntil {
		a.addresses.quietUntil = now + a.addressPace()
		a.news++
	}
}

// addressesSince returns those that have changed since the answer that a node has seen.
func (a *Agent) addressesSince(seen poll.View) map[fleet.NodeID]string {
	known := seen.Addresses - a.boot
	if known > a.addresses.changes {
		known = 0 // that answer was from another boot
	}
	addresses := map[fleet.NodeID]string{}
	for id, n := range a.nodes {
		if n.addr != "" && n.addrChange > known {
			addresses[id] = n.addr
		}
	}
	return addresses
}

// Stamps has the highest epoch that a node has stamped, in which boot, and the highest in any other boot.
type Stamps struct {
	Boot   uint64     `json:"boot"`
	Epoch  plan.Epoch `json:"epoch"`
	Others plan.Epoch `json:"others,omitempty"`
}

// before returns the highest epoch stamped in any boot but this one. To a node that is running, those are all earlier.
func (s Stamps) before(boot uint64) plan.Epoch {
	if boot == s.Boot {
		return s.Others
	}
	return s.Epoch
}

func (a *Agent) noteStamp(s poll.Statement) {
	id, boot := s.Report.ID, s.Report.Boot
	old := a.memory.Stamps[id]
	if !s.Report.ServesAny() || s.Stamped <= old.Epoch {
		return
	}
	a.memory.Stamps[id] = Stamps{Boot: boot, Epoch: s.Stamped, Others: old.before(boot)}
	a.stampChanges++
}
