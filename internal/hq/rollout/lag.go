package rollout

import (
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// A line that a rollout left out gets no release from it, so its own list cannot show what it has missed. The lists of the
// lines that it shares a later version with can.

// replaced returns the distinct lists of releases that the rollout's version follows: on its lines, and on those that have it.
func (l layout) replaced(t *Targets) (lists []plan.Releases) {
	for line := range l.Fleet.Lines(fleet.Everything) {
		releases := plan.Releases(l.withoutWithdrawn(l.Good[l.model][line.ID], l.IsWithdrawn))
		has := slices.IndexFunc(releases, l.hasFiles)
		if _, member := t.Lines[line.ID]; !member && has < 0 {
			continue
		}
		releases = releases[has+1:]
		if !slices.ContainsFunc(lists, func(known plan.Releases) bool { return slices.Equal(known, releases) }) {
			lists = append(lists, releases)
		}
	}
	return lists
}

// lag returns what a line has missed of those lists, as far as that could explain a loss there: the releases that were
// accepted as weaker, and those that a person has kept from the line.
func (l layout) lag(line fleet.Line, replaced []plan.Releases) (most plan.Lag) {
	own := l.Target(l.trackOn(line.ID))
	for _, releases := range replaced {
		var lag plan.Lag
		for _, r := range releases {
			if r.Since <= own.Since || l.firstGood(r.Version) <= l.firstGood(own.Version) {
				break
			}
			same := l.SameFiles(r.Version, own.Version) || l.tuning(r.Version).Skips(l.tuning(own.Version), line.ID)
			if !same && l.isFor(r.Version, line) && (r.MayBeWeaker() || l.keptFrom(line.ID, r.Version)) {
				lag = lag.Plus(plan.Lag{Allowance: r.AllowedLoss, Skips: true})
			}
		}
		if most.Less(lag) {
			most = lag
		}
	}
	return most
}

// keptFrom reports whether the version's rollout skipped or excepted the line.
func (s *State) keptFrom(line fleet.LineID, v plan.Version) bool {
	r := s.Rollouts[v]
	return r != nil && slices.ContainsFunc(slices.Concat(r.Skipped, r.Spec.Except), func(scope fleet.Scope) bool { return scope.Covers(string(line)) })
}

// noteLags gives each line that has just joined its lag.
func (l layout) noteLags(t *Targets, joined []fleet.Line) {
	if len(joined) == 0 {
		return
	}
	replaced := l.replaced(t)
	for _, line := range joined {
		place := t.Lines[line.ID]
		place.Lag = l.lag(line, replaced)
		t.Lines[line.ID] = place
	}
}
