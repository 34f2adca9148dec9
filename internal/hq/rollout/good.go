package rollout

import (
	"cmp"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// oldest is the Since of a version given to a line that had no good one. Whatever else turns out to be meant for the line
// must count as newer: a rollout that is already running, or what its plant got after a backup.
const oldest plan.Epoch = 1

// release returns a version that becomes good without a rollout. What was accepted without a comparison stays so.
func (s *State) release(v plan.Version, since plan.Epoch) plan.Release {
	r := s.Rollouts[v]
	return plan.Release{Version: v, Since: since, Unwatched: r != nil && r.Phase == api.Done && r.Unwatched}
}

// makeGood makes a release the newest good version of the chosen lines.
func (d *draft) makeGood(r plan.Release, chosen func(fleet.LineID) bool) {
	d.noteFirst(r.Version)
	d.setGood(func(line fleet.LineID) []plan.Release {
		if !chosen(line) {
			return nil
		}
		return d.newest(line, append([]plan.Release{r}, d.Good[line]...))
	})
	m := d.Models[r.Version]
	m.Proven, m.Stopgap, m.Used = true, false, d.entry.Seq
	d.saveModel(m)
}

// newest returns the releases that a line keeps of those given: each version once, newest first, none withdrawn.
func (s *State) newest(line fleet.LineID, releases []plan.Release) []plan.Release {
	var kept []plan.Release
	for _, r := range slices.SortedStableFunc(slices.Values(s.usable(line.Plant(), releases)), func(a, b plan.Release) int { return cmp.Compare(b.Since, a.Since) }) {
		if !slices.ContainsFunc(kept, named(r.Version)) {
			kept = append(kept, r)
		}
	}
	return first(kept, plan.NewestGood)
}

// setGood gives each line the good versions that pick returns for it, if any.
func (d *draft) setGood(pick func(fleet.LineID) []plan.Release) {
	var groups []GoodLines
	index := map[[plan.MaxGood]plan.Release]int{}
	for line := range d.Fleet.Lines(fleet.Everything) {
		releases := pick(line.ID)
		if len(releases) == 0 || slices.Equal(releases, d.Good[line.ID]) {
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

func named(v plan.Version) func(plan.Release) bool {
	return func(r plan.Release) bool { return r.Version == v }
}

func in(lines map[fleet.LineID]bool) func(fleet.LineID) bool {
	return func(line fleet.LineID) bool { return lines[line] }
}
