package gate

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"maps"
	"math"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// Lengths of time, in minutes.
const (
	hour = 60
	day  = 24 * hour
)

// A bucket begins one minute long. Once it is so old, it joins the others of a longer stretch.
var ages = [...]struct{ minutes, from int64 }{{1, 0}, {stretchMinutes, 20}, {hour, 3 * hour}, {day, 2 * day}}

const (
	// stretchMinutes is the shortest stretch of which HQ hears.
	stretchMinutes = 5
	// keptDays is how many days of production a watch keeps of each trial on a line, besides those of a rollout.
	keptDays = 100
)

// Watch counts a plant's parts and labels, by line, by the two versions and by when the part was judged. So labels may
// come in any order and at any delay. All that it decides or reports is worked out from those counts when it is asked.
// It reads no clock. The zero value is ready, and is not safe for concurrent use.
type Watch struct {
	lines map[fleet.LineID]*lineWatch
	// batches has what has yet to make a whole batch. It follows from the buckets.
	batches map[batchKey]*batch
}

type lineWatch struct {
	Trials map[Trial]*series
	Pace   pace
	Habit  habit
	// These are not saved. Losing them cuts a run, or a late second, in two.
	defects, rejects [kinds]times
	lateSeconds      times
}

// series is the parts of one trial on one line.
type series struct {
	Buckets map[bucketKey]*bucket
	// Parts counts them, and Views the verdicts on them.
	Parts, Views int64
}

type bucketKey struct {
	health.Stretch
	Wave   int
	Shadow bool
	// Cut keeps apart the parts of each epoch within a minute, so that a hold's sum can begin at once.
	Cut plan.Epoch
}

// bucket counts the parts of one stretch of time.
type bucket struct {
	// Now has all that has come, and Told what may leave the plant. Their Epoch is the lowest of any of the parts.
	Now, Told health.Tally
	Views     int64
	// Untold counts the parts and labels that Told lacks.
	Untold untold
}

// habit is what a line's lab has said of the parts that the station rejected.
type habit struct {
	Good, Labelled int64
	// First and Last are the Unix minutes in which those parts were judged.
	First, Last int64
}

func (h *habit) add(minute, n int64, good bool) {
	const fadeAt = 20_000
	h.First, h.Last = min(cmp.Or(h.First, minute), minute), max(h.Last, minute)
	h.Good, h.Labelled = h.Good+n*one(good), h.Labelled+n
	if h.Labelled > fadeAt {
		h.Good, h.Labelled = h.Good/2, h.Labelled/2
	}
}

// usualGood returns the share of good labels on the lines, to a twentieth, or nil. It takes a few hours of them, since a lab may
// send its defects first.
func (w *Watch) usualGood(lines ...fleet.LineID) *float64 {
	const enough, settled = 100, 6 * hour
	var good, labelled int64
	for _, id := range lines {
		if l := w.lines[id]; l != nil && l.Habit.Last-l.Habit.First >= settled {
			good, labelled = good+l.Habit.Good, labelled+l.Habit.Labelled
		}
	}
	if labelled < enough {
		return nil
	}
	return new(math.Round(20*float64(good)/float64(labelled)) / 20)
}

func minuteOf(t time.Time) int64 { return t.Unix() / 60 }

// within returns the key of the bucket of that length which has this one's parts.
func (k bucketKey) within(minutes int64) bucketKey {
	if minutes > k.Minutes {
		k.Stretch, k.Cut = health.Stretch{From: k.From - (k.From%minutes+minutes)%minutes, Minutes: minutes}, 0
	}
	return k
}

// place is a bucket with what it is the bucket of.
type place struct {
	*bucket
	line   *lineWatch
	series *series
	batch  batchKey
}

// place returns the part's bucket. Only a new part may begin one.
func (w *Watch) place(o *Observation, isNew bool) (_ place, found bool) {
	l := w.lines[o.Line]
	if !isNew && (l == nil || l.Trials[o.Trial] == nil) {
		return place{}, false
	}
	if l == nil {
		if w.lines == nil {
			w.lines = map[fleet.LineID]*lineWatch{}
		}
		l = &lineWatch{Trials: map[Trial]*series{}}
		w.lines[o.Line] = l
	}
	s := l.Trials[o.Trial]
	if s == nil {
		s = &series{Buckets: map[bucketKey]*bucket{}}
		l.Trials[o.Trial] = s
	}
	minute := bucketKey{health.Stretch{From: minuteOf(o.At), Minutes: 1}, o.Wave, o.Shadow, o.Epoch}
	for _, age := range slices.Backward(ages[:]) {
		if key := minute.within(age.minutes); s.Buckets[key] != nil {
			return place{s.Buckets[key], l, s, batchOf(o.Line, o.Trial, key)}, true
		}
	}
	if isNew {
		s.Buckets[minute] = &bucket{Now: health.Tally{Epoch: o.Epoch}}
	}
	return place{s.Buckets[minute], l, s, batchOf(o.Line, o.Trial, minute)}, isNew
}

// Update takes a change to one part. before is the zero Observation for a new part, and after for one that no longer counts.
func (w *Watch) Update(before, after Observation) { w.change(&before, &after, 1, true) }

// UpdateMany is Update for n like parts that came in no runs. It lets a simulation run weeks of a fleet.
func (w *Watch) UpdateMany(before, after *Observation, n int64) { w.change(before, after, n, false) }

func (w *Watch) change(before, after *Observation, n int64, inTurn bool) {
	moves := before.Trial != after.Trial || before.Epoch != after.Epoch || before.Wave != after.Wave ||
		before.Shadow != after.Shadow || !before.At.Equal(after.At)
	if before.Line != "" && after.Line != "" && moves {
		w.update(before, &Observation{}, n, 0, inTurn)
		before = &Observation{}
	}
	w.update(before, after, n, n*one(after.Line == ""), inTurn)
}

// update changes one bucket. Of the n parts, so many are dropped: they go to no other.
func (w *Watch) update(before, after *Observation, n, dropped int64, inTurn bool) {
	part := after
	if after.Line == "" {
		part = before
	}
	if part.Line == "" {
		return
	}
	p, found := w.place(part, before.Line == "")
	if !found {
		return
	}
	p.Now.Epoch = min(p.Now.Epoch, part.Epoch)
	p.count(before, -n)
	p.count(after, n)
	k, scored := after.kind()
	if before.Line == "" {
		p.line.Pace.add(after.At, n, scored && !k.clean())
	}
	if verdict, _ := after.opinions(); verdict == Reject && before.Label == Unlabelled && after.Label != Unlabelled {
		p.line.Habit.add(minuteOf(after.At), n, after.Label == Good)
	}
	if inTurn {
		p.noteRuns(before, after)
	}
	news := untold{Parts: n*one(before.Line == "") + dropped}
	// A label that is taken back counts too, or HQ would go on deciding by it on a line that gets no more.
	if before.Label != after.Label || after.Label != Unlabelled && (before.SecondLook != after.SecondLook || before.Class != after.Class) {
		news.Labels = n
	}
	p.Now.Labels, p.Now.Dropped = p.Now.Labels+news.Labels, p.Now.Dropped+dropped
	w.tell(p, news)
}

// opinions returns the part's verdict and its second opinion.
func (o *Observation) opinions() (verdict, second Opinion) {
	if o.Shadow || o.Candidate == NoOpinion {
		return o.Incumbent, o.Candidate
	}
	return o.Candidate, o.Incumbent
}

// count adds n parts like o, or takes them out if n is negative.
func (p place) count(o *Observation, n int64) {
	if o.Line == "" {
		return
	}
	p.series.Parts, p.series.Views, p.Views = p.series.Parts+n, p.series.Views+n*int64(o.Views), p.Views+n*int64(o.Views)
	counts := &p.Now.Counts
	counts.Errors += n * one(o.Failed)
	counts.IncumbentLate += n * one(o.IncumbentLate)
	k, scored := o.kind()
	if !scored {
		return
	}
	counts.Late += n * one(o.Late)
	c := counts.Cells()[k]
	c.Judged += n
	c.Labelled += n * one(o.Label != Unlabelled)
	if o.Label != Defective {
		return
	}
	found := health.Cell{Defective: n * one(o.SecondLook != Good), Confirmed: n * one(o.SecondLook == Defective), Overturned: n * one(o.SecondLook == Good)}
	c.Add(&found)
	if o.Class != "" && k < neither {
		p.Now.Class(o.Class).Cells()[k].Add(&found)
	}
}

func (p place) noteRuns(before, after *Observation) {
	if (after.Late || after.Failed) && !before.Late && !before.Failed && p.line.lateSeconds.add(after.At.Truncate(time.Second), 0) == 0 {
		p.Now.Counts.LateSeconds++
	}
	was, _ := before.kind()
	k, scored := after.kind()
	if !scored {
		return
	}
	c := p.Now.Counts.Cells()[k]
	if was != k && !k.clean() {
		c.PartRuns += p.line.rejects[k].add(after.At, p.line.Pace.gap())
	}
	if after.Label == Defective && (was != k || before.Label != Defective) {
		c.DefectRuns += p.line.defects[k].add(after.At, p.line.Pace.gap())
	}
}

// Age joins the buckets that have grown old, and drops the oldest. now is on the clock that dates the parts.
func (w *Watch) Age(now time.Time) {
	changed := false
	for _, l := range w.lines {
		for trial, s := range l.Trials {
			changed = s.age(minuteOf(now), trial.Rollout == 0) || changed
		}
	}
	if changed {
		w.findBatches()
	}
}

func (s *series) age(now int64, expires bool) (changed bool) {
	var days []int64
	for _, key := range slices.Collect(maps.Keys(s.Buckets)) {
		joined := key
		for _, age := range ages {
			if longer := key.within(age.minutes); longer.To()+age.from <= now {
				joined = longer
			}
		}
		if joined.Minutes == day {
			days = append(days, joined.From)
		}
		if joined == key {
			continue
		}
		b := s.Buckets[key]
		delete(s.Buckets, key)
		if to := s.Buckets[joined]; to == nil {
			s.Buckets[joined] = b
		} else {
			to.join(b)
		}
		changed = true
	}
	// Days are counted, and not dated, so that a clock which jumps ahead loses nothing.
	slices.Sort(days)
	if days = slices.Compact(days); expires && len(days) > keptDays {
		oldest := days[len(days)-keptDays]
		maps.DeleteFunc(s.Buckets, func(key bucketKey, _ *bucket) bool { return key.Minutes == day && key.From < oldest })
		changed = true
	}
	return changed
}

func (b *bucket) join(other *bucket) {
	b.Now.Add(&other.Now)
	b.Told.Add(&other.Told)
	b.Now.Epoch = min(b.Now.Epoch, other.Now.Epoch)
	b.Views += other.Views
	b.Untold = b.Untold.plus(other.Untold)
}

// Forget drops the parts of the trials that are over. over is also given the highest epoch among their buckets.
func (w *Watch) Forget(over func(Trial, plan.Epoch) bool) {
	for _, l := range w.lines {
		maps.DeleteFunc(l.Trials, func(t Trial, s *series) bool {
			epoch := t.Rollout
			for _, b := range s.Buckets {
				epoch = max(epoch, b.Now.Epoch)
			}
			return over(t, epoch)
		})
	}
	w.findBatches()
}

// MarshalBinary implements encoding.BinaryMarshaler. A large plant has 10,000 buckets, too many for JSON.
func (w *Watch) MarshalBinary() ([]byte, error) {
	var data bytes.Buffer
	err := gob.NewEncoder(&data).Encode(w.lines)
	return data.Bytes(), err
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (w *Watch) UnmarshalBinary(data []byte) error {
	*w = Watch{}
	if err := gob.NewDecoder(bytes.NewReader(data)).Decode(&w.lines); err != nil {
		return err
	}
	for _, l := range w.lines {
		if l.Trials == nil {
			l.Trials = map[Trial]*series{}
		}
	}
	w.findBatches()
	return nil
}
