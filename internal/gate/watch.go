package gate

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"maps"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
)

const (
	// keptWindows is a week of production, which is a plant's usual retention. With a longer one a watch keeps more, up to
	// mostWindows, since each takes memory and room in every checkpoint. A label on an older part counts for nothing.
	keptWindows, mostWindows = 7 * dayOfWindows, 30 * dayOfWindows
	// quietWindows is the age at which a window gives up what it needs only while it changes.
	quietWindows = 6
)

// Watch follows one version against its predecessor in one plant, during a rollout or after it. It sorts parts by when
// they were judged, so labels may come in any order and at any delay, and it reads no clock. The zero value is ready.
// It is not safe for concurrent use.
type Watch struct {
	saved
	// index has each line's place in Lines.
	index map[fleet.LineID]int
	// current is the number of windows, from the oldest, whose derived fields are up to date.
	current int
}

// saved is what a watch needs after a restart.
type saved struct {
	Lines []fleet.LineID
	// Windows is in the order in which their first parts came, so a wrong clock cannot crowd out the present.
	Windows []*window
	// Before is the progress before the oldest window.
	Before progress
	// Waves has the totals of each wave, by its number.
	Waves map[int]*waveTotals
	// Doubts has the plant's doubts and lists of lines, as of the last batch of labels.
	Doubts   health.Tally
	Tripwire Tripwire
	// Due says that the totals which may leave the plant have yet to take in a batch of labels.
	Due   bool
	Terms terms
	// Retained is how many windows the plant's retention may still cover.
	Retained int
}

// Retain tells the watch for how long the plant keeps its records, and so can take labels on them. The time since its
// last part counts against that, or each of a line's former versions would keep a month of windows.
func (w *Watch) Retain(retention time.Duration, now time.Time) {
	retained := min(int64(retention/windowLength), mostWindows)
	if len(w.Windows) > 0 {
		newest := slices.MaxFunc(w.Windows, func(a, b *window) int { return cmp.Compare(a.Number, b.Number) })
		retained -= max(0, windowAt(now)-newest.Number)
	}
	w.Retained = int(max(0, retained))
	w.dropBeyond(max(keptWindows, w.Retained))
}

// Update takes a change to one part. before is the zero Observation for a new part, and after for one that no longer counts.
func (w *Watch) Update(before, after Observation) {
	l := w.count(&before, &after, 1)
	was, _ := before.kind()
	is, _ := after.kind()
	if was != is {
		w.Tripwire.Judge(&before, -1)
		w.Tripwire.Judge(&after, 1)
	}
	if l == nil {
		return
	}
	var pairs int64
	if after.Label != Unlabelled && (was != is || before.Label != after.Label) {
		pairs = l.chain(&after)
		l.pair(&after, pairs)
	}
	w.batch(&before, &after, 1, pairs)
	if (after.Late || after.Failed) && !before.Late && !before.Failed && l.firstLateIn(after.At) {
		for _, t := range w.totals(&after) {
			t.Now.LateSeconds++
		}
	}
}

// UpdateMany is Update for n like parts that came in no runs, except that it leaves the tripwire to the caller. It lets a
// simulation run weeks of a fleet.
func (w *Watch) UpdateMany(before, after *Observation, n int64) {
	if w.count(before, after, n) != nil {
		w.batch(before, after, n, 0)
	}
}

// count returns the share of a window that the parts are now in, or nil.
func (w *Watch) count(before, after *Observation, n int64) *lineWindow {
	if before.Line != "" && after.Line != "" && !before.samePlace(after) {
		w.count(before, &Observation{}, n)
		before = &Observation{}
	}
	part := after
	if after.Line == "" {
		part = before
	}
	if part.Line == "" {
		return nil
	}
	l := w.lineWindow(part, before.Line == "")
	if l == nil {
		return nil
	}
	if before.Line == "" {
		l.Busy |= 1 << (uint64(part.At.UnixMilli()/sixtieth) % 60)
	}
	l.count(before, -n)
	l.count(after, n)
	w.Tripwire.count(before, -n)
	w.Tripwire.count(after, n)
	for _, t := range w.totals(part) {
		t.update(before, after, n)
	}
	return l
}

func (w *Watch) line(id fleet.LineID) int {
	i, known := w.index[id]
	if !known {
		if w.index == nil {
			w.index = map[fleet.LineID]int{}
		}
		i = len(w.Lines)
		w.index[id], w.Lines = i, append(w.Lines, id)
	}
	return i
}

// lineWindow returns the part's place, and marks its window as changed. Only a new part may begin a window.
func (w *Watch) lineWindow(o *Observation, isNew bool) *lineWindow {
	number := windowAt(o.At)
	i := len(w.Windows) - 1
	for i >= 0 && (w.Windows[i].Number != number || w.Windows[i].Wave != o.Wave) {
		i--
	}
	if i < 0 && !isNew {
		return nil
	}
	if i < 0 {
		w.begin(&window{Number: number, Wave: o.Wave})
		i = len(w.Windows) - 1
	}
	found, line := w.Windows[i], w.line(o.Line)
	if line >= len(found.Lines) {
		found.Lines = append(found.Lines, make([]lineWindow, len(w.Lines)-len(found.Lines))...)
	}
	found.age, w.current = 0, min(w.current, i)
	return &found.Lines[line]
}

// dropBeyond drops the oldest windows until so many are left.
func (w *Watch) dropBeyond(most int) {
	for len(w.Windows) > most {
		if w.current == 0 {
			w.refresh()
		}
		oldest := w.Windows[0]
		w.Before = oldest.after
		w.wave(oldest.Wave).keep(oldest)
		w.Windows, w.current = slices.Delete(w.Windows, 0, 1), w.current-1
	}
}

// begin adds a window, and drops the oldest if there are too many.
func (w *Watch) begin(next *window) {
	w.dropBeyond(max(keptWindows, w.Retained) - 1)
	for _, old := range w.Windows {
		if old.age++; old.age == quietWindows {
			for i := range old.Lines {
				old.Lines[i].recent = nil
			}
		}
	}
	// A line whose labels have stopped must drop off the list of labelled lines.
	w.Windows, w.Due = append(w.Windows, next), true
}

// refresh runs the detectors over the windows from the oldest that has changed, and returns where that leaves them.
func (w *Watch) refresh() *progress {
	p := &w.Before
	if w.current > 0 {
		p = &w.Windows[w.current-1].after
	}
	for _, changed := range w.Windows[w.current:] {
		totals := w.wave(changed.Wave)
		totals.add(changed, -1)
		changed.advance(p, &w.Terms)
		totals.add(changed, 1)
		p = &changed.after
	}
	w.current = len(w.Windows)
	return p
}

// MarshalBinary implements encoding.BinaryMarshaler. A large plant has 10,000 shares of windows, too many for JSON.
func (w *Watch) MarshalBinary() ([]byte, error) {
	var data bytes.Buffer
	err := gob.NewEncoder(&data).Encode(&w.saved)
	return data.Bytes(), err
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (w *Watch) UnmarshalBinary(data []byte) error {
	*w = Watch{index: map[fleet.LineID]int{}}
	if err := gob.NewDecoder(bytes.NewReader(data)).Decode(&w.saved); err != nil {
		return err
	}
	for i, line := range w.Lines {
		w.index[line] = i
	}
	for _, wave := range w.Waves {
		wave.classes = maps.Clone(wave.KeptClasses)
		wave.Plant.sums = wave.Plant.Kept
		for i := range wave.Lines {
			wave.Lines[i].sums = wave.Lines[i].Kept
		}
	}
	return nil
}
