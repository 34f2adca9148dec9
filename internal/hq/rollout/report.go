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
	if i, found := s.opening(w.Epoch); found {
		r.Decision = s.History[i] // it may be about another name for the same files
	}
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
	s.reportPlants(&r, figures.Served(v))
	var err error
	r.Quality, err = figures.Rows(api.QualityQuery{Version: v, Every: api.EveryAll})
	return r, err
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
	for id := range open {
		wasExposed[id] = s.Planned(id) != nil
	}
	for _, id := range slices.Sorted(maps.Keys(wasExposed)) {
		if _, heard := served[id]; !heard && wasExposed[id] {
			r.Unreported = append(r.Unreported, id)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(served)) {
		if len(served[id]) == 0 && !wasExposed[id] {
			continue
		}
		plant := api.PlantReport{ID: id, Open: open[id], Lines: []api.LineReport{}}
		for _, line := range served[id] {
			service := api.Service{From: s.timeOf(line.Epoch), Minutes: line.Minutes, Passed: line.Passed, Suspect: line.Suspect}
			if !service.From.IsZero() {
				// A node's clock may have jumped between two verdicts.
				service.Minutes = min(service.Minutes, max(1, int64(math.Ceil(r.Made.Sub(service.From).Minutes()))))
			}
			plant.Lines = append(plant.Lines, api.LineReport{ID: line.Line, Service: service})
			plant.Add(service)
		}
		slices.SortFunc(plant.Lines, func(a, b api.LineReport) int { return cmp.Compare(a.ID, b.ID) })
		r.Plants = append(r.Plants, plant)
		r.Add(plant.Service)
	}
}

// timeOf returns when an epoch began, or zero if it is not in this history.
func (s *State) timeOf(epoch plan.Epoch) time.Time {
	if i, found := s.opening(epoch); found {
		return s.History[i].Time
	}
	return time.Time{}
}
