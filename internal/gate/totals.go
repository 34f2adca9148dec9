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
	// Parts counts the parts in Now, and Labels every label, second look and correction.
	Parts, Labels int64
	// Out may leave the plant. Its counts are those at a whole number of batches, and its sums those at SumsAt labels.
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

// update takes a change to n like parts, and lets each whole batch of parts, or of labels, out.
func (t *totals) update(before, after *Observation, n int64) {
	t.count(before, -n)
	t.count(after, n)
	batches := t.Labels / health.Batch
	if _, scored := after.kind(); scored {
		// A label that is taken back counts too, or HQ would go on deciding by it on a line that gets no more.
		t.Labels += n * one(before.Label != after.Label || after.Label != Unlabelled && before.SecondLook != after.SecondLook)
	}
	if t.Labels/health.Batch > batches {
		copyLabels(&t.Out.Counts, &t.Now)
	}
	if t.Parts >= t.Out.Counts.Parts()+health.Batch {
		labels := t.Out.Counts
		t.Out.Counts = t.Now
		copyLabels(&t.Out.Counts, &labels)
	}
}

func copyLabels(to, from *health.Counts) {
	source := from.Cells()
	for i, c := range to.Cells() {
		c.Labelled, c.Defective = source[i].Labelled, source[i].Defective
	}
}

// release lets the sums out if a batch of labels has come since they last left.
func (t *totals) release(classes map[string]health.Balance) {
	if t.Labels < t.SumsAt+health.Batch {
		return
	}
	t.SumsAt = t.Labels
	t.Out.Labels = t.Labels - t.Labels%health.Batch
	t.Out.Sums, t.Out.Classes = t.sums.Rounded(), nil
	for _, name := range slices.Sorted(maps.Keys(classes)) {
		t.Out.Classes = append(t.Out.Classes, health.ClassSums{Class: name, Recall: classes[name].Rounded()})
	}
}

// Tallies returns all that may leave the plant of a rollout, in a fixed order. Their lists must not be changed.
func (w *Watch) Tallies(rollout plan.Epoch) []health.Tally {
	if len(w.Lines) == 0 {
		return nil
	}
	p, plant := w.refresh(), fleet.Scope(w.Lines[0].Plant())
	var tallies []health.Tally
	var labels int64
	add := func(t *totals, scope fleet.Scope, wave int) {
		if t.Out.Labels > 0 || t.Out.Counts != (health.Counts{}) {
			t.Out.Key = health.Key{Scope: scope, Rollout: rollout, Wave: wave}
			tallies = append(tallies, t.Out)
		}
	}
	for _, number := range slices.Sorted(maps.Keys(w.Waves)) {
		wave := w.Waves[number]
		labels += wave.Plant.Labels
		wave.Plant.release(wave.classes)
		add(&wave.Plant, plant, number)
		for i := range wave.Lines {
			wave.Lines[i].release(nil)
			add(&wave.Lines[i], fleet.Scope(w.Lines[i]), number)
		}
	}
	if labels >= w.Doubts.Labels+health.Batch {
		w.Doubts = health.Tally{Labels: labels, Doubts: w.doubts(p)}
	}
	doubts := health.Tally{Key: health.Key{Scope: plant, Rollout: rollout}, Doubts: slices.Clone(w.Doubts.Doubts)}
	doubts.Labels = w.Doubts.Labels - w.Doubts.Labels%health.Batch
	for _, t := range w.Tripwire.Trips {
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
		}
	}
	return w.Tallies(rollout)
}
