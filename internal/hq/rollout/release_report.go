package rollout

import (
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/quality"
	"kestrel/internal/plan"
)

// ReleaseReport returns the report on a version whose latest rollout passed its last wave.
func (s *State) ReleaseReport(v plan.Version, figures quality.Log, now time.Time) (r api.ReleaseReport, err error) {
	run := s.Rollouts[v]
	if run == nil || !s.Promoted(run) {
		return r, BadInput("%.80q has not passed the last wave of its latest rollout, if it has had one", v)
	}
	r = api.ReleaseReport{
		Cluster: s.Cluster, Model: s.Models[v], Made: now.UTC(), Withdrawn: s.IsWithdrawn(v), File: run.Spec.text(), Gate: criteriaText(run.Spec.Gate),
		Started: run.Started, Emergency: run.Spec.Emergency, Waived: run.WaivedWaves, Overruled: run.Overruled, Excused: run.Excused, Skipped: run.Skipped,
	}
	for _, e := range s.History {
		if e.Version != v && !slices.ContainsFunc(e.Moves, func(m api.Move) bool { return m.Version == v }) {
			continue
		}
		if e.Action == api.ActionPass && e.Epoch >= run.Since {
			r.Passes, r.Passed = append(r.Passes, e), e.Time
		}
		brief := *e
		brief.Evidence = nil
		r.Events = append(r.Events, &brief)
		if e.Action == api.ActionStart && e.Epoch == run.Since {
			r.StartedBy = e.By
		}
	}
	r.Taken = s.Fleet.Cover(func(line fleet.LineID) bool {
		return slices.ContainsFunc(s.Fallbacks(r.Model.Name.On(line)), func(taken plan.Release) bool { return taken.Version == v })
	})
	r.Held = s.Fleet.Cover(func(line fleet.LineID) bool {
		return slices.ContainsFunc(s.Releases(r.Model.Name.On(line)), func(own plan.Release) bool { return own.Version == v && s.HeldOn(line, own) })
	})
	r.Quality, err = figures.Rows(api.QualityQuery{Version: v, Every: api.EveryAll})
	return r, err
}
