package rollout

import (
	"maps"
	"slices"

	"kestrel/internal/plan"
)

// SameFiles reports whether two names stand for one model.
func (s *State) SameFiles(a, b plan.Version) bool {
	first, known := s.Models[a]
	second, alsoKnown := s.Models[b]
	return a == b || known && alsoKnown && first.Digest == second.Digest
}

// twins returns the other versions that have the same files as v, by name.
func (s *State) twins(v plan.Version) []plan.Version {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.Models)), func(other plan.Version) bool {
		return other == v || !s.SameFiles(v, other)
	})
}
