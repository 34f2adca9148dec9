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
func (l layout) unchanged(line fleet.LineID) bool { return l.spares(line) && l.changesALine() }

// changes reports whether the version may change verdicts on a line that the rollout could take.
func (l layout) changes(line fleet.LineID) bool { return !l.except.CoversLine(line) && !l.spares(line) }

func (l layout) spares(line fleet.LineID) bool {
	target := l.Target(l.trackOn(line))
	return l.rollout.DefaultWaves && target.Taken() && !l.HeldOn(line, target) &&
		l.tuning(l.rollout.Version).Spares(l.tuning(target.Version), line)
}

// revived returns the rolled-back or held version whose threshold the rollout would bring to the line, or "". A version that
// is made from a tuned one keeps its overrides. Where the line has that threshold under another version, the rollback or hold
// was for other lines.
func (l layout) revived(line fleet.LineID) plan.Version {
	tunings := l.sameWeights()
	if len(tunings) < 2 {
		return ""
	}
	alike := func(v plan.Version) bool { return l.tuning(v).SameOn(l.tuning(l.rollout.Version), line) }
	own := without(l.Releases(l.trackOn(line)), func(r plan.Release) bool {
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
		case len(own) > 0, !l.IsWithdrawn(v):
			return v
		}
	}
	return ""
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
