package quality

import (
	"maps"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// settled returns the series with no negative count. A plant's totals fall when labels are corrected or weighed anew, and
// that takes back what an earlier period has counted. Totals do not say which, so it is taken from the latest that have enough.
func settled(all []Series) []Series {
	all = slices.Clone(all)
	byVersion := map[plan.Version][]Period{}
	for i := range all {
		s := &all[i]
		s.Periods = slices.Clone(s.Periods)
		for j := range s.Periods {
			s.Periods[j].Plants = maps.Clone(s.Periods[j].Plants)
		}
		byVersion[s.Version] = append(byVersion[s.Version], s.Periods...)
	}
	for _, periods := range byVersion {
		slices.SortStableFunc(periods, func(a, b Period) int { return a.To.Compare(b.To) })
		owed := map[fleet.PlantID]Figures{}
		// Twice, since a joined period can end after one of the other stage that owes it something.
		for _, p := range slices.Backward(slices.Repeat(periods, 2)) {
			for id, figures := range p.Plants {
				p.Plants[id], owed[id] = figures.plus(owed[id]).settle()
			}
		}
	}
	return all
}

// settle splits the figures into those that can stand, and the falls.
func (f Figures) settle() (kept, falls Figures) {
	kept.All, falls.All = f.All.settle()
	for name, own := range f.Classes {
		var counts Counts
		copy(counts[:], own[:])
		classKept, classFalls := counts.settle()
		kept.addClass(name, [3]float64(classKept[:]))
		falls.addClass(name, [3]float64(classFalls[:]))
	}
	return kept, falls
}

func (c Counts) settle() (kept, falls Counts) {
	for i, n := range c {
		kept[i] = max(0, n)
	}
	// The defects that both versions caught are a count of their own, or a period could keep more lost ones than it has defects.
	kept[defects] = round(max(0, c[defects]-c[lost]-c[gained]) + kept[lost] + kept[gained])
	for i, n := range c {
		falls[i] = round(n - kept[i])
	}
	return kept, falls
}
