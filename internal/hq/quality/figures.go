package quality

import (
	"slices"

	"kestrel/internal/health"
)

// figuresOf describes a tally for people. It takes every label at its word. usual has all of its plant's counts of that
// release and stage: a few minutes are too few to tell how often the lab labels each kind of part.
func figuresOf(t *health.Tally, usual *health.Counts) Figures {
	const both, onlyOld, onlyNew, neither, rejected, passed = 0, 1, 2, 3, 4, 5
	cells, usualCells := t.Counts.Cells(), usual.Cells()
	// The marked parts are no fair sample of those that the cap left unmarked for their low scores. Those count as good.
	usualCells[onlyOld] = new(*usualCells[onlyOld])
	usualCells[onlyOld].Judged -= usual.OverCap
	rate := func(k int) float64 {
		return float64(usualCells[k].Labelled) / float64(max(1, usualCells[k].Judged, usualCells[k].Labelled))
	}
	// common is the lowest rate among some kinds. It is zero if one with a batch of parts has no labels.
	common := func(kinds ...int) float64 {
		lowest := 1.0
		for _, k := range kinds {
			if usualCells[k].Labelled > 0 || usualCells[k].Judged >= health.Batch {
				lowest = min(lowest, rate(k))
			}
		}
		return lowest
	}
	at := func(common float64, count func(*health.Cell) int64, of []*health.Cell, kinds ...int) (sum float64) {
		for _, k := range kinds {
			if rate(k) > 0 {
				sum += float64(count(of[k])) * common / rate(k)
			}
		}
		return round(sum)
	}
	defective := func(c *health.Cell) int64 { return c.Defective }
	good := func(c *health.Cell) int64 { return c.Labelled - c.Defective }
	compared, rejects, all := common(both, onlyOld, onlyNew), common(both, onlyNew, rejected), common(both, onlyOld, onlyNew, neither, rejected, passed)
	// Some labs inspect only the parts on which the versions differ. The joint rejects then count as caught defects, as in a proof of a loss.
	ofRecall, unlabelled := compared, 0.0
	if compared == 0 && rate(onlyOld)+rate(onlyNew) > 0 {
		ofRecall = common(onlyOld, onlyNew)
		unlabelled = round(ofRecall * float64(cells[both].Judged))
	}
	recall := func(of []*health.Cell) [3]float64 {
		return [...]float64{
			defects: at(ofRecall, defective, of, both, onlyOld, onlyNew), lost: at(ofRecall, defective, of, onlyOld), gained: at(ofRecall, defective, of, onlyNew),
		}
	}
	c := cells[:]
	f := Figures{All: Counts{
		parts: float64(t.Counts.Total().Judged), labels: float64(t.Counts.Total().Labelled),
		newRejects: at(compared, good, c, both, onlyNew), oldRejects: at(compared, good, c, both, onlyOld) + round(compared*float64(t.Counts.OverCap)),
		allRejects: at(rejects, good, c, both, onlyNew, rejected),
		audited:    at(all, defective, c, both, onlyOld, onlyNew, neither, rejected, passed), missed: at(all, defective, c, onlyOld, neither, passed),
	}}
	copy(f.All[:], new(recall(c))[:])
	f.All[defects] += unlabelled
	if slices.ContainsFunc(usualCells[:], func(c *health.Cell) bool { return c.Labelled > 0 }) {
		f.All[goods] = round(max(0, compared*float64(t.Counts.Paired())-f.All[defects]))
		f.All[allGoods] = round(max(0, rejects*f.All[parts]-at(rejects, defective, c, both, onlyNew, rejected)))
	}
	for i := range t.Classes {
		f.addClass(t.Classes[i].Class, recall(new(t.Classes[i].Cells())[:]))
	}
	return f
}
