package rollout

import (
	"maps"
	"slices"

	"kestrel/internal/fleet"
)

// queued reports whether a line in that place waits in shadow until the gate admits its plant.
func (r *Rollout) queued(p Place) bool {
	return r.Spec.queues() && p.Live > max(r.Wave(), canariesServe) && p.Live <= len(r.Spec.Waves)
}

// queue returns the plants that can pass in shadow and have yet to serve, in the order of the waves, and how many of them
// the next wave takes. A plant that is excused, sends no labels or has no line in shadow is judged only in its own wave.
func (s *State) queue(r *Rollout) (plants []fleet.PlantID, admit int) {
	if !r.Spec.queues() || r.Wave() < canariesServe || r.Wave() == len(r.Spec.Waves) {
		return nil, 0
	}
	t, next := s.Targets[r.Version], r.Wave()+1
	for wave := next; wave <= len(r.Spec.Waves); wave++ {
		for _, line := range t.RequiredLines(wave) {
			place, plant := t.Lines[line], line.Plant()
			if r.queued(place) && place.First <= r.Wave() && !slices.Contains(plants, plant) && !s.Fleet.Plant(plant).NoLabels && !s.StaysOn(line, r.Version) {
				plants = append(plants, plant)
			}
		}
	}
	if next == len(r.Spec.Waves) {
		return plants, len(plants)
	}
	return plants, min(len(plants), len(r.Spec.Waves[next-1].On))
}

// admit moves the plants into the rollout's next wave. Each changes places with one that was there.
func (d *draft) admit(r *Rollout, plants []fleet.PlantID) {
	last := len(r.Spec.Waves) - 1
	if len(plants) == 0 || r.Wave() == last {
		return
	}
	waves, next := slices.Clone(r.Spec.Waves), r.Wave()
	moved := fleet.NewScopes()
	for _, plant := range plants {
		comes := fleet.Scope(plant)
		i := slices.IndexFunc(waves[next].On, func(p fleet.Scope) bool { return !slices.Contains(plants, fleet.PlantID(p)) })
		if i < 0 || slices.Contains(waves[next].On, comes) {
			continue
		}
		goes, later := waves[next].On[i], next+1
		for later < last && !slices.Contains(waves[later].On, comes) {
			later++
		}
		waves[next], waves[later] = waves[next].replace(goes, comes, waves[later]), waves[later].replace(comes, goes, waves[next])
		maps.Copy(moved, fleet.NewScopes(comes, goes))
	}
	if len(moved) == 0 {
		return
	}
	r.Spec.Waves = waves
	// A line that waits in the queue was running when the waves were planned.
	running := *r
	running.Spec.allRun = true
	l, t := d.layout(&running), *d.Targets[r.Version]
	t.Lines = maps.Clone(t.Lines)
	for line := range d.Fleet.Lines(fleet.Everything) {
		if place := t.Lines[line.ID]; moved.CoversLine(line.ID) && r.queued(place) {
			now, _ := l.place(line)
			if place.First == place.Live {
				place.First = now.Live
			}
			place.Live = now.Live
			t.Lines[line.ID] = place
		}
	}
	d.saveTargets(r.Version, l.targets(&t, noLine))
}

// replace returns the wave with another plant, and with the lines that the other wave required of that one.
func (w WaveSpec) replace(goes, comes fleet.Scope, other WaveSpec) WaveSpec {
	w.On = slices.Clone(w.On)
	if i := slices.Index(w.On, goes); i >= 0 {
		w.On[i] = comes
	}
	w.Require = slices.Concat(
		without(w.Require, func(line fleet.Scope) bool { return goes.Covers(string(line)) }),
		without(other.Require, func(line fleet.Scope) bool { return !comes.Covers(string(line)) }),
	)
	return w
}
