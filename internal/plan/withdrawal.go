package plan

import (
	"cmp"
	"maps"
	"slices"

	"kestrel/internal/fleet"
)

// Files is what a rollback withdraws: one digest under one model name, whatever versions have it.
type Files struct {
	Model  fleet.ModelName `json:"model,omitempty"`
	Digest Digest          `json:"digest"`
	// Generation counts from 1. Files that a person publishes again in the knowledge of a withdrawal get a higher one
	// than that has. It is zero where the generation is not known, as in a plan of release 3.
	Generation int `json:"generation,omitempty"`
}

// Same reports whether the two differ at most in their generation.
func (f Files) Same(other Files) bool { return f.Model == other.Model && f.Digest == other.Digest }

// Ends reports whether a withdrawal of f stops the other files too. Those of an unknown generation are stopped only by name.
func (f Files) Ends(other Files) bool {
	return f.Same(other) && 0 < other.Generation && other.Generation <= f.Generation
}

// Withdrawals is a set of withdrawn files, sorted, each with its last withdrawn generation. It is never modified.
type Withdrawals []Files

// End reports whether one of the withdrawals stops the files.
func (s Withdrawals) End(f Files) bool {
	return slices.ContainsFunc(s, func(w Files) bool { return w.Ends(f) })
}

// With returns the union.
func (s Withdrawals) With(more ...Files) Withdrawals {
	all := slices.DeleteFunc(slices.Concat(s, more), func(f Files) bool { return f.Generation == 0 })
	slices.SortFunc(all, func(a, b Files) int {
		return cmp.Or(cmp.Compare(a.Model, b.Model), slices.Compare(a.Digest[:], b.Digest[:]), cmp.Compare(b.Generation, a.Generation))
	})
	return slices.CompactFunc(all, Files.Same)
}

// Files returns those of a version, which are zero unless the plan lists it.
func (p *Plan) Files(v Version) Files {
	m := p.Models[v]
	return Files{Model: m.Name, Digest: m.Digest, Generation: p.Generations[v]}
}

// Twins returns the plan's other versions that have the same files as v, by name.
func (p *Plan) Twins(v Version) []Version {
	_, listed := p.Models[v]
	return slices.DeleteFunc(slices.Sorted(maps.Keys(p.Models)), func(other Version) bool {
		return !listed || other == v || !p.Files(other).Same(p.Files(v))
	})
}
