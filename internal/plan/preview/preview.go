// Package preview works out what withdrawing a version would do to a plant, for HQ and for the plant's own operator alike.
package preview

import (
	"fmt"
	"maps"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/platform/prose"
)

// AddPlant adds the lines of a plant's plan, and reports whether any of them would have to leave the version or one of
// its twins, which the preview must list already. node gives what was last heard of a node.
func AddPlant(p *api.RollbackPreview, memory fence.Memory, node func(fleet.NodeID) api.NodeStatus) bool {
	plant, refused, names := memory.Plan, len(p.Refused), append([]plan.Version{p.Version}, p.Twins...)
	// The lines that would be held are listed under no version.
	moves := map[plan.Version][]fleet.Scope{}
	for _, line := range plant.Lines {
		before, after := memory.Line(line.ID), memory.Line(line.ID, names...)
		if LosesLastFallback(before.Good(), after.Good()) {
			p.LastFallback = append(p.LastFallback, fleet.Scope(line.ID))
		}
		serving, stuck := servers(line.Line, plant.Settings, names, node)
		candidate, _ := before.Candidate()
		if serving == 0 && !slices.Contains(names, candidate.Version) && !slices.Contains(names, plan.Serving(before.Good())) {
			continue
		}
		p.Serving += serving
		to := plan.Serving(after.Good())
		if to != "" && len(stuck) > 0 {
			p.Refused = append(p.Refused, api.Obstacle{Scope: fleet.Scope(line.ID), Reason: fmt.Sprintf("%s %s", prose.Some(stuck), health.LineMinimum.Words())})
			continue
		}
		if serving == 0 && candidate.Shadow && to != "" && to == plan.Serving(before.Good()) {
			p.InShadow++
		}
		moves[to] = append(moves[to], fleet.Scope(line.ID))
	}
	for _, to := range slices.Sorted(maps.Keys(moves)) {
		on := moves[to]
		if len(on) == len(plant.Lines) {
			on = []fleet.Scope{fleet.Scope(plant.Plant)}
		}
		addMove(p, to, len(moves[to]), on)
	}
	return len(moves) > 0 || len(p.Refused) > refused
}

// LosesLastFallback reports, from a line's good versions before and after a rollback, whether it keeps its version and
// has nothing left to fall back to. No node swaps, so nothing else shows that the next rollback would hold the line.
func LosesLastFallback(before, after []plan.Release) bool {
	return len(before) > 1 && len(after) == 1 && plan.Serving(before) == plan.Serving(after)
}

// servers counts the line's nodes that serve one of the versions, and lists those that could not swap.
func servers(line fleet.Line, settings fleet.Settings, versions []plan.Version, node func(fleet.NodeID) api.NodeStatus) (count int, stuck []fleet.NodeID) {
	var heard fleet.Line
	var serving []fleet.Node
	for _, n := range line.Nodes {
		status := node(n.ID)
		if status.State != health.Unknown || status.Awaited {
			heard.Nodes = append(heard.Nodes, n)
		}
		if slices.Contains(versions, status.Version) {
			serving = append(serving, n)
		}
	}
	for _, n := range serving {
		// A node that is heard has only the mates that are heard too. Of a silent one's mates, only the roster tells.
		mates := line
		if slices.ContainsFunc(heard.Nodes, func(m fleet.Node) bool { return m.ID == n.ID }) {
			mates = heard
		}
		if !mates.CanSwap(n, settings) {
			stuck = append(stuck, n.ID)
		}
	}
	return len(serving), stuck
}

func addMove(p *api.RollbackPreview, to plan.Version, lines int, on []fleet.Scope) {
	i := slices.IndexFunc(p.Fallbacks, func(f api.Fallback) bool { return f.To == to })
	switch {
	case to == "":
		p.Held = append(p.Held, on...)
	case i < 0:
		p.Fallbacks = append(p.Fallbacks, api.Fallback{To: to, Lines: lines, On: on})
	default:
		f := &p.Fallbacks[i]
		f.Lines, f.On = f.Lines+lines, append(f.On, on...)
	}
}
