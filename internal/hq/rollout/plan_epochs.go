package rollout

import (
	"cmp"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// PlanEpochs has the epoch at which each plant's plan last changed. The zero value says that all did at the present epoch.
//
// A replica of release 5 drops it, and its changes name no plants. So replicas may differ in it, though only by taking a
// plan for newer than it is. That does no harm: a plan says the same at each epoch from its last change on.
type PlanEpochs struct {
	// All is the last epoch that changed every plan, and Later has the plants whose plans have changed since.
	All   plan.Epoch                   `json:"all"`
	Later map[fleet.PlantID]plan.Epoch `json:"later,omitempty"`
}

// Touched lists the only plants whose plans a change alters.
type Touched struct {
	Plants []fleet.PlantID `json:"plants,omitempty"`
}

// after returns the epochs once a change has taken the fleet from one epoch to the next. If touched is nil, it alters every plan.
func (e PlanEpochs) after(touched *Touched, from, to plan.Epoch) PlanEpochs {
	if touched == nil {
		return PlanEpochs{}
	}
	later := make(map[fleet.PlantID]plan.Epoch, len(touched.Plants))
	for _, plant := range touched.Plants {
		later[plant] = to
	}
	return PlanEpochs{All: cmp.Or(e.All, from), Later: overlay(e.Later, later)}
}

// PlanEpoch returns the epoch of the plant's newest plan, which is that of the last change that touched the plant.
func PlanEpoch(s *State, plant fleet.PlantID) plan.Epoch {
	return cmp.Or(s.PlanEpochs.Later[plant], s.PlanEpochs.All, s.Epoch)
}

// CurrentEpoch returns the epoch that HQ confirms to a plant whose plan, which HQ knows, has the given one. That is the
// plant's own if no change has touched it since, and otherwise that of the plan which it lacks.
func CurrentEpoch(s *State, plant fleet.PlantID, has plan.Epoch) plan.Epoch {
	return max(PlanEpoch(s, plant), min(has, s.Epoch))
}
