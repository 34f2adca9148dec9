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
	r.Runner, r.Variants = s.Runners.NameOf(r.Model.Needs.Bundled), DescribeVariants(s, v)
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
	ungated := func(line fleet.LineID) string {
		taken := s.Fallbacks(r.Model.Name.On(line))
		if i := slices.IndexFunc(taken, named(v)); i >= 0 && taken[i].Basis != plan.HasFiles {
			return string(basisOf(taken[i]))
		}
		return ""
	}
	for basis, on := range groupLines(s.Fleet, ungated) {
		r.Ungated = append(r.Ungated, api.Ungated{Basis: plan.Basis(basis), On: on})
	}
	r.Held = s.Fleet.Cover(func(line fleet.LineID) bool {
		return slices.ContainsFunc(s.Releases(r.Model.Name.On(line)), func(own plan.Release) bool { return own.Version == v && s.HeldOn(line, own) })
	})
	r.Quality, err = figures.Rows(api.QualityQuery{Version: v, Every: api.EveryAll})
	return r, err
}

// basisOf returns the basis on which a line has a release that no gate has tested there, or NoBasis.
func basisOf(r plan.Release) plan.Basis {
	switch {
	case r.Basis != plan.NoBasis:
		return r.Basis
	case r.Stage() == plan.Chosen:
		return plan.NamedByRollback
	case r.Since == oldest:
		return plan.Initial
	}
	return plan.NoBasis
}
