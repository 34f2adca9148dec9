package rollout

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/quality"
	"kestrel/internal/plan"
)

// Report returns the report on a withdrawn version, given how far its rollback has come and the plants' latest figures.
func (s *State) Report(progress api.RollbackStatus, figures quality.Log, now time.Time) (api.Report, error) {
	v := progress.Version
	w := s.Withdrawn[v]
	r := api.Report{Cluster: s.Cluster, Model: s.Models[v], Made: now.UTC(), Rollback: progress, Plants: []api.PlantReport{}}
	r.Decision = &api.Entry{Epoch: w.Epoch, Time: w.Time, By: w.By, Action: api.ActionRollback, Version: v, Reason: w.Reason}
	r.Decision = cmp.Or(s.entryOf(w), r.Decision) // it may be about another name for the same files
	for _, e := range s.History {
		if e.Version != v && e != r.Decision {
			continue
		}
		if e.Evidence != nil && r.Decision.Evidence == nil && e.Epoch < w.Epoch {
			r.LastJudged = e
		}
		if e.Action == api.ActionConfirm && progress.Done && e.Epoch <= w.Finished {
			r.Confirmed = e.Time
		}
		brief := *e
		brief.Evidence = nil
		r.Events = append(r.Events, &brief)
	}
	said := figures.Withdrawal(v)
	s.reportPlants(&r, said.Plants)
	r.Proofs = slices.SortedFunc(maps.Values(said.Proofs), func(a, b health.Proof) int { return cmp.Compare(a.Scope, b.Scope) })
	var err error
	r.Quality, err = figures.Rows(api.QualityQuery{Version: v, Every: api.EveryAll})
	return r, err
}

// entryOf returns the change that made a withdrawal, or nil if that was in another history.
func (s *State) entryOf(w Withdrawal) *api.Entry {
	if i, found := s.opening(w.Epoch); found && s.History[i].Time.Equal(w.Time) && s.History[i].By == w.By {
		return s.History[i]
	}
	return nil
}

func (s *State) reportPlants(r *api.Report, served map[fleet.PlantID][]health.Served) {
	open := map[fleet.PlantID]bool{}
	for _, o := range slices.Concat(r.Rollback.Waiting, r.Rollback.Refused) {
		open[fleet.LineID(o.Scope).Plant()] = true
	}
	exposed := fleet.NewScopes(s.Withdrawn[r.Version()].Exposed...)
	wasExposed := map[fleet.PlantID]bool{}
	for line := range s.Fleet.Lines(fleet.Everything) {
		if exposed.CoversLine(line.ID) {
			wasExposed[line.ID.Plant()] = true
		}
	}
	for scope := range exposed { // a plant that has left the fleet file since is still part of the account
		if scope != fleet.Everything {
			wasExposed[fleet.LineID(scope).Plant()] = true
		}
	}
	model := s.NameOf(r.Version())
	maps.DeleteFunc(wasExposed, func(id fleet.PlantID, _ bool) bool { return !s.ConcernsPlant(id, model) })
	for id := range open {
		wasExposed[id] = wasExposed[id] || s.Planned(id) != nil
	}
	served = maps.Clone(served)
	for id, names := range s.Namesakes {
		if slices.Contains(slices.Collect(maps.Values(names)), r.Version()) {
			wasExposed[id] = true
			delete(served, id) // it counts those verdicts under another name
		}
	}
	for _, id := range slices.Sorted(maps.Keys(wasExposed)) {
		if _, heard := served[id]; !heard && wasExposed[id] {
			r.Unreported, r.Incomplete = append(r.Unreported, id), true
		}
	}
	for _, id := range slices.Sorted(maps.Keys(served)) {
		plant := api.PlantReport{ID: id, Open: open[id], Lines: []api.LineReport{}}
		for _, line := range served[id] {
			// A plant knows when the version could serve, but only HQ knows where.
			mayHaveRun := exposed.CoversLine(line.Line) && s.Concerns(model.On(line.Line)) || line.Line == "" && wasExposed[id]
			if line.Minutes == 0 && (line.Whole || !mayHaveRun) {
				continue
			}
			service := s.service(line, r.Made)
			plant.Lines = append(plant.Lines, api.LineReport{ID: line.Line, Service: service})
			plant.Add(service)
		}
		if len(plant.Lines) == 0 && !wasExposed[id] {
			continue
		}
		slices.SortFunc(plant.Lines, func(a, b api.LineReport) int { return cmp.Compare(a.ID, b.ID) })
		r.Plants = append(r.Plants, plant)
		r.Add(plant.Service)
	}
}

func (s *State) service(line health.Served, now time.Time) api.Service {
	service := api.Service{Minutes: line.Minutes, Passed: line.Passed, Suspect: line.Suspect, Incomplete: !line.Whole}
	if from := s.timeOf(line.Epoch); line.Minutes > 0 && !from.IsZero() {
		// A node's clock may have jumped between two verdicts.
		service.From, service.Minutes = from, min(line.Minutes, max(1, int64(math.Ceil(now.Sub(from).Minutes()))))
	}
	return service
}

// timeOf returns when an epoch began, or zero if it is not in this history.
func (s *State) timeOf(epoch plan.Epoch) time.Time {
	if i, found := s.opening(epoch); found {
		return s.History[i].Time
	}
	return time.Time{}
}
