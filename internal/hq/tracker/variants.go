package tracker

import (
	"maps"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

// variantPassesDue returns the passes of variants that plants have found. Only a fresh agent counts.
func (t *Tracker) variantPassesDue(s *rollout.State, now time.Duration) (due []rollout.Request) {
	for _, id := range slices.Sorted(maps.Keys(t.plants)) {
		for _, g := range t.plants[id].agents {
			if len(g.Variants) == 0 || !t.contact(s, t.plants[id], g.taken, now).Fresh() {
				continue
			}
			for _, found := range g.Variants {
				for _, name := range found.Passed {
					if pass := (rollout.PassVariant{Version: found.Version, Variant: name, Plant: id}); pass.Due(s) {
						due = append(due, rollout.Request{By: api.ByGate, Command: pass})
					}
				}
			}
		}
	}
	return due
}

// variantsCovered reports whether an agent has last said that the line's labels cover each of its variants.
func (t *Tracker) variantsCovered(r plan.Release, line fleet.LineID) bool {
	return slices.ContainsFunc(t.plant(line.Plant()).agents, func(g *agent) bool {
		return slices.ContainsFunc(g.Variants, func(found health.VariantEvidence) bool {
			return found.Version == r.Version && found.Since == r.Since && slices.Contains(found.Covered, line)
		})
	})
}

// byVariant sorts nodes by what runs the model on them. Those that fit no variant are under "" of a model that has some.
func byVariant(needs api.ModelNeeds, roster *fleet.File, nodes []fleet.NodeID) map[plan.VariantName][]fleet.NodeID {
	if len(needs.Variants) == 0 {
		return map[plan.VariantName][]fleet.NodeID{"": nodes}
	}
	lines, sorted := map[fleet.LineID]fleet.Line{}, map[plan.VariantName][]fleet.NodeID{}
	for line := range roster.Lines(fleet.Everything) {
		lines[line.ID] = line
	}
	for _, id := range nodes {
		variant, _ := needs.On(lines[id.Line()].TagsOf(id))
		sorted[variant.Name] = append(sorted[variant.Name], id)
	}
	return sorted
}

// hasUncomparedVariant reports whether some variant has only nodes with one slot on the line.
func hasUncomparedVariant(s *rollout.State, v plan.Version, p *fleet.Plant, id fleet.LineID) bool {
	variants := rollout.PlanVariants(s, v)
	i := slices.IndexFunc(p.Lines, func(line fleet.Line) bool { return len(variants) > 0 && line.ID == id })
	if i < 0 {
		return false
	}
	line := p.Lines[i]
	nodes := slices.DeleteFunc(slices.Clone(line.Nodes), func(n fleet.Node) bool { return n.Maintenance })
	all := variants.On(line, nodes)
	return len(variants.On(line, slices.DeleteFunc(nodes, func(n fleet.Node) bool { return n.OneSlot }))) < len(all)
}

// plantSize returns the bytes of a version that a plant's agents fetch, before any that its variants share are taken off.
func plantSize(s *rollout.State, v plan.Version, p *fleet.Plant) (size int64) {
	variants := rollout.PlanVariants(s, v)
	if len(variants) == 0 {
		return s.Models[v].Size
	}
	for _, variant := range variants {
		if slices.ContainsFunc(p.Lines, func(line fleet.Line) bool {
			return s.Models[v].Needs.Tags.Fits(line.Tags) && slices.Contains(variants.On(line, line.Nodes), variant.Name)
		}) {
			size += variant.Model.Size
		}
	}
	return size
}
