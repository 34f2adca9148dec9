package quality

import (
	"maps"
	"slices"

	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// Once a version's baseline is rolled back, plants send their tallies of it again without that baseline's opinions, which must
// decide nothing any more. The figures are a record of what was seen, so the log keeps those opinions apart.

// pairedCells is how many of the first cells of some counts have parts that both versions scored.
const pairedCells = 4

// noteUnpaired returns a plant's lost comparisons once t has taken the place of some of its tallies.
func noteUnpaired(unpaired, before []health.Tally, t *health.Tally) []health.Tally {
	var old health.Tally
	for i := range before {
		if covers(t, &before[i]) {
			old.Add(&before[i])
		}
	}
	alone := func(c *health.Counts) int64 { return c.Rejected.Judged + c.Passed.Judged }
	risen, fallen := alone(&t.Counts)-alone(&old.Counts), old.Counts.Paired()-t.Counts.Paired()
	switch {
	case risen < 0: // the baseline was only held, or this agent's plan is behind
		return slices.DeleteFunc(slices.Clone(unpaired), func(lost health.Tally) bool { return covers(t, &lost) })
	case fallen <= 0, 2*risen < fallen: // parts that are gone altogether have yet to reach this agent
		return unpaired
	}
	lost := health.Tally{Key: t.Key, Classes: old.Classes}
	lost.Counts.OverCap = max(0, old.Counts.OverCap-t.Counts.OverCap)
	for k := range pairedCells {
		*lost.Counts.Cells()[k] = less(*old.Counts.Cells()[k], *t.Counts.Cells()[k])
	}
	for _, left := range t.Classes {
		if i := slices.IndexFunc(lost.Classes, func(c health.ClassCounts) bool { return c.Class == left.Class }); i >= 0 {
			for k, cell := range lost.Classes[i].Cells() {
				*cell = less(*cell, *left.Cells()[k])
			}
		}
	}
	return append(slices.Clip(unpaired), lost)
}

// compared returns a version's tallies with the comparisons that they have lost.
func (l Log) compared(v plan.Version) Plants {
	plants := maps.Clone(l.Tallies[v])
	for id := range plants {
		plants[id] = slices.Clone(plants[id])
		for _, lost := range l.Unpaired[v][id] {
			i := slices.IndexFunc(plants[id], func(t health.Tally) bool { return covers(&t, &lost) })
			if i < 0 {
				continue
			}
			t, c := &plants[id][i], &lost.Counts
			t.Classes = slices.Clone(t.Classes)
			takeFrom(&t.Counts.Rejected, &c.OnlyCandidate, &c.Both)
			takeFrom(&t.Counts.Passed, &c.OnlyIncumbent, &c.Neither)
			t.Add(&lost)
		}
	}
	return plants
}

// takeFrom takes the paired cells out of alone. It cuts their parts to what that had, so that a comparison adds none.
func takeFrom(alone *health.Cell, paired ...*health.Cell) {
	for _, cell := range paired {
		cell.Judged = min(cell.Judged, alone.Judged)
		cell.Labelled = min(cell.Labelled, cell.Judged)
		cell.Defective = min(cell.Defective, cell.Labelled)
		*alone = less(*alone, *cell)
	}
}

// less subtracts the counts that figures are made of.
func less(a, b health.Cell) health.Cell {
	return health.Cell{Judged: max(0, a.Judged-b.Judged), Labelled: max(0, a.Labelled-b.Labelled), Defective: max(0, a.Defective-b.Defective)}
}

// withPlants returns all with some plants' lists of one version replaced.
func withPlants(all map[plan.Version]Plants, v plan.Version, news Plants) map[plan.Version]Plants {
	if len(news) == 0 {
		return all
	}
	next := map[plan.Version]Plants{}
	maps.Copy(next, all)
	next[v] = Plants{}
	maps.Copy(next[v], all[v])
	maps.Copy(next[v], news)
	return next
}
