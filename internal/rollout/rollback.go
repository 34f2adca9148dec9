package rollout

import (
	"fmt"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/prose"
)

func (c Rollback) decide(d *draft) error {
	if _, err := plan.ParseVersion(string(c.Version)); err != nil {
		return BadInput("%w", err)
	}
	// After a restore, a plant that HQ has not caught up with may be running a version that HQ has forgotten.
	if _, known := d.Models[c.Version]; !known && !d.IsWithdrawn(c.Version) && !d.recovering() {
		return unpublished(c.Version)
	}
	if c.To != "" && c.To == c.Version {
		return BadInput("--to names the version that is being rolled back")
	}
	var leaving map[fleet.LineID]bool
	if c.To != "" {
		if err := d.available(c.To); err != nil {
			return BadInput("nothing was rolled back, because of --to: %w", err)
		}
		leaving = d.running(c.Version)
	}
	d.say(ActionRollback, c.Version, "%s is already rolled back", c.Version)
	if !d.IsWithdrawn(c.Version) {
		d.withdraw(c.Version, d.why("rolled back by %s", d.entry.By))
		d.say(ActionRollback, c.Version, "rolled back %s", c.Version)
	}
	if c.To != "" {
		d.redirect(leaving, c.To)
	}
	if held := d.Fleet.Cover(d.Held); len(held) > 0 {
		d.detail("no good version is left on %s: name one with rollback --to", prose.Some(held))
	}
	return nil
}

// Held reports whether a line has had good versions, and all of them are withdrawn.
func (s *State) Held(line fleet.LineID) bool {
	return len(s.Good[line]) > 0 && len(s.Fallbacks(line)) == 0
}

// withdraw rolls a version back, and ends the rollouts that bring it or would fall back to it.
func (d *draft) withdraw(v plan.Version, why string) {
	d.noteFirst(v)
	w := Withdrawal{Epoch: d.raise(), Time: d.entry.Time, By: d.entry.By, Reason: d.entry.Reason, Exposed: d.exposed(v)}
	for _, r := range d.Active() {
		if r.Version != v && d.fallsBackTo(r, v) {
			d.end(*r, Cancelled, fmt.Sprintf("cancelled because its fallback %s was rolled back", v))
			d.detail("cancelled the rollout of %s, which would have fallen back to %s", r.Version, v)
		}
	}
	if r := d.Rollouts[v]; r != nil {
		d.end(*r, RolledBack, why)
	}
	d.put(Patch{Withdrawn: map[plan.Version]Withdrawal{v: w}})
}

// newestGood reports whether v is the line's newest good version, or was until it was withdrawn.
func (s *State) newestGood(line fleet.LineID, v plan.Version) bool {
	i := slices.IndexFunc(s.Good[line], named(v))
	return i >= 0 && len(s.usable(line.Plant(), s.Good[line][:i])) == 0
}

func (s *State) fallsBackTo(r *Rollout, v plan.Version) bool {
	for line := range s.Targets[r.Version].Lines {
		if s.newestGood(line, v) {
			return true
		}
	}
	return false
}

// reached returns a test for the lines that the version's latest rollout has given it to.
func (s *State) reached(v plan.Version) func(fleet.LineID) bool {
	on, except := fleet.Scopes{}, fleet.Scopes{}
	if r := s.Rollouts[v]; r != nil {
		except = fleet.NewScopes(r.Spec.Except...)
		for _, w := range r.Spec.Waves[:r.Wave()] {
			for _, scope := range w.On {
				on[scope] = true
			}
		}
	}
	return func(line fleet.LineID) bool { return on.CoversLine(line) && !except.CoversLine(line) }
}

// exposed covers the lines on which the version may be running, so that nobody waits for a plant that never had it.
func (s *State) exposed(v plan.Version) []fleet.Scope {
	if r := s.Rollouts[v]; s.recovering() || r != nil && r.Again {
		return []fleet.Scope{fleet.Everything}
	}
	reached := s.reached(v)
	return s.Fleet.Cover(func(line fleet.LineID) bool { return reached(line) || slices.ContainsFunc(s.Good[line], named(v)) })
}

// running returns the lines whose plan puts them on the version, or did until it was withdrawn.
func (s *State) running(v plan.Version) map[fleet.LineID]bool {
	lines, reached := map[fleet.LineID]bool{}, s.reached(v)
	for line := range s.Good {
		r, place := s.Occupant(line)
		lines[line] = s.newestGood(line, v) || r != nil && r.Version == v && place.First <= r.Wave() || reached(line) && s.Held(line)
	}
	return lines
}

// redirect makes a version the newest good one of the lines. A version that no gate has passed goes only where
// there is nothing else: otherwise a rollback would be a way around the gates.
func (d *draft) redirect(lines map[fleet.LineID]bool, to plan.Version) {
	held, moved, spared := map[fleet.LineID]bool{}, map[fleet.LineID]bool{}, map[fleet.LineID]bool{}
	for line, leaving := range lines {
		good := d.Fallbacks(line)
		switch later, _ := d.Occupant(line); {
		case !leaving:
		case len(good) == 0:
			held[line] = true
		case good[0].Version == to || later != nil: // a rollout that started since has overtaken the rollback
		case d.Models[to].Proven:
			moved[line] = true
		default:
			spared[line] = true
		}
	}
	if len(held) > 0 {
		d.makeGood(d.release(to, oldest), in(held))
	}
	if len(moved) > 0 {
		d.makeGood(d.release(to, d.raise()), in(moved))
	}
	if changed := d.Fleet.Cover(func(line fleet.LineID) bool { return held[line] || moved[line] }); len(changed) > 0 {
		d.entry.Summary += fmt.Sprintf("; %s is now the good version of %s", to, prose.Some(changed))
	}
	if len(spared) > 0 {
		d.entry.Summary += fmt.Sprintf("; %s has passed no gate, so the last good version stays on %s", to, prose.Some(d.Fleet.Cover(in(spared))))
	}
}
