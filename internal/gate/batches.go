package gate

import (
	"maps"
	"slices"

	"kestrel/internal/health"
)

// A plant acts on each label as it comes, but what leaves it rests on whole batches of each line's labels. Otherwise HQ
// could read single labels from the difference between two agents' totals, or between a plant's and those of its lines.

// outdated is the totals.SumsAt of sums that must leave again, although no label has come.
const outdated = -1

// labelling is a label, second look or correction on N like parts. The zero Observations stand for a part that no longer counts.
type labelling struct {
	Before, After Observation
	N             int64
	// Pairs is what it added to the runs.
	Pairs int64
}

// batch takes a change that has been counted, and holds its label back until that completes a batch.
func (w *Watch) batch(before, after *Observation, n, pairs int64) {
	if before.Label != Unlabelled && after.labelledAs(before) != *before {
		w.rejudge(*before, after)
	}
	// A label that is taken back counts too, or HQ would go on deciding by it on a line that gets no more.
	news := before.Label != after.Label || after.Label != Unlabelled && before.SecondLook != after.SecondLook
	if _, scored := after.kind(); !scored || !news {
		return
	}
	both := w.totals(after)
	line, plant := both[0], both[1]
	line.Held = append(line.Held, labelling{after.labelledAs(before), *after, n, pairs})
	var held int64
	for i := range line.Held {
		held += line.Held[i].N
	}
	out := held - held%health.Batch
	if out == 0 {
		return
	}
	line.Labels, plant.Labels, w.Due = line.Labels+out, plant.Labels+out, true
	// Only the last can be left, since those before it made no batch.
	last := line.Held[len(line.Held)-1]
	line.Held = line.Held[:0]
	if last.N = held - out; last.N > 0 {
		line.Held = append(line.Held, last)
	}
}

// rejudge keeps the held labels of a part in step with a further view of it.
func (w *Watch) rejudge(before Observation, after *Observation) {
	held := w.totals(&before)[0].Held
	for i := range slices.Backward(held) {
		h := &held[i]
		if h.After.samePlace(&before) {
			h.After.At = before.At // a saved time comes back in another form
		}
		if h.After != before {
			continue
		}
		before, h.Pairs = before.labelledAs(&h.Before), 0
		if after.samePlace(&before) {
			h.Before, h.After = after.labelledAs(&h.Before), after.labelledAs(&h.After)
		} else {
			h.Before, h.After = Observation{}, Observation{}
		}
	}
}

// countHeld counts the held labels so many times.
func (w *Watch) countHeld(times int64) {
	for _, wave := range w.Waves {
		for i := range wave.Lines {
			for j := range wave.Lines[i].Held {
				h := &wave.Lines[i].Held[j]
				if h.After.Line == "" {
					continue
				}
				if l := w.count(&h.Before, &h.After, times*h.N); l != nil {
					l.pair(&h.After, times*h.Pairs)
				}
			}
		}
	}
}

// release brings what may leave the plant up to the latest whole batches.
func (w *Watch) release() {
	if !w.Due {
		return
	}
	w.countHeld(-1)
	defer w.countHeld(1)
	p := w.refresh()
	w.Due, w.Doubts = false, health.Tally{Doubts: w.doubts(p), Labelled: w.labelledLines(), Unclear: w.unclearLines(p)}
	for _, wave := range w.Waves {
		w.Doubts.Labels += wave.Plant.Labels
		wave.Plant.release(wave.classes)
		wave.Plant.Out.Left = 0
		for i := range wave.Lines {
			wave.Lines[i].release(nil)
			wave.Plant.Out.Left += one(w.Terms.line(i).Left && wave.Lines[i].Labels > 0)
		}
	}
	for i := range w.Tripwire.Trips {
		w.weighTrip(&w.Tripwire.Trips[i], p.Looks)
	}
}

// release lets the counts of labels and the sums out together, if labels have come since they last left.
func (t *totals) release(classes map[string]health.Balance) {
	if t.Labels == t.SumsAt {
		return
	}
	t.SumsAt = t.Labels
	copyLabels(&t.Out.Counts, &t.Now)
	t.Out.Labels = t.Labels - t.Labels%health.Batch
	t.Out.Sums, t.Out.Classes = t.sums.Rounded(), nil
	for _, name := range slices.Sorted(maps.Keys(classes)) {
		t.Out.Classes = append(t.Out.Classes, health.ClassSums{Class: name, Recall: classes[name].Rounded()})
	}
}
