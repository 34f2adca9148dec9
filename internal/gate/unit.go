package gate

import (
	"cmp"
	"maps"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
)

// unit is the counts of one line or plant, or of the whole rollout.
type unit struct {
	scope fleet.Scope
	// all holds the groups of every wave, and now those of the current one, whose sum is total.
	all, now []*group
	total    health.Counts
}

// where names the unit at the head of a sentence.
func (u *unit) where() string {
	if u.scope == fleet.Everything {
		return "on all lines together"
	}
	return "in " + string(u.scope)
}

type groupKey struct {
	scope  fleet.Scope
	wave   int
	window int64
	level  uint8
}

// sortTallies gives each tally to one unit: to its line if that stands alone in the tally's wave, else to its plant.
// The units and their groups come in a fixed order, so that sums do not depend on the order of the tallies.
func sortTallies(tallies []health.Tally, wave int, standsAlone func(health.Key) bool) []*unit {
	groups := map[groupKey]*group{}
	for i := range tallies {
		t := &tallies[i]
		if t.Wave < 1 || t.Wave > wave {
			continue
		}
		key := groupKey{fleet.Scope(t.Line.Plant()), t.Wave, t.Window, t.Level}
		if standsAlone(t.Key) {
			key.scope = fleet.Scope(t.Line)
		}
		g := groups[key]
		if g == nil {
			g = &group{run: tallyRun}
			groups[key] = g
		}
		g.Add(&t.Counts)
	}
	var units []*unit
	var previous groupKey
	var sum *health.Counts
	for _, key := range slices.SortedFunc(maps.Keys(groups), compareKeys) {
		if len(units) == 0 || key.scope != previous.scope {
			units = append(units, &unit{scope: key.scope})
		}
		// Each wave has its own sum, as leaving shadow swaps which disagreements the stations reject, and so label.
		if key.scope != previous.scope || key.wave != previous.wave {
			sum = &health.Counts{}
		}
		u, g := units[len(units)-1], groups[key]
		sum.Add(&g.Counts)
		g.stratum, previous = sum, key
		u.all = append(u.all, g)
		if key.wave == wave {
			u.now = append(u.now, g)
			u.total = *sum
		}
	}
	return units
}

func compareKeys(a, b groupKey) int {
	return cmp.Or(cmp.Compare(a.scope, b.scope), cmp.Compare(a.wave, b.wave), cmp.Compare(a.level, b.level), cmp.Compare(a.window, b.window))
}

// together returns the units as one.
func together(units []*unit) *unit {
	whole := &unit{scope: fleet.Everything}
	for _, u := range units {
		whole.all = append(whole.all, u.all...)
		whole.now = append(whole.now, u.now...)
		whole.total.Add(&u.total)
	}
	return whole
}

// onlyDefects reports whether a window of the current wave is left out because only its defects were labelled.
func (u *unit) onlyDefects() bool {
	return slices.ContainsFunc(u.now, func(g *group) bool { return g.onlyDefects(neither) || g.onlyDefects(passed) })
}
