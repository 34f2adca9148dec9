package tracker

import (
	"cmp"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// suspects returns the nodes and variants of a scope that alone show a release's loss, by each agent's last report. One that has
// fallen silent still counts, as its tallies do.
func (t *Tracker) suspects(r plan.Release, scope fleet.Scope) (all plan.Suspects) {
	take := func(id fleet.PlantID, p *plant) {
		for _, g := range p.agents {
			for _, s := range g.Suspects.Under(r.Version, scope) {
				if s.Since == r.Since && s.Line.Plant() == id && !slices.Contains(all, s) {
					all = append(all, s)
				}
			}
		}
	}
	if id := fleet.LineID(scope).Plant(); t.plants[id] != nil {
		take(id, t.plants[id])
	} else if scope == fleet.Everything {
		for id, p := range t.plants {
			take(id, p)
		}
	}
	slices.SortFunc(all, func(a, b plan.Suspect) int {
		return cmp.Or(cmp.Compare(a.Line, b.Line), cmp.Compare(a.Node, b.Node), cmp.Compare(a.Variant, b.Variant))
	})
	return all
}
