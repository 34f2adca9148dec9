package rollout

import (
	"cmp"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
)

// GateInput returns a running rollout as the gate sees it.
func (s *State) GateInput(r *Rollout) gate.Input {
	t := s.Targets[r.Version]
	stays := func(line fleet.LineID) bool { return s.StaysOn(line, r.Version) }
	in := gate.Input{
		Version: r.Version, Criteria: r.Spec.Gate, Waves: s.GateWaves(r, t), Wave: r.Wave(),
		Overruled: r.Overruled, PassedBefore: r.PassedBefore,
	}
	variants := PlanVariants(s, r.Version)
	in.VariantsAwaited = VariantsAwaited(s, r)
	in.Holds, in.Lifted = s.HoldsOn(r.Release)
	for _, h := range in.Holds {
		if s.BeyondLabels(h) {
			in.BeyondLabels = append(in.BeyondLabels, h.Hold)
		}
	}
	required := map[fleet.LineID]bool{}
	for wave := range t.Required {
		for _, line := range t.RequiredLines(wave + 1) {
			required[line] = true
		}
	}
	excused := fleet.NewScopes(r.Excused...)
	in.Queue, in.Admit = s.queue(r)
	for i := range s.Fleet.Plants {
		p := &s.Fleet.Plants[i]
		if !s.runsIn(r.Version, p.ID) && len(s.Locals[p.ID]) == 0 {
			continue
		}
		inQueue, withdrawn := slices.Contains(in.Queue, p.ID), s.WithdrawnIn(p.ID, r.Version)
		for _, line := range p.Lines {
			if place, ok := t.Lines[line.ID]; ok && !place.Parked() && (place.First <= r.Wave() || r.Wave() == len(r.Spec.Waves)) {
				// A plant outside the queue is not the gate's to choose, so a doubt there must hold the wave before its own.
				queued := r.queued(place) && (inQueue || place.Live > r.Wave()+1)
				in.Lines = append(in.Lines, gate.Line{
					ID: line.ID, First: place.First, Shadow: place.Live > r.Wave(), Queued: queued, Split: place.Split,
					Excused: !awaited(line, excused), Withdrawn: withdrawn,
					Optional: !required[line.ID], ServesNext: place.Live == r.Wave()+1 || inQueue, NoLabels: p.NoLabels || stays(line.ID),
					OwesVariants: len(variants.Mixed(line)) > 0 && r.Spec.Gate.MaxRecallDrop != nil,
					Cleared:      slices.Contains(r.Cleared, line.ID), LossAccepted: slices.Contains(r.LossAccepted, line.ID),
				})
			}
		}
		for _, l := range s.Locals[p.ID] {
			if l.Trips(l.Line, r.Since, r.Wave()) {
				in.Trips = append(in.Trips, cmp.Or(fleet.Scope(l.Line), fleet.Scope(p.ID)))
			}
		}
	}
	if slices.ContainsFunc(in.Lines, func(l gate.Line) bool { return stays(l.ID) }) {
		// Such lines can carry a wave only while no other could show a loss in its verdicts.
		in.PassedBefore = !slices.ContainsFunc(in.Lines, func(l gate.Line) bool { return !l.Shadow && !l.NoLabels })
	}
	return in
}
