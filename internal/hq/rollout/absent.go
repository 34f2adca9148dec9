package rollout

import (
	"maps"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// suspendOffers is to the lines that have missed a promotion what a pause is to a rollout. It lasts until all of the plants' nodes are heard.
func (d *draft) suspendOffers(absent []fleet.PlantID) {
	if len(absent) == 0 {
		return
	}
	offers := map[plan.Epoch]bool{}
	for model, lines := range d.Good {
		for line := range lines {
			if target := d.Target(model.On(line)); target.Version != "" && !target.Taken() {
				offers[target.Since] = true
			}
		}
	}
	for _, id := range absent {
		if known := d.Unconfirmed[id]; known != nil {
			u := *known
			u.Offers = slices.Sorted(maps.Keys(offers))
			d.put(Patch{Unconfirmed: map[fleet.PlantID]*Unconfirmed{id: &u}})
		}
	}
}

// MayHaveRolledBack returns the plants and nodes that HQ must hear before a line takes the release late. Only they may
// still know of its rollback, since a plant's agents can have lost their disks too.
func (s *State) MayHaveRolledBack(r plan.Release) (unheard []fleet.Scope) {
	for id, u := range s.Unconfirmed {
		if u.Diverged || !slices.Contains(u.Offers, r.Since) {
			continue
		}
		if len(u.Nodes) == 0 {
			unheard = append(unheard, fleet.Scope(id))
		}
		for _, node := range u.Nodes {
			unheard = append(unheard, fleet.Scope(node))
		}
	}
	slices.Sort(unheard)
	return unheard
}
