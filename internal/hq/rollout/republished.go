package rollout

import (
	"maps"
	"slices"

	"kestrel/internal/plan"
)

// republications returns the earlier names of each of the plan's versions whose files were published again.
func republications(s *State, p *plan.Plan) (all []plan.Republication) {
	for _, v := range slices.Sorted(maps.Keys(p.Models)) {
		if p.Generations[v] <= 1 {
			continue
		}
		for _, twin := range s.twins(v) {
			if s.Files(twin).Generation < p.Generations[v] {
				all = append(all, plan.Republication{Of: twin, As: v, Overrules: s.WithdrawnIn(p.Plant, twin)})
			}
		}
	}
	return all
}

// HitsRepublished reports whether a plant's decision rolls back files that have since been published again.
// The plant's plan changes when HQ commits such a decision.
func HitsRepublished(s *State, l plan.Local) bool {
	return l.OwnRollback() && s.lastGeneration(l.Version) != l.Version
}
