package relay

import (
	"cmp"
	"maps"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/plan/fence"
	"kestrel/internal/plant/poll"
)

// notice returns nil if the node can have the plan: it can obey it and keep serving, or has no service to keep.
func notice(memory fence.Memory, f fence.Fence, s poll.Statement) *poll.Notice {
	serving := s.Report.Serving
	if _, listed := f.Node(s.Report.ID); !listed || serving == "" || f.MayStamp(serving) {
		return nil
	}
	fallback := f.LastKnownGood(fence.Holdings{Served: s.Served, Loaded: s.Loaded, Held: s.Report.Holds, Works: s.Works, Failed: s.Failed}).Version
	if slices.Contains(s.Loaded, fallback) {
		return nil
	}
	return &poll.Notice{
		Epoch: memory.Epoch(), Load: fallback, Model: memory.Plan.Models[fallback],
		Suspect: f.Banned(serving), Line: f.Roster(), Settings: memory.Plan.Settings,
	}
}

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
