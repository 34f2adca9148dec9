package rollout

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// oldest is the Since of a version given to a line that had none. Whatever else turns out to be meant for the line
// must count as newer, such as a rollout that is already running.
const oldest plan.Epoch = 1

// Releases returns those of a track that neither HQ nor its plant has withdrawn.
func (s *State) Releases(track fleet.TrackID) plan.Releases {
	return s.usable(track.Line.Plant(), s.Good.Of(track))
}

// Fallbacks returns those of Releases that the track has taken.
func (s *State) Fallbacks(track fleet.TrackID) []plan.Release {
	return without(s.Releases(track), onlyPassed)
}

// former returns a track's versions that are not for its line: those that it has not taken, and those that one for the line
// has followed, even if that is withdrawn by now. Without such a successor, the tags may have a slip.
func (s *State) former(line fleet.Line, model fleet.ModelName) (former []plan.Version) {
	followed, good := false, s.Good[model][line.ID]
	if len(good) == 1 && good[0].Taken() {
		return nil
	}
	for _, r := range good {
		fits := s.isFor(r.Version, line)
		if !fits && (followed || !r.Taken()) && !s.IsWithdrawn(r.Version) {
			former = append(former, r.Version)
		}
		followed = followed || fits
	}
	return former
}

// Target returns the release that a track should run: its newest, unless that has only passed and is not for the line.
func (s *State) Target(track fleet.TrackID) plan.Release {
	releases := s.Releases(track)
	if target := releases.Target(); target.Taken() || s.fits(target.Version, track.Line) {
		return target
	}
	return cmp.Or(releases.Head(), releases.Target())
}

// fits is isFor by the line's id.
func (s *State) fits(v plan.Version, id fleet.LineID) bool {
	for line := range s.Fleet.Lines(fleet.Scope(id)) {
		return s.isFor(v, line)
	}
	return false
}

// LateOffer returns the track's target if that is to replace its head. Without a head there is nothing to compare it with,
// and so a person must choose.
func (s *State) LateOffer(track fleet.TrackID) (plan.Release, bool) {
	target := s.Target(track)
	return target, !target.Taken() && target.Stage() != plan.Parked && s.Releases(track).Head().Version != ""
}

// addRelease gives the chosen lines a new release, passed or taken. A taken one is to serve at once, with no gate.
// So the lines on which its files are held are left out, and returned.
func (d *draft) addRelease(r plan.Release, chosen func(fleet.LineID) bool) (held []fleet.LineID) {
	gets := map[fleet.LineID]bool{}
	for line := range d.Fleet.Lines(fleet.Everything) {
		switch {
		case !chosen(line.ID):
		case r.Taken() && d.heldFiles(line.ID, r.Version):
			held = append(held, line.ID)
		default:
			gets[line.ID] = true
		}
	}
	if len(gets) == 0 {
		return held
	}
	d.noteFirst(r.Version)
	d.noteGood(r.Version, d.raise())
	d.setGood(d.NameOf(r.Version), func(line fleet.Line, old []plan.Release) []plan.Release {
		if !gets[line.ID] || d.WithdrawnIn(line.ID.Plant(), r.Version) {
			return old
		}
		kept := d.withoutWithdrawn(old, func(v plan.Version) bool { return d.IsWithdrawn(v) || d.WithdrawnIn(line.ID.Plant(), v) })
		kept = without(kept, func(old plan.Release) bool { return old.Version == r.Version && !old.Taken() })
		r := r
		if i := slices.IndexFunc(kept, named(r.Version)); i >= 0 && r.Stage() == plan.Chosen { // the line returns to it on its old basis
			r.Basis = cmp.Or(basisOf(kept[i]), plan.HasFiles)
		}
		releases := slices.SortedStableFunc(slices.Values(append([]plan.Release{r}, kept...)), func(a, b plan.Release) int { return cmp.Compare(b.Since, a.Since) })
		if r.Taken() {
			return d.withTaken(line, releases, r)
		}
		return releases
	})
	m := d.Models[r.Version]
	m.Proven, m.Stopgap, m.Used = true, false, d.entry.Seq
	d.saveModel(m)
	return held
}

// withTaken returns the line's releases once it has taken r. An earlier place of the same version then goes, and a release
// for the line's former product counts as only passed.
func (s *State) withTaken(line fleet.Line, releases []plan.Release, r plan.Release) (after []plan.Release) {
	for _, other := range releases {
		earlier := other.Since < r.Since
		if other.Since <= r.Since {
			other.Lifted = 0
		}
		switch {
		case other.Same(r):
			other = other.WithTaken(true)
		case earlier && other.Version == r.Version:
			continue
		case earlier && s.isFor(r.Version, line) && !s.isFor(other.Version, line):
			other = other.WithTaken(false)
		}
		after = append(after, other)
	}
	return after
}

// withoutWithdrawn leaves the withdrawn releases out. One that was compared with such a release takes over its allowance,
// since it is now compared with the one before. Its marks have no cap, since it may share the withdrawn one's fault.
func (s *State) withoutWithdrawn(releases []plan.Release, withdrawn func(plan.Version) bool) (kept []plan.Release) {
	for _, r := range releases {
		if !withdrawn(r.Version) {
			r.AllowedLoss = s.AllowedLoss(r)
			kept = append(kept, r)
			continue
		}
		w, everywhere := s.Withdrawn[r.Version]
		if last := len(kept) - 1; last >= 0 && r.Since > oldest && (!everywhere || w.Epoch > kept[last].Since) {
			r.AllowedLoss = s.AllowedLoss(r)
			next, across := &kept[last], r.Across()
			next.AllowedLoss, next.ReinspectCap = min(1, next.AllowedLoss+across.Allowance), 1
			next.Lag.Skips = next.Lag.Skips || across.Skips
		}
	}
	return kept
}

// Take records that lines serve releases on HQ's lease. It has the Since of each line's release.
type Take struct {
	Model fleet.ModelName
	Lines map[fleet.LineID]plan.Epoch
}

func (c Take) decide(d *draft) error {
	taken := d.take(c.Model, c.Lines)
	var said []string
	for v, on := range groupLines(d.Fleet, func(line fleet.LineID) string { return string(taken[line]) }) {
		said = append(said, fmt.Sprintf("%s took %s", prose.Some(on), v))
	}
	d.say(api.ActionTake, "", "%s", strings.Join(said, "; "))
	if versions := slices.Compact(slices.Sorted(maps.Values(taken))); len(versions) == 1 {
		d.entry.Version = versions[0]
	}
	return nil
}

// take returns the version that each line has taken only now.
func (d *draft) take(model fleet.ModelName, served map[fleet.LineID]plan.Epoch) map[fleet.LineID]plan.Version {
	taken := map[fleet.LineID]plan.Version{}
	d.setGood(model, func(line fleet.Line, old []plan.Release) []plan.Release {
		r, ok := d.MayTake(line, model, served[line.ID])
		if !ok {
			return old
		}
		taken[line.ID] = r.Version
		return d.withTaken(line, old, r)
	})
	return taken
}

// MayTake returns the line's release of that Since, if it awaits a take, and the line could take it.
func (s *State) MayTake(line fleet.Line, model fleet.ModelName, since plan.Epoch) (plan.Release, bool) {
	for _, r := range s.Good[model][line.ID] {
		if r.Since == since && r.AwaitsTake() && s.isFor(r.Version, line) && !s.IsWithdrawn(r.Version) {
			return r, true
		}
	}
	return plan.Release{}, false
}

// noteLifted records which taken releases the holds had kept from their lines. Nodes that have missed a hold, or have lost
// their disks, could not tell otherwise that their line has yet to return.
func (d *draft) noteLifted(model fleet.ModelName, lifted []plan.HoldRecord) {
	d.setGood(model, func(line fleet.Line, old []plan.Release) []plan.Release {
		releases := slices.Clone(old)
		for i, r := range releases {
			switch {
			case !r.Taken() || d.IsWithdrawn(r.Version) || d.WithdrawnIn(line.ID.Plant(), r.Version):
			case slices.ContainsFunc(lifted, func(h plan.HoldRecord) bool { return h.Covers(line.ID, r, d) }):
				releases[i].Lifted = d.raise()
			case r.Lifted == 0 && !d.HeldOn(line.ID, r):
				return releases // the line is on this one
			}
		}
		return releases
	})
}

// setGood gives each of a name's tracks the releases that pick makes of its present ones.
func (d *draft) setGood(model fleet.ModelName, pick func(fleet.Line, []plan.Release) []plan.Release) {
	var groups []GoodLines
	begun := map[fleet.LineID]bool{}
	for line := range d.Fleet.Lines(fleet.Everything) {
		old := d.Good[model][line.ID]
		releases := pick(line, old)
		if slices.Equal(releases, old) {
			continue
		}
		if len(old) == 0 && model == "" {
			begun[line.ID] = true
		}
		i := slices.IndexFunc(groups, func(g GoodLines) bool { return slices.Equal(g.Releases, releases) })
		if i < 0 {
			i, groups = len(groups), append(groups, GoodLines{Model: model, Releases: releases})
		}
		groups[i].Lines = append(groups[i].Lines, line.ID)
	}
	if len(groups) > 0 {
		d.raise()
		d.put(Patch{Good: groups, Recorded: begun})
	}
}

func onlyPassed(r plan.Release) bool { return !r.Taken() }

func named(v plan.Version) func(plan.Release) bool {
	return func(r plan.Release) bool { return r.Version == v }
}

func in(lines map[fleet.LineID]bool) func(fleet.LineID) bool {
	return func(line fleet.LineID) bool { return lines[line] }
}
