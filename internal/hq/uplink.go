package hq

import (
	"net/http"
	"slices"
	"sync"

	"kestrel/internal/fleet"
	"kestrel/internal/hq/past"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/modelstore"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
)

// storeHandler serves models, snapshots and segments of the archive. The last two get what the models leave.
func (s *server) storeHandler() http.Handler {
	out := &uplink{state: s.machine.state}
	return s.sealer.given.Handler(out.paceSnapshots, s.sealer.shown.Handler(out.paceSnapshots, s.shelf.store.Handler(out.paceModels)))
}

// uplink keeps this replica's bytes within each plant's link_cap and the fleet's uplink_cap, and sends the more urgent first.
type uplink struct {
	state      func() *rollout.State
	all        modelstore.Meter
	links      sync.Map
	precedence modelstore.Precedence
}

func (u *uplink) paceModels(r *http.Request, model plan.Digest) []modelstore.Limit {
	s := u.state()
	plant := s.Fleet.Plant(pki.Peer(r.TLS).Plant())
	if plant == nil {
		return nil // another replica
	}
	if slices.ContainsFunc(s.Past.Segments, func(g past.Segment) bool { return g.File.Digest == model }) {
		return u.paceSnapshots(r, model)
	}
	rank := modelstore.RankOf(r)
	switch {
	case rank != plan.Unranked:
	case onlyPrefetches(s, plant, model):
		rank = plan.ForLater
	default:
		rank = plan.ForNow
	}
	return u.limits(s, plant, rank, false)
}

func (u *uplink) paceSnapshots(r *http.Request, _ plan.Digest) []modelstore.Limit {
	s := u.state()
	if plant := s.Fleet.Plant(pki.Peer(r.TLS).Plant()); plant != nil {
		return u.limits(s, plant, plan.ForLater, true)
	}
	return nil
}

func (u *uplink) limits(s *rollout.State, plant *fleet.Plant, rank plan.Rank, yieldsOnLink bool) []modelstore.Limit {
	link, _ := u.links.LoadOrStore(plant.ID, new(modelstore.Meter))
	return append(u.precedence.Limits(clock.Now(), rank),
		modelstore.Limit{Meter: link.(*modelstore.Meter), Rate: plant.LinkCap, Yield: yieldsOnLink},
		modelstore.Limit{Meter: &u.all, Rate: s.Fleet.Settings.UplinkCap, Yield: rank == plan.ForLater},
	)
}

// onlyPrefetches reports whether the model is in a rollout that has reached no line of the plant, and no line there falls back to it.
// It ranks the requests of release 5's agents.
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
