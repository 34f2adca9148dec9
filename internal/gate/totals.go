package gate

import (
	"maps"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// waveTotals is a plant's totals in one wave.
type waveTotals struct {
	Plant totals
	// Lines is indexed like Watch.Lines.
	Lines []totals
	// classes is derived like totals.sums, and KeptClasses is like totals.Kept.
	classes, KeptClasses map[string]health.Balance
}

// totals is the running totals of a line or a plant in one wave, and what of them may leave the plant.
type totals struct {
	Now health.Counts
	// Parts counts the parts in Now, and Labels the labels, second looks and corrections that have made whole batches.
	Parts, Labels int64
	// Held has those of a line that have yet to make one.
	Held []labelling
	// Out may leave the plant. Its counts of parts are those at a whole number of batches, and all else is as of SumsAt labels.
	Out    health.Tally
	SumsAt int64
	// Kept is the sum of the windows that have been dropped, and sums that of all.
	Kept, sums health.Sums
}

func (w *Watch) wave(number int) *waveTotals {
	wave := w.Waves[number]
	if wave == nil {
		if w.Waves == nil {
			w.Waves = map[int]*waveTotals{}
		}
		wave = &waveTotals{}
		w.Waves[number] = wave
	}
	if len(wave.Lines) < len(w.Lines) {
		wave.Lines = append(wave.Lines, make([]totals, len(w.Lines)-len(wave.Lines))...)
	}
	return wave
}

// totals returns those of the part's line and plant.
func (w *Watch) totals(o *Observation) [2]*totals {
	line := w.line(o.Line)
	wave := w.wave(o.Wave)
	return [...]*totals{&wave.Lines[line], &wave.Plant}
}

func addClasses(to, from map[string]health.Balance, times float64) map[string]health.Balance {
	if to == nil && len(from) > 0 {
		to = map[string]health.Balance{}
	}
	for name, b := range from {
		sum := to[name]
		sum.Add(&b, times)
		to[name] = sum
	}
	return to
}

// add adds a window's sums so many times.
func (t *waveTotals) add(w *window, times float64) {
	if w.sums == (health.Sums{}) {
		return
	}
	t.Plant.sums.Add(&w.sums, times)
	for i := range w.Lines {
		t.Lines[i].sums.Add(&w.Lines[i].sums, times)
	}
	t.classes = addClasses(t.classes, w.classes, times)
}

// keep saves the sums of a window that is about to be dropped.
func (t *waveTotals) keep(w *window) {
	t.Plant.Kept.Add(&w.sums, 1)
	for i := range w.Lines {
		t.Lines[i].Kept.Add(&w.Lines[i].sums, 1)
	}
	t.KeptClasses = addClasses(t.KeptClasses, w.classes, 1)
}

func one(set bool) int64 {
	if set {
		return 1
	}
	return 0
}

func (t *totals) count(o *Observation, n int64) {
	k, scored := o.kind()
	t.Parts += n * one(scored || o.Failed)
	t.Now.Errors += n * one(o.Failed)
	t.Now.IncumbentLate += n * one(o.IncumbentLate)
	if !scored {
		return
	}
	t.Now.Late += n * one(o.Late)
	c := t.Now.Cells()[k]
	c.Judged += n
	c.Labelled += n * one(o.Label != Unlabelled)
	c.Defective += n * one(o.defective())
}

// update takes a change to n like parts, and lets each whole batch of parts out.
func (t *totals) update(before, after *Observation, n int64) {
	t.count(before, -n)
	t.count(after, n)
	if t.Parts >= t.Out.Counts.Parts()+health.Batch {
		labels := t.Out.Counts
		t.Out.Counts = t.Now
		copyLabels(&t.Out.Counts, &labels)
	}
}

func copyLabels(to, from *health.Counts) {
	source := from.Cells()
	for i, c := range to.Cells() {
		// A correction can take back a label that came too late to count, and HQ drops a tally with a negative count.
		c.Labelled = max(0, source[i].Labelled)
		c.Defective = max(0, min(c.Labelled, source[i].Defective))
	}
}

// Tallies returns all that may leave the plant of a rollout, in a fixed order. Their lists must not be changed.
func (w *Watch) Tallies(rollout plan.Epoch, c plan.Criteria) []health.Tally {
	if len(w.Lines) == 0 {
		return nil
	}
	w.release()
	plant := fleet.Scope(w.Lines[0].Plant())
	var tallies []health.Tally
	add := func(t *totals, scope fleet.Scope, wave int) {
		if t.Out.Labels > 0 || t.Out.Counts != (health.Counts{}) {
			t.Out.Key = health.Key{Scope: scope, Rollout: rollout, Wave: wave}
			tallies = append(tallies, t.Out)
		}
	}
	for _, number := range slices.Sorted(maps.Keys(w.Waves)) {
		wave := w.Waves[number]
		add(&wave.Plant, plant, number)
		for i := range wave.Lines {
			add(&wave.Lines[i], fleet.Scope(w.Lines[i]), number)
		}
	}
	doubts := health.Tally{Key: health.Key{Scope: plant, Rollout: rollout}, Doubts: slices.Clone(w.Doubts.Doubts)}
	doubts.Labels = w.Doubts.Labels - w.Doubts.Labels%health.Batch
	for _, t := range w.Tripwire.Trips {
		t.Doubt.Cleared = t.cleared(c)
		doubts.Doubts = append(doubts.Doubts, t.Doubt)
	}
	if doubts.Labels > 0 || len(doubts.Doubts) > 0 {
		tallies = append(tallies, doubts)
	}
	return tallies
}

// Summarize returns the tallies that a plant would send if its lines' parts of one wave came in one window, in no runs
// and with no second looks. It serves programs that stand in for a plant.
func Summarize(rollout plan.Epoch, wave int, lines map[fleet.LineID]health.Counts) []health.Tally {
	var w Watch
	for _, line := range slices.Sorted(maps.Keys(lines)) {
		counts := lines[line]
		cells := counts.Cells()
		for candidate, row := range kindOf {
			for incumbent, k := range row {
				if k == kinds {
					continue
				}
				c := cells[k]
				for label, n := range [...]int64{Unlabelled: c.Judged - c.Labelled, Good: c.Labelled - c.Defective, Defective: c.Defective} {
					part := Observation{Line: line, Wave: wave, Candidate: Opinion(candidate), Incumbent: Opinion(incumbent), Label: Label(label)}
					w.count(&Observation{}, &part, n)
				}
			}
		}
		for _, t := range w.totals(&Observation{Line: line, Wave: wave}) {
			t.Now.Add(&health.Counts{Late: counts.Late, Errors: counts.Errors, IncumbentLate: counts.IncumbentLate, LateSeconds: counts.LateSeconds})
			t.Out.Counts = t.Now
			for _, c := range cells {
				t.Labels += c.Labelled
			}
		}
	}
	w.Due = true
	return w.Tallies(rollout, plan.DefaultCriteria())
}
