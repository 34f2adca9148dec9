package tracker

import (
	"cmp"
	"fmt"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// referenceDoubtsToClear returns the changes that end a doubt's hold on lines: where their own labels have answered it, and where a
// person has waived the wave in which they serve, or after which they would.
func (t *Tracker) referenceDoubtsToClear(s *rollout.State, r *rollout.Rollout) (requests []rollout.Request) {
	if r.Phase != api.Running || r.Wave() == 0 {
		return nil
	}
	w := t.watch(r)
	var answered, waived, losses []fleet.LineID
	for line, entry := range w.references {
		place, member := s.Targets[r.Version].Lines[line]
		if !member || !r.BlockedByReferences(line, entry.Outcome) {
			continue
		}
		admitted := w.gate.Evidence.Next
		servesNext := slices.Contains(admitted, line.Plant()) || len(admitted) == 0 && place.Live == r.Wave()+1
		switch loss := entry.Outcome == health.ReferencesLoss; {
		case !loss && slices.Contains(w.gate.Cleared, line):
			answered = append(answered, line)
		case r.Waived != r.Wave(), place.Live > r.Wave() && !servesNext:
		case !loss && r.WaivesReferenceDoubt(line):
			waived = append(waived, line)
		case loss && slices.Contains(r.WaivedLosses, line):
			waived, losses = append(waived, line), append(losses, line)
		}
	}
	for _, lines := range [...][]fleet.LineID{answered, waived, losses} {
		slices.Sort(lines)
	}
	if len(answered) > 0 {
		const reason = "labels on the lines' own parts show that it loses no defects"
		requests = append(requests, rollout.Request{By: api.ByGate, Reason: reason, Command: rollout.ClearReferenceDoubts{Rollout: r.Release, Lines: answered}})
	}
	onWaiver := func(c rollout.Command) {
		// Release 4 recorded no waiver's author.
		by, reason := cmp.Or(r.WaivedBy, api.ByGate), fmt.Sprintf("an operator waived the evidence of wave %d", r.Wave())
		requests = append(requests, rollout.Request{By: by, Reason: reason, Command: c})
	}
	if len(waived) > 0 {
		onWaiver(rollout.ClearReferenceDoubts{Rollout: r.Release, Lines: waived, Losses: losses})
	}
	if holds := slices.DeleteFunc(slices.Clone(w.gate.Blocking), func(h plan.Hold) bool { return !s.Waives(r, h) }); len(holds) > 0 {
		onWaiver(rollout.LiftHolds{Version: r.Version, Holds: holds})
	}
	return requests
}

// Waiver returns the command that waives what is known by now against a running rollout's version.
func (t *Tracker) Waiver(s *rollout.State, v plan.Version, seen uint64) rollout.Advance {
	return rollout.Advance{Version: v, Seen: seen, Losses: t.blockedByReferences(s, v, health.ReferencesLoss), ReferenceDoubts: t.blockedByReferences(s, v, health.ReferencesDoubt)}
}

// blockedByReferences returns the lines that wait because of that outcome.
func (t *Tracker) blockedByReferences(s *rollout.State, v plan.Version, outcome health.ReferenceOutcome) (lines []fleet.LineID) {
	t.follow(s)
	r := s.Rollouts[v]
	if r == nil || !r.Phase.Active() {
		return nil
	}
	for line, entry := range t.watch(r).references {
		if _, member := s.Targets[v].Lines[line]; member && entry.Outcome == outcome && r.BlockedByReferences(line, entry.Outcome) {
			lines = append(lines, line)
		}
	}
	slices.Sort(lines)
	return lines
}

// heldSinceWaiver words the holds that came after the wave's waiver, and so keep it waiting, or returns "".
func heldSinceWaiver(s *rollout.State, r *rollout.Rollout, blocking []plan.Hold) string {
	var scopes []fleet.Scope
	for _, h := range blocking {
		if r.Waived == r.Wave() && s.HeldBy(h, s.Epoch) && !s.Waives(r, h) {
			scopes = append(scopes, h.Scope)
		}
	}
	if len(scopes) == 0 {
		return ""
	}
	return fmt.Sprintf("%[1]s was held on %[2]s after the waiver: unless labels lift that, run kestrel rollout lift %[1]s %[3]s, or waive the wave again",
		r.Version, prose.Some(scopes), scopes[0])
}
