package rollout

import (
	"fmt"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

func (s *State) tuning(v plan.Version) api.Tuning { return s.Models[v].Needs.Tuning }

// tunings returns the versions that differ from v in thresholds at most, by name.
func (s *State) tunings(v plan.Version) (versions []plan.Version) {
	own := s.Models[v]
	if own.Needs.Tuning.Base == (plan.Digest{}) {
		return nil
	}
	for other, m := range s.Models {
		if m.Name == own.Name && m.Needs.Tuning.Base == own.Needs.Tuning.Base {
			versions = append(versions, other)
		}
	}
	slices.Sort(versions)
	return versions
}

// unchanged reports whether the default waves leave the line out, because the version differs from the line's own only in
// other lines' thresholds. As a canary it would pass any change. A version that changes no line's threshold leaves none out.
func (l layout) unchanged(line fleet.LineID) bool { return l.skips(line) && l.changesALine() }

// changes reports whether the version may change verdicts on a line that the rollout could take.
func (l layout) changes(line fleet.LineID) bool { return !l.except.CoversLine(line) && !l.skips(line) }

func (l layout) skips(line fleet.LineID) bool {
	target := l.Target(l.trackOn(line))
	return l.rollout.DefaultWaves && target.Taken() && !l.HeldOn(line, target) &&
		l.tuning(l.rollout.Version).Skips(l.tuning(target.Version), line)
}

// revived returns the rolled-back or held version whose threshold the rollout would bring to the line, or "". A version that
// is made from a tuned one keeps its overrides. Where the line has that threshold under another version, the rollback or hold
// was for other lines.
func (l layout) revived(line fleet.LineID) plan.Version {
	if len(l.sameWeights()) < 2 {
		return ""
	}
	stopped := func(r plan.Release) bool { return !r.Taken() && l.StoppedAlike(line, r.Version) }
	return l.revivedBeside(line, without(l.Releases(l.trackOn(line)), stopped))
}

// revivedBeside is revived for a line that has the given releases.
func (l layout) revivedBeside(line fleet.LineID, releases []plan.Release) plan.Version {
	tunings := l.sameWeights()
	alike := func(v plan.Version) bool { return l.tuning(v).SameOn(l.tuning(l.rollout.Version), line) }
	own := without(releases, func(r plan.Release) bool {
		return !slices.Contains(tunings, r.Version) || l.suspected(line, r)
	})
	if slices.ContainsFunc(own, func(r plan.Release) bool { return alike(r.Version) }) {
		return ""
	}
	sound := func(v plan.Version) bool { return !l.IsWithdrawn(v) && !l.WithdrawnIn(line.Plant(), v) }
	for _, v := range tunings {
		republished := func(other plan.Version) bool { return l.SameFiles(v, other) && sound(other) }
		switch {
		case !alike(v):
		case sound(v):
			// A hold follows its own files into the rollout, but no others.
			if l.alarmOn(line, v) && !l.SameFiles(v, l.rollout.Version) {
				return v
			}
		case slices.ContainsFunc(tunings, republished):
		// HQ's rollback of weights that the line lacks may have been for the very threshold that has changed. A plant's own
		// rollback is about its own lines.
		case len(own) > 0, !l.IsWithdrawn(v), l.predatesRollback(v, line):
			return v
		}
	}
	return ""
}

// predatesRollback reports whether the line has had v, and the rollout's version is too old to be an answer to its rollback.
func (l layout) predatesRollback(v plan.Version, line fleet.LineID) bool {
	return l.publishedAt() < l.Withdrawn[v].Epoch && (slices.ContainsFunc(l.Good.Of(l.trackOn(line)), named(v)) || l.reached(v).CoversLine(line))
}

// skipRevived takes out of running rollouts the lines that a start would leave out, now that HQ knows of a further rollback or hold.
func (d *draft) skipRevived() {
	if !slices.ContainsFunc(d.patches, func(p Patch) bool { return len(p.Locals)+len(p.Holds)+len(p.Withdrawn) > 0 }) {
		return
	}
	for _, active := range d.Active() {
		if len(d.tunings(active.Version)) < 2 {
			continue
		}
		r, old, l := new(*active), d.Targets[active.Version], d.layout(active)
		on := d.Fleet.Cover(func(line fleet.LineID) bool {
			// A plant's rollback of the version itself pauses the rollout instead.
			return old.Lines[line] != Place{} && !d.WithdrawnIn(line.Plant(), r.Version) && l.revived(line) != ""
		})
		if len(on) == 0 {
			continue
		}
		why := fmt.Sprintf("the weights and threshold that %s has on %s are rolled back or held there", r.Version, prose.Some(on))
		r.Skipped = slices.Concat(r.Skipped, on)
		t := d.layout(r).targets(old, noLine)
		if t.Deciding(max(1, r.Wave())) == 0 {
			d.end(*active, api.Cancelled, "cancelled because "+why)
			d.detail("%s, so its rollout is cancelled", why)
			continue
		}
		d.save(r)
		d.saveTargets(r.Version, t)
		d.detail("%s, so its rollout skips those lines", why)
	}
}

// StoppedAlike reports whether the line's plant or an alarm has stopped another version that gives the same verdicts there
// as an offer. The line must not take that, unless it has taken yet another such version, which stands.
func (s *State) StoppedAlike(line fleet.LineID, offer plan.Version) bool {
	alike := func(v plan.Version) bool { return s.JudgesAlike(line, v, offer) }
	rolledBack := func(l plan.Local) bool { return l.Withdraws() && alike(l.Version) }
	held := func(h plan.HoldRecord) bool { return h.Unanswered() && alike(h.Version) && s.alarmOn(line, h.Version) }
	if !slices.ContainsFunc(s.Locals[line.Plant()], rolledBack) && !slices.ContainsFunc(s.Holds, held) {
		return false
	}
	l := s.layout(&Rollout{Release: plan.Release{Version: offer}, Spec: Spec{Version: offer}})
	return l.revivedBeside(line, s.Fallbacks(l.trackOn(line))) != ""
}

// JudgesAlike reports whether two versions have other files, but the same weights, and the same threshold on the line.
func (s *State) JudgesAlike(line fleet.LineID, a, b plan.Version) bool {
	base := s.tuning(a).Base
	return base != plan.Digest{} && base == s.tuning(b).Base && !s.SameFiles(a, b) && s.tuning(a).SameOn(s.tuning(b), line)
}

// StoppedOffers covers the lines that are offered the release, and on which StoppedAlike holds.
func (s *State) StoppedOffers(r plan.Release) []fleet.Scope {
	if len(s.tunings(r.Version)) < 2 {
		return nil
	}
	return s.Fleet.Cover(func(line fleet.LineID) bool {
		offer, due := s.LateOffer(s.NameOf(r.Version).On(line))
		return due && offer.Same(r) && s.StoppedAlike(line, r.Version)
	})
}

// TuningNotes says which lines a change of thresholds leaves out, and why.
func (s *State) TuningNotes(r *Rollout) (notes []string) {
	l := s.layout(r)
	revived := func(line fleet.LineID) string {
		switch v := l.revived(line); {
		case v == "", l.except.CoversLine(line):
			return ""
		case s.IsWithdrawn(v), s.WithdrawnIn(line.Plant(), v):
			return fmt.Sprintf("%s, which was rolled back: after a false alarm, use model publish --from %[1]s", v)
		default:
			return fmt.Sprintf("%s, which is held there: after a false alarm, use rollout lift %[1]s", v)
		}
	}
	for why, on := range groupLines(s.Fleet, revived) {
		notes = append(notes, fmt.Sprintf("the rollout leaves out %s, where %s has the threshold of %s", prose.Some(on), r.Version, why))
	}
	if on := s.Fleet.Cover(l.unchanged); len(on) > 0 {
		notes = append(notes, fmt.Sprintf("the rollout leaves out %s, where %s would change no verdict", prose.Some(on), r.Version))
	}
	return notes
}
