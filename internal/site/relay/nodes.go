package relay

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan/fence"
	"kestrel/internal/plant/poll"
)

func (a *Agent) mates(f fence.Fence, id fleet.NodeID) map[fleet.NodeID]string {
	mates := map[fleet.NodeID]string{}
	for _, mate := range f.Roster().Nodes {
		if n := a.nodes[mate.ID]; n != nil && mate.ID != id {
			mates[mate.ID] = n.addr
		}
	}
	return mates
}

func sortedKeys[K cmp.Ordered, V any](m map[K]V) []K { return slices.Sorted(maps.Keys(m)) }

// lines returns the fence of each of the plant's lines.
func (a *Agent) lines() []fence.Fence {
	var fences []fence.Fence
	if a.memory.Plan != nil {
		for _, line := range a.memory.Plan.Lines {
			fences = append(fences, a.memory.Line(line.ID))
		}
	}
	return fences
}

// Statements returns what those of a line's nodes that are heard have last said.
func (a *Agent) Statements(now time.Duration, id fleet.LineID) (all []poll.Statement) {
	for _, listed := range a.memory.Line(id).Roster().Nodes {
		if n := a.nodes[listed.ID]; n != nil && now-n.heard < poll.MaxHold+poll.Window {
			all = append(all, n.said)
		}
	}
	return all
}
