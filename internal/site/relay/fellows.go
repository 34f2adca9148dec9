package relay

import (
	"maps"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

// This file has what an agent tells each node of the others, for the day when it boots with no agent to ask.

// copies has the two highest epochs that the roster's nodes have saved, so that each node can be told the highest but its own.
type copies struct {
	best         fleet.NodeID
	first, other plan.Epoch
	// working is how many of the roster's nodes are outside maintenance, and only is one of them.
	working int
	only    fleet.NodeID
	// lacking is how many of those have not saved the agent's plan.
	lacking int
}

func (a *Agent) countCopies() {
	if a.memory.Plan == nil {
		return
	}
	var c copies
	for _, line := range a.memory.Plan.Lines {
		for _, listed := range line.Nodes {
			if !listed.Maintenance {
				c.working, c.only = c.working+1, listed.ID
			}
			n := a.nodes[listed.ID]
			if !listed.Maintenance && (n == nil || n.said.Report.Epoch < a.memory.Epoch()) {
				c.lacking++
			}
			if n == nil {
				continue
			}
			if saved := n.said.Report.Epoch; saved > c.first {
				c.best, c.first, c.other = listed.ID, saved, c.first
			} else {
				c.other = max(c.other, saved)
			}
		}
	}
	if c.first != a.copies.first || c.other != a.copies.other {
		a.news++
	}
	a.copies = c
}

// copied returns the highest epoch that the node may stamp once it has saved it. That epoch is on this agent's disk,
// or both agents could vouch for a lower one, and on another node's, or it could be lost with a dead agent.
// wake is when that changes without any event, or zero.
func (a *Agent) copied(now time.Duration, id fleet.NodeID) (epoch plan.Epoch, wake time.Duration) {
	epoch, wake = a.savedEpoch(now)
	switch c := a.copies; {
	case c.working == 0 || c.working == 1 && c.only == id:
		return epoch, wake
	case c.best == id:
		return min(epoch, c.other), wake
	default:
		return min(epoch, c.first), wake
	}
}

func (a *Agent) addresses() map[fleet.NodeID]string {
	addresses := make(map[fleet.NodeID]string, len(a.nodes))
	for id, n := range a.nodes {
		if n.addr != "" {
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
	stamps := map[fleet.NodeID]Stamps{}
	maps.Copy(stamps, a.memory.Stamps)
	stamps[id] = Stamps{Boot: boot, Epoch: s.Stamped, Others: old.before(boot)}
	a.memory.Stamps = stamps
	a.stampChanges++
}
