package relay

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/plant/poll"
)

func (a *Agent) lineMates(f fence.Fence, id fleet.NodeID) map[fleet.NodeID]string {
	mates := map[fleet.NodeID]string{}
	for _, mate := range f.Roster().Nodes {
		if n := a.nodes[mate.ID]; n != nil && mate.ID != id {
			mates[mate.ID] = n.addr
		}
	}
	return mates
}

func sortedKeys[K cmp.Ordered, V any](m map[K]V) []K { return slices.Sorted(maps.Keys(m)) }

// lines returns those of the plan, if there is one.
func (a *Agent) lines() []plan.Line {
	if a.memory.Plan == nil {
		return nil
	}
	return a.memory.Plan.Lines
}

// Statements returns what those of a line's nodes that are heard have last said.
func (a *Agent) Statements(now time.Duration, id fleet.LineID) (all []poll.Statement) {
	for _, listed := range a.memory.Line(id).Roster().Nodes {
		if n := a.nodes[listed.ID]; n != nil && now-n.heard < poll.MaxPollWait+poll.Window {
			all = append(all, n.said)
		}
	}
	return all
}
