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

// AddPlant adds the lines of a plant's plan, and reports whether any of them would have to leave the version.
// serves says whether a node was last heard to serve it.
func AddPlant(p *api.RollbackPreview, memory fence.Memory, serves func(fleet.NodeID) bool) bool {
	plant, refused := memory.Plan, len(p.Refused)
	// The lines that would be held are listed under no version.
	moves := map[plan.Version][]fleet.Scope{}
	for _, line := range plant.Lines {
		before, serving := memory.Line(line.ID), 0
		var stuck []fleet.NodeID
		for _, n := range line.Nodes {
			if !serves(n.ID) {
				continue
			}
			serving++
			if !line.CanSwap(n, plant.Settings) {
				stuck = append(stuck, n.ID)
			}
		}
		candidate, _ := before.Candidate()
		if serving == 0 && candidate.Version != p.Version && newest(before.Good()) != p.Version {
			continue
		}
		p.Serving += serving
		to := newest(memory.Line(line.ID, append(plant.Twins(p.Version), p.Version)...).Good())
		if to != "" && len(stuck) > 0 {
			p.Refused = append(p.Refused, api.Obstacle{Scope: fleet.Scope(line.ID), Reason: fmt.Sprintf("%s %s", prose.Some(stuck), health.LineMinimum.Words())})
			continue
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

func newest(good []plan.Release) plan.Version {
	if len(good) == 0 {
		return ""
	}
	return good[0].Version
}
