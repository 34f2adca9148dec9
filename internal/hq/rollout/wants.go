package rollout

import (
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// WantsPlan is Knows for a caller that has no mark.
func (s *State) WantsPlan(plant fleet.PlantID, epoch plan.Epoch) bool {
	return !s.Knows(plant, plan.Point{Epoch: epoch})
}

// Unmerged reports whether the plant's merge waits for a person.
func (s *State) Unmerged(plant fleet.PlantID) bool { return s.recovery().Clashes[plant] != "" }
