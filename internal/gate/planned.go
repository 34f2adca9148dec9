package gate

import (
	"cmp"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
)

// Releases returns those of a model that some line of the plan may serve or is trying, the newest first. shipped dates each node's records.
func Releases(m *fence.Memory, model fleet.ModelName, shipped map[fleet.NodeID]time.Time) (all []*Release) {
	p := m.Plan
	add := func(line *plan.Line, f fence.Fence, r plan.Release) {
		i := slices.IndexFunc(all, func(known *Release) bool { return known.Version == r.Version && known.Since == r.Since })
		if i < 0 {
			i, all = len(all), append(all, newRelease(m, r))
			for _, variant := range p.Variants[r.Version] {
				all[i].Variants = append(all[i].Variants, variant.Name)
			}
		}
		all[i].Floor, all[i].Limits = cmp.Or(all[i].Floor, r.Floor), cmp.Or(all[i].Limits, r.Limits)
		baseline, _ := f.Baseline(r)
		// A rollout that turns the comparison off still has its disagreement alarm.
		unwatched := r.SentBack || r.Unwatched && all[i].Running == nil
		terms := LineTerms{ID: line.ID, Baseline: baseline.Version, Unwatched: unwatched, Complete: completeUntil(line, shipped)}
		if variants := p.Variants[r.Version]; len(variants) > 0 {
			terms.Mixed, terms.Testable = variants.Mixed(line.Line), variants.Testable(line.Line, p.Variants[baseline.Version])
		}
		terms.AllowedLoss, terms.Lag = f.Tolerance(r)
		if !slices.ContainsFunc(all[i].Lines, func(l LineTerms) bool { return l.ID == line.ID }) {
			all[i].Lines = append(all[i].Lines, terms)
		}
	}
	for i := range p.Lines {
		line := &p.Lines[i]
		if !line.Lists(model) {
			continue
		}
		t, f := line.Track(model), m.Track(fleet.TrackID{Line: line.ID, Model: model})
		if t.Candidate != nil {
			// A candidate's SentBack is about any line of its rollout, and only Back is about this one.
			offer := f.Place(t.Candidate.Release)
			offer.SentBack = t.Candidate.Back
			add(line, f, offer)
		}
		for _, r := range t.Releases().Stocked() {
			add(line, f, r)
		}
	}
	slices.SortStableFunc(all, func(a, b *Release) int { return cmp.Compare(b.Since, a.Since) })
	return all
}

func newRelease(m *fence.Memory, r plan.Release) *Release {
	p := m.Plan
	found := &Release{Plant: p.Plant, Version: r.Version, Since: r.Since, Classes: p.Site.Classes, NoLabels: p.Site.NoLabels}
	for i, running := range p.Rollouts {
		if running.Same(r) && !running.Late {
			found.Running, found.ReliedOn = &p.Rollouts[i].Criteria, running.SentBack
		}
	}
	other := func(h plan.HoldRecord) bool { return !h.StoodOn(r, p) }
	found.Holds, found.Lifted = slices.DeleteFunc(m.Holds(), other), slices.DeleteFunc(slices.Clone(p.Lifted), other)
	return found
}

// NoteShipped brings up to date how far the records of a release's lines go, once the plan no longer has the release.
func (r *Release) NoteShipped(p *plan.Plan, shipped map[fleet.NodeID]time.Time) {
	for i := range r.Lines {
		if line := p.Line(r.Lines[i].ID); line != nil {
			r.Lines[i].Complete = completeUntil(line, shipped)
		}
	}
}

// completeUntil returns the time up to which all of a line's working nodes have sent their records.
func completeUntil(line *plan.Line, shipped map[fleet.NodeID]time.Time) (until time.Time) {
	first := true
	for _, n := range line.Nodes {
		if !n.Maintenance && (first || shipped[n.ID].Before(until)) {
			until, first = shipped[n.ID], false
		}
	}
	return until
}
