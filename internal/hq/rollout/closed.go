package rollout

import (
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Planned returns the plant as its plans describe it, or nil if it gets none. One that has left the fleet file has no
// lines. Its agents may stay on for their records, and must still hear of rollbacks and revoked tokens.
func (s *State) Planned(id fleet.PlantID) *fleet.Plant {
	if plant := s.Fleet.Plant(id); plant != nil {
		return plant
	}
	if site, closed := s.Closed[id]; closed {
		return &fleet.Plant{ID: id, Site: site}
	}
	return nil
}

// noteClosed keeps the settings of the plants that the next roster lacks, so that their records keep their retention.
func (d *draft) noteClosed(next *fleet.File) {
	closed := map[fleet.PlantID]fleet.Site{}
	for _, plant := range d.Fleet.Plants {
		if next.Plant(plant.ID) == nil {
			closed[plant.ID] = plant.Site
		}
	}
	if len(closed) > 0 {
		d.put(Patch{Closed: closed})
	}
}

// addLastModels lets the plan of a closed plant name the versions that its lines had, so that those can be traced.
func (s *State) addLastModels(p *plan.Plan) {
	for _, lines := range s.RetiredGood {
		for line, good := range lines {
			if line.Plant() != p.Plant {
				continue
			}
			for _, r := range without(good, func(r plan.Release) bool {
				return s.IsWithdrawn(r.Version) || s.HasNamesake(p.Plant, r.Version) || s.Models[r.Version].Version == ""
			}) {
				p.Models[r.Version] = s.Models[r.Version].Model
			}
		}
	}
}
