package tracker

import (
	"fmt"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

// doubtsToClear returns the changes that end a doubt's hold on lines: where their own labels have answered it, and where a
// person has waived the wave in which they serve, or after which they would.
func (t *Tracker) doubtsToClear(s *rollout.State, r *rollout.Rollout) (requests []rollout.Request) {
	if r.Phase != api.Running || r.Wave() == 0 {
		return nil
	}
	w := t.watch(r)
	var answered, waived []fleet.LineID
	for line, entry := range w.references {
		place, member := s.Targets[r.Version].Lines[line]
		if !member || !entry.Outcome.Objects() || slices.Contains(r.Cleared, line) {
			continue
		}
		admitted := w.gate.Evidence.Next
		servesNext := slices.Contains(admitted, line.Plant()) || len(admitted) == 0 && place.Live == r.Wave()+1
		switch {
		case slices.Contains(w.gate.Cleared, line):
			answered = append(answered, line)
		case r.Waived == r.Wave() && (place.Live <= r.Wave() || servesNext):
			waived = append(waived, line)
		}
	}
	add := func(lines []fleet.LineID, reason string) {
		if slices.Sort(lines); len(lines) > 0 {
			requests = append(requests, rollout.Request{By: api.ByGate, Reason: reason, Command: rollout.ClearDoubts{Rollout: r.Release, Lines: lines}})
		}
	}
	add(answered, "labels on the lines' own parts show that it loses no defects")
	waiver := fmt.Sprintf("an operator waived the evidence of wave %d", r.Wave())
	add(waived, waiver)
	// A waiver answers the holds that its giver could see.
	holds := slices.DeleteFunc(slices.Clone(w.gate.Blocking), func(h plan.Hold) bool { return r.Waived != r.Wave() || !s.HeldBy(h, r.WaivedAt) })
	if len(holds) > 0 {
		requests = append(requests, rollout.Request{By: api.ByGate, Reason: waiver, Command: rollout.LiftHolds{Version: r.Version, Holds: holds}})
	}
	return requests
}
