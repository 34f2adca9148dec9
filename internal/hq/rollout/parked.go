package rollout

import (
	"fmt"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// A track that is not running can give a gate no evidence, so no wave takes it. The promotion gives it a parked release,
// which becomes an offer, held in shadow, once the track runs again.

// parkedPlace lies after every wave, and after the promotion.
var parkedPlace = Place{First: MaxWaves + 2, Live: MaxWaves + 2}

// Parked reports whether the track was not running when the waves were planned.
func (p Place) Parked() bool { return p.First == parkedPlace.First }

// parked reports whether the waves are to leave the line out. One that the file requires by its id is waited for.
func (l layout) parked(line fleet.Line) bool {
	spec := l.rollout.Spec
	requires := func(w WaveSpec) bool { return slices.Contains(w.Require, fleet.Scope(line.ID)) }
	return line.Parks() && !spec.allRun && !spec.Running[line.ID] && !slices.ContainsFunc(spec.Waves, requires)
}

// awaitsRunning reports whether the waves depend on which tracks are running, and HQ cannot tell that yet.
func (s *State) awaitsRunning(spec Spec) bool {
	return spec.Running == nil && slices.ContainsFunc(s.Fleet.ByName()[s.NameOf(spec.Version)], fleet.Line.Parks)
}

// PlanWaves lays out a rollout that has waited for its model to run somewhere.
type PlanWaves struct {
	Rollout plan.Release
	Running map[fleet.LineID]bool
}

func (c PlanWaves) decide(d *draft) error {
	r, err := d.active(c.Rollout.Version)
	if err != nil {
		return err
	}
	if r.Release != c.Rollout || !r.Unplanned {
		return refused("the rollout of %s has its waves already", r.Version)
	}
	spec := r.Spec
	spec.Running, spec.started = c.Running, true
	if r.DefaultWaves {
		spec.Waves = nil
	}
	// A line that was in another rollout, or had no version, may have come into the file's scopes meanwhile.
	outside := d.Fleet.Cover(func(line fleet.LineID) bool { return d.Targets[r.Version].Lines[line] == Place{} })
	spec.Except = slices.Concat(without(spec.Except, func(scope fleet.Scope) bool { return !d.Fleet.Has(scope) }), outside)
	planned, t, err := d.prepare(spec)
	if err != nil {
		return err
	}
	for _, scope := range r.Excused {
		t = new(t.excusing(scope))
	}
	if t.Deciding(1) == 0 {
		return refused("only lines that are excused from the rollout of %s are running", r.Version)
	}
	waves := slices.Clone(planned.Spec.Waves)
	waves[0].Approve = r.Spec.Waves[0].Approve || waves[0].Approve && len(waves) < len(r.Spec.Waves) && !r.DefaultWaves
	if r.Untested = planned.Untested; len(r.Untested) > 0 {
		waves[approvingWave(planned, t)-1].Approve = true
	}
	r.Spec.Waves, r.Unplanned, r.PastFirst = waves, false, r.PastFirst || planned.PastFirst
	d.raise()
	d.save(r)
	d.saveTargets(r.Version, t)
	d.say(api.ActionPlanWaves, r.Version, "the model %s is running on %s, so the rollout of %s can begin", t.Model, prose.Some(d.Fleet.Cover(in(c.Running))), r.Version)
	return nil
}

// canShadow reports whether a line's own labels could clear a release while the old one serves.
func (s *State) canShadow(line fleet.Line, r plan.Release) bool {
	return !r.Unwatched && hasSecondSlot(line) && !s.Fleet.Plant(line.ID.Plant()).NoLabels
}

// hasSecondSlot reports whether the line can run a shadow, now or once a node is back from maintenance.
func hasSecondSlot(line fleet.Line) bool {
	return slices.ContainsFunc(line.Nodes, func(n fleet.Node) bool { return !n.OneSlot })
}

// Wake offers a parked target to tracks that are running again. It records no basis, so they begin in shadow.
type Wake struct {
	Release plan.Release
	Lines   []fleet.LineID
}

func (c Wake) decide(d *draft) error { //nolint:unparam // Command needs the result
	var woken []fleet.LineID
	model := d.NameOf(c.Release.Version)
	d.setGood(model, func(line fleet.Line, releases []plan.Release) []plan.Release {
		if !slices.Contains(c.Lines, line.ID) {
			return releases
		}
		if target := d.Target(model.On(line.ID)); target.Stage() == plan.Parked && target.Same(c.Release) {
			releases, woken = slices.Clone(releases), append(woken, line.ID)
			releases[slices.IndexFunc(releases, target.Same)] = target.At(plan.Passed)
		}
		return releases
	})
	d.say(api.ActionOffer, c.Release.Version, "the model %s is running again on %s, which now tries %s", model, prose.Some(woken), c.Release.Version)
	return nil
}

// ParkedNote says what becomes of the tracks of a rollout that are not running, or returns "".
func (s *State) ParkedNote(r *Rollout, t *Targets) string {
	if r.Unplanned {
		return fmt.Sprintf("wave 1 waits until the model %s runs on a line that can begin the rollout", t.Model)
	}
	if on := s.Fleet.Cover(func(line fleet.LineID) bool { return t.Lines[line].Parked() }); len(on) > 0 {
		return fmt.Sprintf("the model %s is not running on %s, which will try %s when it next does, after the promotion", t.Model, prose.Some(on), r.Version)
	}
	return ""
}
