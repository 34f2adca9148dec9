package ui

import (
	"cmp"
	"maps"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Choices is the versions that could be rolled back.
type Choices struct {
	// RolledBack lists the withdrawn versions that some node serves all the same.
	RolledBack []plan.Version
	Keys       []Choice
	// Unsure says that some node has not been heard, and may serve any of them.
	Unsure bool
}

// Choice is one of them.
type Choice struct {
	Key
	Model fleet.ModelName
}

// Choices puts candidates first, and then the versions that are loaded. The other planned ones follow, since a product that
// is parked judges its next part with one of them.
func (p *Palette) Choices(nodes []api.NodeStatus, planned map[plan.Version]plan.Model) Choices {
	counts, lingering := map[plan.Version]int{}, map[plan.Version]bool{}
	for v, key := range p.looks {
		if key.Meaning == onTrial {
			counts[v] = 0
		}
	}
	for v := range planned {
		if p.looks[v].Meaning != rolledBack {
			counts[v] = 0
		}
	}
	for _, n := range nodes {
		for _, v := range n.Versions() {
			if p.looks[v].Meaning == rolledBack {
				lingering[v] = true
			} else {
				counts[v] += n.Count()
			}
		}
	}
	var keys []Choice
	for v, n := range counts {
		keys = append(keys, Choice{Key{p.looks[v].Marks, string(v), p.looks[v].Meaning, n}, planned[v].Name})
	}
	slices.SortFunc(keys, func(a, b Choice) int {
		return cmp.Or(cmp.Compare(b.Meaning, a.Meaning), b.Nodes-a.Nodes, cmp.Compare(a.Model, b.Model), cmp.Compare(a.Name, b.Name))
	})
	return Choices{slices.Sorted(maps.Keys(lingering)), keys, slices.ContainsFunc(nodes, api.NodeStatus.NeverHeard)}
}
