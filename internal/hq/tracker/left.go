package tracker

import (
	"cmp"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/hq/rollout"
)

// progress is how far a rollout has come. The zero value is one that has not begun.
type progress struct {
	wave   int
	soaked time.Duration
	// labelled has the labelled defects of each line, each plant and the whole.
	labelled map[fleet.Scope]int
	// likely has what the gate expects a scope to need yet, for those that it has examined.
	likely map[fleet.Scope]int
}

// lacks returns how many of the needed defects a scope has yet to get, if its labels count since the given wave.
func (p progress) lacks(scope fleet.Scope, since, needed int) int {
	if since > p.wave {
		return needed
	}
	if likely, examined := p.likely[scope]; examined {
		return likely
	}
	return max(0, needed-p.labelled[scope])
}

// lastEstimate keeps an estimate for a while, since each walks all lines once for each wave.
type lastEstimate struct {
	api.Estimate
	wave  int
	until time.Duration
}

// left estimates what a running rollout needs until its promotion.
func (t *Tracker) left(s *rollout.State, r *rollout.Rollout, d gate.Decision, now time.Duration) *api.Estimate {
	const keptFor = 5 * time.Second
	w := t.watch(r)
	if w.left.wave == r.Wave() && now < w.left.until {
		return new(w.left.Estimate)
	}
	done := progress{wave: r.Wave(), soaked: w.wave.soaked, labelled: map[fleet.Scope]int{}, likely: map[fleet.Scope]int{}}
	for id, line := range w.pace {
		for _, scope := range [...]fleet.Scope{fleet.Everything, fleet.Scope(id.Plant()), fleet.Scope(id)} {
			done.labelled[scope] += int(line.last.defects)
		}
	}
	for _, f := range append([]gate.Finding{d.Evidence.Whole}, d.Evidence.Strata...) {
		// A probe tests only lateness.
		if slices.ContainsFunc(f.Tests, func(t gate.Test) bool { return t.Criterion != gate.LateFraction }) {
			done.likely[f.Scope] = f.Likely
		}
	}
	f := t.newForecast(s, r, s.Targets[r.Version])
	f.disagreement = cmp.Or(d.Evidence.Whole.Disagreement, f.disagreement)
	f.Waves = make([]api.WavePreview, len(r.Spec.Waves))
	w.left = lastEstimate{Estimate: f.estimate(r, done), wave: r.Wave(), until: now + keptFor}
	return new(w.left.Estimate)
}

// lastDisagreement returns what the gate has last seen of two versions of a model, or else the usual one.
func lastDisagreement(s *rollout.State, model fleet.ModelName) float64 {
	const searched = 1000
	for _, e := range slices.Backward(s.History[max(0, len(s.History)-searched):]) {
		// A version that did not pass may have been nothing like its baseline.
		if ev := e.Evidence; ev != nil && ev.Whole.Passed && ev.Whole.Disagreement > 0 && s.NameOf(e.Version) == model {
			return ev.Whole.Disagreement
		}
	}
	return gate.UsualDisagreement
}
