package hq

import (
	"net/http"
	"slices"
	"sync"

	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/modelstore"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
)

// storeHandler serves models and snapshots. Under a cap, the snapshots get what the models leave.
func (s *server) storeHandler() http.Handler {
	forModels := paceModels(s.machine.state)
	forSnapshots := func(r *http.Request, digest plan.Digest) []modelstore.Limit {
		limits := forModels(r, digest)
		for i := range limits {
			limits[i].Yield = true
		}
		return limits
	}
	return s.sealer.given.Handler(forSnapshots, s.sealer.shown.Handler(forSnapshots, s.shelf.store.Handler(forModels)))
}

// paceModels keeps this replica's model bytes within each plant's link_cap and the fleet's uplink_cap.
// Under the latter, a plant that only prefetches gets what the others leave.
func paceModels(state func() *rollout.State) modelstore.Pace {
	var uplink modelstore.Meter
	var links sync.Map
	return func(r *http.Request, model plan.Digest) []modelstore.Limit {
		s := state()
		plant := s.Fleet.Plant(pki.Peer(r.TLS).Plant())
		if plant == nil {
			return nil // another replica
		}
		link, _ := links.LoadOrStore(plant.ID, new(modelstore.Meter))
		return []modelstore.Limit{
			{Meter: link.(*modelstore.Meter), Rate: plant.LinkCap},
			{Meter: &uplink, Rate: s.Fleet.Settings.UplinkCap, Yield: s.Fleet.Settings.UplinkCap > 0 && onlyPrefetches(s, plant, model)},
		}
	}
}

// onlyPrefetches reports whether the model is in a rollout that has reached no line of the plant, and no line there falls back to it.
func onlyPrefetches(s *rollout.State, plant *fleet.Plant, model plan.Digest) bool {
	isModel := func(r plan.Release) bool { return s.Models[r.Version].Digest == model }
	active := slices.DeleteFunc(s.Active(), func(r *rollout.Rollout) bool { return !isModel(r.Release) })
	for _, line := range plant.Lines {
		reached := func(r *rollout.Rollout) bool {
			place, ok := s.Targets[r.Version].Lines[line.ID]
			return ok && place.First <= r.WaveIn(plant.ID)
		}
		fallsBack := func(r *rollout.Rollout) bool {
			return slices.ContainsFunc(s.Good[s.NameOf(r.Version)][line.ID], isModel)
		}
		if slices.ContainsFunc(active, reached) || slices.ContainsFunc(active, fallsBack) {
			return false
		}
	}
	return len(active) > 0
}
