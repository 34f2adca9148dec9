package rollout

import (
	"maps"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// ParkLine takes a required line out of a rollout's waves, because it changed to another product before it judged a part in
// the current one. It is then treated like a line that was not running when the rollout started.
type ParkLine struct {
	Rollout plan.Release
	Wave    int
	Line    fleet.LineID
}

func (c ParkLine) decide(d *draft) error {
	r := d.Rollouts[c.Rollout.Version]
	if r == nil || r.Release != c.Rollout || r.Phase != api.Running || r.Wave() != c.Wave || !MayPark(&d.State, r, c.Line) {
		return refused("the rollout of %s cannot go on without %s", c.Rollout.Version, c.Line)
	}
	l, parked := d.layout(r), d.Targets[r.Version].excusing(fleet.Scope(c.Line))
	parked.Lines = maps.Clone(parked.Lines)
	parked.Lines[c.Line] = parkedPlace
	d.say(api.ActionPark, r.Version, "%s has changed to another product before wave %d of %s, and will try it when it next runs the model %s, after the promotion",
		c.Line, c.Wave, r.Version, parked.Model)
	if nodes := l.replacement(&parked, c.Line.Plant()); len(nodes) > 0 {
		parked.Required[c.Wave-1] = slices.Concat(parked.Required[c.Wave-1], nodes)
		d.detail("the wave now requires %s in its place", prose.Some(nodes))
	}
	d.raise()
	d.saveTargets(r.Version, l.targets(&parked, noLine))
	return nil
}

// MayPark reports whether the current wave could go on without one of its required lines, if that makes another product.
// The first wave, and the first that serves, keep a line, since later ones rest on their evidence. So does a line that the file
// requires by its id, that has served the version through a wave, or on which the version is suspected.
func MayPark(s *State, r *Rollout, id fleet.LineID) bool {
	t, wave := s.Targets[r.Version], r.Wave()
	if wave < 2 || !slices.Contains(t.RequiredLines(wave), id) || t.Lines[id].Live < wave || r.WaveIn(id.Plant()) < wave {
		return false
	}
	named := !r.DefaultWaves && slices.ContainsFunc(r.Spec.Waves, func(w WaveSpec) bool { return slices.Contains(w.Require, fleet.Scope(id)) })
	isLastOf := func(i int) bool { return i >= 0 && slices.Equal(t.RequiredLines(i+1), []fleet.LineID{id}) }
	firstServing := slices.IndexFunc(r.Spec.Waves, func(w WaveSpec) bool { return !w.Shadow })
	parks := slices.ContainsFunc(slices.Collect(s.Fleet.Lines(fleet.Scope(id))), fleet.Line.Parks)
	return parks && !named && !isLastOf(0) && !isLastOf(firstServing) && !s.alarmOn(id, r.Version)
}

// replacement returns the nodes of the plant's busiest line in the current wave, if the wave requires none of that plant's.
// Otherwise the plant's other lines would serve with no evidence from there.
func (l layout) replacement(t *Targets, plant fleet.PlantID) []fleet.NodeID {
	wave, p := l.rollout.Wave(), *l.Fleet.Plant(plant)
	if slices.ContainsFunc(t.Required[wave-1], func(n fleet.NodeID) bool { return n.Plant() == plant }) {
		return nil
	}
	for _, line := range slices.SortedStableFunc(slices.Values(p.Lines), l.busier) {
		chosen := func(id fleet.LineID) bool { return id == line.ID && t.Lines[id].In(wave) }
		if nodes := without(l.eligible(t, p, wave, chosen), l.excused.CoversNode); len(nodes) > 0 {
			return nodes
		}
	}
	return nil
}
