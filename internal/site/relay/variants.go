package relay

import (
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// An agent stores each variant that one of its nodes runs, and fetches them in turn. A version is on its disk once all of those are.

// variantStock is what the plant needs of the versions that have variants, and which of that the agent has.
type variantStock struct {
	needed map[plan.Version][]plan.Model
	held   []plan.Digest
}

func newVariantStock(p *plan.Plan, held []plan.Digest) variantStock {
	s := variantStock{needed: map[plan.Version][]plan.Model{}, held: held}
	for v := range p.Variants {
		s.needed[v] = p.StoredFor(v, fleet.Everything)
	}
	return s
}

// take notes which variants are on the disk, and reports whether that has changed.
func (s *variantStock) take(held func(plan.Digest) bool) (changed bool) {
	var now []plan.Digest
	for _, v := range sortedKeys(s.needed) {
		for _, model := range s.needed[v] {
			if held(model.Digest) {
				now = append(now, model.Digest)
			}
		}
	}
	changed, s.held = !slices.Equal(now, s.held), now
	return changed
}

// filesOf returns what the agent stores of a version.
func (a *Agent) filesOf(v plan.Version) []plan.Model {
	if models, hasVariants := a.stock.variants.needed[v]; hasVariants {
		return models
	}
	return []plan.Model{a.memory.Plan.Models[v]}
}

func (a *Agent) fitsNoNode(v plan.Version) bool {
	models, hasVariants := a.stock.variants.needed[v]
	return hasVariants && len(models) == 0
}

// nextFiles returns the first of those that the agent lacks, and how many bytes it has of the others.
func (a *Agent) nextFiles(v plan.Version) (next plan.Model, done int64) {
	for _, model := range slices.Backward(a.filesOf(v)) {
		if slices.Contains(a.stock.variants.held, model.Digest) {
			done += model.Size
		} else {
			next = model
		}
	}
	return next, done
}

// onDiskFor returns the versions that a node can get from the agent. It need not wait for the variants of other nodes.
func (a *Agent) onDiskFor(node fleet.NodeID) []plan.Version {
	needed := a.stock.variants.needed
	if len(needed) == 0 {
		return a.stock.onDisk
	}
	return slices.DeleteFunc(slices.Clone(a.stock.versions), func(v plan.Version) bool {
		if _, hasVariants := needed[v]; !hasVariants {
			return !a.onDisk(v)
		}
		variant, _ := a.stock.plan.VariantOf(v, node)
		return !slices.Contains(a.stock.variants.held, variant.Model.Digest)
	})
}

// runsNext reports whether a node's copy of the version is the one that the agent would fetch next.
func (a *Agent) runsNext(node fleet.NodeID, v plan.Version) bool {
	if _, hasVariants := a.stock.variants.needed[v]; !hasVariants {
		return true
	}
	variant, _ := a.stock.plan.VariantOf(v, node)
	next, _ := a.nextFiles(v)
	return variant.Model == next
}
