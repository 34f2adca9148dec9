package rollout

import (
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// CanReplace returns a test of whether a version is for the product of any line that runs v, or did until v was withdrawn.
func (s *State) CanReplace(v plan.Version) func(plan.Version) bool {
	running, exposed := s.running(v), fleet.NewScopes(s.Withdrawn[v].Exposed...)
	lines := without(slices.Collect(s.Fleet.Lines(fleet.Everything)), func(l fleet.Line) bool { return !running[l.ID] && !exposed.CoversLine(l.ID) })
	return func(to plan.Version) bool {
		return s.Models[to].Name == s.Models[v].Name && slices.ContainsFunc(lines, func(l fleet.Line) bool { return s.isFor(to, l) })
	}
}
