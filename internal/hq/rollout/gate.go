package rollout

import (
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// GateInput returns a running rollout as the gate sees it.
func (s *State) GateInput(r *Rollout) gate.Input {
	t := s.Targets[r.Version]
	in := gate.Input{
		Version: r.Version, Criteria: r.Spec.Gate, Waves: t.GateWaves(&s.Fleet.Fleet, r.Spec), Wave: r.Wave(),
		Trips: map[fleet.PlantID][]health.Doubt{}, Overruled: r.Overruled,
	}
	in.Queue, in.Admit = s.queue(r)
	for _, p := range s.Fleet.Plants {
		inQueue := slices.Contains(in.Queue, p.ID)
		for _, line := range p.Lines {
			if place, ok := t.Lines[line.ID]; ok && (place.First <= r.Wave() || r.Wave() == len(r.Spec.Waves)) {
				// A plant outside the queue is not the gate's to choose, so a doubt there must hold the wave before its own.
				queued := r.queued(place) && (inQueue || place.Live > r.Wave()+1)
				in.Lines = append(in.Lines, gate.Line{
					ID: line.ID, First: place.First, Shadow: place.Live > r.Wave(), Queued: queued, Split: place.Split,
					NoLabels: p.NoLabels, Cleared: slices.Contains(r.Cleared, line.ID),
				})
			}
		}
		for _, l := range s.Locals[p.ID] {
			if l.Kind == plan.Tripwire && l.Rollout == r.Since {
				in.Trips[p.ID] = append(in.Trips[p.ID], health.Doubt{Line: l.Line, Ground: l.Ground, Wave: l.Wave})
			}
		}
	}
	return in
}
