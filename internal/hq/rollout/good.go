package rollout

import (
	"cmp"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// oldest is the Since of a version given to a line that had no good one. Whatever else turns out to be meant for the line
// must count as newer: a rollout that is already running, or what its plant got after a backup.
const oldest plan.Epoch = 1

// Pins has the good versions that each line runs or would fall back to. A line of which that is not known is missing.
type Pins map[fleet.LineID][]plan.Version

// makeGood makes a release the newest good version of the chosen lines. A line that has been retooled then loses those of
// its former product, which are no fallback, as soon as it is known not to need them.
func (d *draft) makeGood(r plan.Release, chosen func(fleet.LineID) bool, pins Pins) {
	d.noteFirst(r.Version)
	d.noteGood(r.Version, d.raise())
	d.setGood(func(line fleet.Line) []plan.Release {
		if !chosen(line.ID) || d.WithdrawnIn(line.ID.Plant(), r.Version) {
			return d.Good[line.ID]
		}
		former := d.notFor(line)
		pinned, heard := pins[line.ID]
		earlier := without(d.Good[line.ID], func(old plan.Release) bool { return former(old) && heard && !slices.Contains(pinned, old.Version) })
		return d.newest(line.ID, append([]plan.Release{d.withBefore(r, line.ID)}, earlier...), pins)
	})
	d.noteRetooling(chosen)
	m := d.Models[r.Version]
	m.Proven, m.Stopgap, m.Used = true, false, d.entry.Seq
	d.saveModel(m)
}

// newest returns the releases that a line keeps of those given: each version once, newest first, none withdrawn.
// One that is not among the newest goes only when the line is known not to need it.
func (s *State) newest(line fleet.LineID, releases []plan.Release, pins Pins) []plan.Release {
	var kept []plan.Release
	for _, r := range slices.SortedStableFunc(slices.Values(s.usable(line.Plant(), releases)), func(a, b plan.Release) int { return cmp.Compare(b.Since, a.Since) }) {
		if !slices.ContainsFunc(kept, named(r.Version)) {
			kept = append(kept, r)
		}
	}
	if len(kept) <= plan.NewestGood {
		return kept
	}
	older := kept[plan.NewestGood:]
	if pinned, known := pins[line]; known {
		// A version that the line has passed over takes no real fallback's place.
		preferred := first(plan.Preferred(kept), plan.NewestGood)
		older = without(older, func(r plan.Release) bool {
			return !slices.Contains(pinned, r.Version) && !slices.Contains(preferred, r)
		})
	}
	// A line cannot move on while HQ does not hear it, and Trim follows when it does, so what it runs is among the oldest.
	older = older[max(0, len(older)-(plan.MaxGood-plan.NewestGood)):]
	return slices.Concat(kept[:plan.NewestGood], older)
}

// Trim drops the good versions that lines have left behind since the promotions at which HQ did not hear them. Those would
// crowd out the one that a line runs.
type Trim struct {
	Pins Pins
	// Epoch is the one at which the pins were taken.
	Epoch plan.Epoch
}

func (c Trim) decide(d *draft) error {
	if c.Epoch != d.Epoch {
		return refused("the plans have changed since the lines were heard")
	}
	heard := func(line fleet.LineID) bool { return len(c.Pins[line]) > 0 }
	d.setGood(func(line fleet.Line) []plan.Release {
		if !heard(line.ID) {
			return d.Good[line.ID]
		}
		return without(d.Good[line.ID], among(d.Surplus(line.ID, c.Pins[line.ID])))
	})
	d.say(api.ActionTrim, "", "older versions that no node needs are no longer fallbacks on %s", prose.Some(d.Fleet.Cover(heard)))
	return nil
}

// MayTrim reports whether the line has more good versions than it is sure to keep while unheard. A change of product and
// a rollout back each go by the whole list, so it stays during those.
func (s *State) MayTrim(line fleet.LineID) bool {
	if len(s.Good[line]) <= plan.MaxGood-plan.NewestGood || s.Retooling[line] {
		return false
	}
	r, _ := s.Occupant(line)
	return r == nil || !slices.ContainsFunc(s.Good[line], func(good plan.Release) bool { return s.SameFiles(good.Version, r.Version) })
}

// Surplus returns the line's fallbacks that it can do without, given those that its nodes need.
func (s *State) Surplus(line fleet.LineID, needed []plan.Version) []plan.Release {
	pins := Pins{line: append(slices.Clip(needed), s.waitsOn(line))}
	return without(s.Fallbacks(line), among(s.newest(line, s.Good[line], pins)))
}

// setGood gives each line the good versions that pick returns for it.
func (d *draft) setGood(pick func(fleet.Line) []plan.Release) {
	var groups []GoodLines
	index := map[[plan.MaxGood]plan.Release]int{}
	for line := range d.Fleet.Lines(fleet.Everything) {
		releases := pick(line)
		if slices.Equal(releases, d.Good[line.ID]) {
			continue
		}
		key := goodKey(releases)
		if _, ok := index[key]; !ok {
			index[key], groups = len(groups), append(groups, GoodLines{Releases: releases})
		}
		groups[index[key]].Lines = append(groups[index[key]].Lines, line.ID)
	}
	if len(groups) > 0 {
		d.raise()
		d.put(Patch{Good: groups})
	}
}

func goodKey(releases []plan.Release) (key [plan.MaxGood]plan.Release) {
	copy(key[:], releases)
	return key
}

// newestOf returns the version of the first release, or "".
func newestOf(releases []plan.Release) plan.Version {
	if len(releases) == 0 {
		return ""
	}
	return releases[0].Version
}

func named(v plan.Version) func(plan.Release) bool {
	return func(r plan.Release) bool { return r.Version == v }
}

func in(lines map[fleet.LineID]bool) func(fleet.LineID) bool {
	return func(line fleet.LineID) bool { return lines[line] }
}
