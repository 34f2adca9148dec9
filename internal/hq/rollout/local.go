package rollout

import (
	"cmp"
	"fmt"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Unheard returns those of a plant's local decisions that are well formed and not yet in the history, rollbacks first.
func (s *State) Unheard(plant fleet.PlantID, locals plan.Locals) plan.Locals {
	unheard := slices.DeleteFunc(s.Locals[plant].Missing(s.inOwnNames(plant, locals)), func(l plan.Local) bool {
		return describe(plant, l) == "" || s.hasHeard(plant, l) || l.Kind == plan.Remembered && s.IsWithdrawn(l.Version)
	})
	slices.SortStableFunc(unheard, func(a, b plan.Local) int {
		return cmp.Or(trueFirst(a.Withdraws(), b.Withdraws()), trueFirst(a.Kind == plan.Held, b.Kind == plan.Held))
	})
	return unheard
}

// keptLocals is how many of a plant's decisions HQ keeps besides those that stand. It is more than a plant repeats.
const keptLocals = 64

// stands reports whether a plant's decision still keeps a version out of service there.
func (s *State) stands(l plan.Local) bool {
	r := s.Rollouts[l.Version]
	tripped := l.Kind == plan.DisagreementAlarm && r != nil && r.Phase.Active() && r.Since == l.Rollout && r.Wave() == l.Wave
	return !s.IsWithdrawn(l.Version) && (l.Withdraws() || tripped)
}

// standing returns the plant's decisions that its plan repeats, so that a plant which has lost every disk gets them
// back with its first plan.
func (s *State) standing(plant fleet.PlantID) plan.Locals {
	var standing plan.Locals
	for _, l := range s.Locals[plant] {
		if s.stands(l) {
			standing = append(standing, l)
		}
	}
	return standing
}

// describe words a local decision for the history. It returns "" for one that is malformed or of an unknown kind.
func describe(plant fleet.PlantID, l plan.Local) string {
	where := cmp.Or(string(l.Line), string(plant))
	if _, err := fleet.ParseScope(where); err != nil || !fleet.Scope(plant).Covers(where) {
		return ""
	}
	if fleet.CheckName(string(l.Version)) != nil && (l.Version != "" || l.Withdraws()) {
		return ""
	}
	switch l.Kind {
	case plan.OperatorRollback:
		return fmt.Sprintf("the operator of %s rolled back %s there", plant, l.Version)
	case plan.RepeatedRollback:
		return fmt.Sprintf("the operator of %s rolled back %s there, which the plant knew to be withdrawn already", plant, l.Version)
	case plan.CountsRollback:
		return fmt.Sprintf("the counts of %s proved that %s %s", where, l.Version, l.Finding())
	case plan.Remembered:
		return fmt.Sprintf("%s remembers a rollback of %s that HQ had lost", plant, l.Version)
	case plan.DisagreementAlarm:
		return fmt.Sprintf("the disagreement alarm went off on %s in wave %d, so %s gives no verdicts there for now: it %s",
			where, l.Wave, l.Version, cmp.Or(l.Ground, plan.GroundPassesRejects).Words(""))
	case plan.Held:
		if l.Ground.Words("") == "" || l.Version == "" || l.Round < 0 || len(l.Class) > fleet.MaxClassName {
			return ""
		}
		return DescribeHold(l.Hold(plant), l.Ground)
	case plan.AllowStop:
		return fmt.Sprintf("the operator of %s allowed %s to stop in order to leave %s", plant, where, l.Version)
	case plan.StartNode:
		return fmt.Sprintf("the operator of %s started a node on %s without word from the plant's other machines", plant, where)
	case plan.WentBack:
		return fmt.Sprintf("a node on %s started from an old disk, and stamped a lower epoch than it had before", where)
	}
	return ""
}

func (c Heard) decide(d *draft) error {
	l, words := c.Local, describe(c.Plant, c.Local)
	if words == "" {
		return BadInput("%s sent a malformed local decision", c.Plant)
	}
	if l.Kind == plan.Held {
		d.sayHeld(l.Hold(c.Plant), l.Ground)
		return nil
	}
	d.say(api.ActionLocal, l.Version, "%s", words)
	if l.Kind == plan.WentBack {
		d.entry.Action = api.ActionWentBack
	}
	if d.hasHeard(c.Plant, l) {
		return nil
	}
	// An order that release 3 has stored may withdraw on images, which prove nothing of other plants' parts.
	staysLocal := l.Kind == plan.OperatorRollback || l.Kind == plan.CountsRollback && l.Ground == plan.GroundReferences
	heard := plan.Locals{l}
	switch {
	case !l.Withdraws() || d.IsWithdrawn(l.Version) && !d.endsLaterGeneration(c):
	case !staysLocal && !d.IsWithdrawn(l.Version):
		d.entry.Reason = words
		if c.Evidence != nil {
			d.keepEvidence(*c.Evidence)
		}
		if l.Kind == plan.CountsRollback {
			// A plant runs the gate's tests too, and chance decides whether it or HQ is first.
			words = d.why("rolled back by its gate within %s", c.Plant)
		}
		d.withdraw(l.Version, words)
		d.say(api.ActionRollback, l.Version, "rolled back %s everywhere", l.Version)
	default:
		d.entry.RolledBackIn = c.Plant
		// Whoever has published the files again did not know of this rollback, and so has not overruled it.
		if c.Local.Version = d.lastGeneration(l.Version); c.Local != l {
			heard = append(heard, c.Local)
			d.detail("%s has the same files, so it is rolled back there too", c.Local.Version)
		}
		d.pauseFor(c, words)
	}
	if slices.ContainsFunc(heard, d.stands) || HitsRepublished(&d.State, l) {
		d.raise()
	}
	kept := slices.Clone(d.Locals[c.Plant])
	if i := slices.IndexFunc(kept, func(old plan.Local) bool { return !d.stands(old) }); len(kept)-len(d.standing(c.Plant)) >= keptLocals {
		kept = slices.Delete(kept, i, i+1)
	}
	d.put(Patch{Locals: map[fleet.PlantID]plan.Locals{c.Plant: append(kept, heard...)}})
	if l.Withdraws() {
		tidyFallbacks(d, d.NameOf(l.Version))
	}
	return nil
}

// endsLaterGeneration reports whether a plant's rollback of a version that HQ has withdrawn too ends the files there under
// the name that a person has given them since, who did not know of it.
func (d *draft) endsLaterGeneration(c Heard) bool {
	last := d.lastGeneration(c.Local.Version)
	// A history that HQ has lost may have heard this rollback before it gave that name.
	lost := d.Models[last].Deleted && d.Models[last].Used == 0
	return c.Local.OwnRollback() && !lost && !d.IsWithdrawn(last) && !d.WithdrawnIn(c.Plant, c.Local.Version)
}

// pauseFor holds the rollouts of the files that a plant has rolled back.
func (d *draft) pauseFor(c Heard, words string) {
	for _, r := range d.Active() {
		if !d.ends(c.Local, r.Version) {
			continue
		}
		d.pause(*r, "held because "+words)
		if r.Phase == api.Paused {
			d.retell(d.Rollouts[r.Version])
		}
		if r.Version != c.Local.Version && r.Version != d.entry.Version {
			d.detail("%s has the same files, so it is rolled back there too", r.Version)
		}
		d.detail("its rollout is paused: roll it back everywhere, or excuse %s and resume", c.Plant)
	}
}

// hasHeard reports whether the history has the plant's decision. A rollback there may have another name for the files.
func (s *State) hasHeard(plant fleet.PlantID, l plan.Local) bool {
	if l.Kind == plan.Held {
		return s.knowsHold(s.holdRecord(l.Hold(plant), l.Ground))
	}
	return slices.ContainsFunc(s.Locals[plant], func(heard plan.Local) bool {
		if s.ends(heard, l.Version) {
			heard.Version = l.Version
		}
		return heard == l
	})
}

// SetAside reports whether a line is back in shadow: under a hold, or by a disagreement alarm that release 3 has stored.
func (s *State) SetAside(r *Rollout, line fleet.LineID) bool {
	return s.HeldOn(line, r.Release) ||
		slices.ContainsFunc(s.Locals[line.Plant()], func(l plan.Local) bool { return l.Trips(line, r.Since, r.Wave()) })
}
