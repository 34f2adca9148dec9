package ledger

import (
	"maps"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Suspects returns the nodes and variants that alone show a loss, as of the last call to Tallies. It never waits for the disk.
func (l *Ledger) Suspects() (all plan.Suspects) {
	l.evidence.mu.Lock()
	defer l.evidence.mu.Unlock()
	for _, model := range slices.Sorted(maps.Keys(l.evidence.models)) {
		all = append(all, l.evidence.models[model].suspects...)
	}
	return all
}

// listedSuspects keeps those whose names are the plan's. Any other is from a record, and stays in the plant.
func listedSuspects(p *plan.Plan, all plan.Suspects) plan.Suspects {
	return slices.DeleteFunc(all, func(s plan.Suspect) bool {
		line := p.Line(s.Line)
		node := s.Node == "" || line != nil && slices.ContainsFunc(line.Nodes, func(n fleet.Node) bool { return n.ID == s.Node })
		variant := s.Variant == "" || slices.ContainsFunc(p.Variants[s.Version], func(v plan.Variant) bool { return v.Name == s.Variant })
		return !node || !variant
	})
}
