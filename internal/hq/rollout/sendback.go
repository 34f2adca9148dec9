package rollout

import (
	"math"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// Consequence returns what an outcome of its gate does to the rollout. One that sends a line back, or brings some line's
// only version, is only ever cancelled. So is one that holds a good version to limits of a publisher, who may not roll back.
func (r *Rollout) Consequence(o gate.Outcome) gate.Outcome {
	if o == gate.RollBack && r.SentBack {
		return gate.Cancel
	}
	return o
}

// goesBack reports whether the version's files would take the line back from a newer version.
func (l layout) goesBack(line fleet.LineID) bool {
	good := l.Fallbacks(line)
	if len(good) == 0 {
		return false
	}
	return slices.ContainsFunc(l.names, func(v plan.Version) bool {
		listed := slices.ContainsFunc(good, named(v))
		if listed && l.wentForward(good[0]) {
			return true
		}
		passed := l.Models[v].Proven && !l.Models[v].Stopgap && !l.IsWithdrawn(v)
		return (listed || passed) && l.filesAge(v) < l.filesAge(good[0].Version)
	})
}

// wentForward reports whether the release is known to have come after the rest of its line's list. Any other may have
// been a way back itself.
func (s *State) wentForward(r plan.Release) bool {
	brought := s.Rollouts[r.Version]
	return r.Compared() || !r.SentBack && brought != nil && sameRun(brought.Release, r)
}

// filesAge returns the epoch at which the version's files first became good, under any name that stands.
func (l layout) filesAge(v plan.Version) plan.Epoch {
	if _, known := l.ages[v]; !known {
		l.ages[v] = math.MaxInt64
		for _, name := range without(l.State.names(v), l.IsWithdrawn) {
			if l.Models[name].Proven {
				l.ages[v] = min(l.ages[v], l.firstGood(name))
			}
		}
	}
	return l.ages[v]
}

// goingBack covers the lines that the rollout sends back.
func (t *Targets) goingBack(f *fleet.File) []fleet.Scope {
	return f.Cover(func(line fleet.LineID) bool { return t.Lines[line].Back })
}

// proven reports whether the files have been good on some line, under any name.
func (s *State) proven(v plan.Version) bool {
	return slices.ContainsFunc(s.names(v), func(name plan.Version) bool { return s.Models[name].Proven })
}

// reliedOn reports whether some line has no good version but these files.
func (s *State) reliedOn(v plan.Version) bool {
	if !s.proven(v) {
		return false
	}
	names := s.names(v)
	other := func(r plan.Release) bool { return !slices.Contains(names, r.Version) }
	for line := range s.Good {
		if good := s.Fallbacks(line); len(good) > 0 && !slices.ContainsFunc(good, other) {
			return true
		}
	}
	return false
}

// spareReliedOn follows each change to a plan, since any may leave a line with a running rollout's version alone.
func (d *draft) spareReliedOn() {
	for _, r := range d.Active() {
		if !r.SentBack && d.reliedOn(r.Version) {
			spared := *r
			spared.SentBack = true
			d.save(&spared)
		}
	}
}

// checkSendingBack keeps a job that runs again from sending lines back.
func (d *draft) checkSendingBack(v plan.Version, t *Targets) error {
	back := t.goingBack(d.Fleet)
	if len(back) == 0 {
		return nil
	}
	hadRollout := func(name plan.Version) bool { return d.Rollouts[name] != nil || d.mayHaveForgotten(name) }
	if d.entry.Reason == "" && slices.ContainsFunc(d.names(v), hadRollout) {
		return refused("a newer version has replaced %s on %s: to send lines back to %[1]s, start it with a --reason, or else list them under except",
			v, prose.Some(back))
	}
	d.detail("this sends %s back from a newer version", prose.List(back, mostNamed))
	return nil
}
