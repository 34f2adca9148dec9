package relay

import (
	"cmp"
	"maps"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/plan/fence"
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
