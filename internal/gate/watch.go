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
// come in any order and at any delay. All that it decides is worked out from those counts when it is asked.
// It reads no clock. The zero value is ready, and is not safe for concurrent use.
type Watch struct {
	lines map[fleet.LineID]*lineWatch
	// told has each release's queues, by its version and rollout. changes counts all that have come.
	told    map[Trial]queues
	changes uint64
	clock   ageClock
}

// ageClock is the time by which a watch was last aged.
type ageClock struct {
	// Leap is the last advance of over an hour. The agent was off for so long, or else its clock was set ahead.
	Now, Leap int64
}

func (c *ageClock) set(now int64) {
	if c.Now != 0 && now-c.Now > hour {
		c.Leap = now - c.Now
	}
	c.Now = now
}

// aged returns the stretch that s has joined, by a clock that is so many minutes behind. It joins none that would still be
// running but for the leap: nothing can split that again, so its further parts would reach HQ too coarse for its alarms.
func (c *ageClock) aged(s health.Stretch, behind int64) health.Stretch {
	now := c.Now - behind
	if longer := aged(s, now); !longer.Covers(health.Stretch{From: now - c.Leap, Minutes: 1}) {
		return longer
	}
	return aged(s, now-c.Leap)
}

type lineWatch struct {
	Trials map[Trial]*series
	Pace   pace
	Habit  habit
	// Machines lists those that have compared a reject, in the order of the buckets' ByMachine.
	Machines []Machine
	// These are not saved. Losing them cuts a run, or a late second, in two.
	defects, rejects [kinds]times
	lateSeconds      times
}

// series is the parts of one trial on one line.
type series struct {
	Buckets map[bucketKey]*bucket
	// Parts counts them, and Views the verdicts on them.
	Parts, Views int64
	// last is the bucket that the minute lastKey was last found in. Most parts follow one of the same minute.
	last    *bucket
	lastKey bucketKey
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
	// Now has all that has come. Its Epoch is the lowest of any of the parts.
	Now       health.Tally
	Views     int64
	ByMachine []machineCounts
	// Waiting has the changes that no report has taken yet. Their keys have only a stretch.
	Waiting queues
	// seconds has a minute's rejects by their second. It is not saved: the whole minute still counts after a restart.
	seconds *[60]rejects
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

// within returns the stretch of that length which covers s, unless s is longer or is none.
func within(s health.Stretch, minutes int64) health.Stretch {
	if s.Minutes == 0 || s.Minutes >= minutes {
		return s
	}
	return health.Stretch{From: s.From - (s.From%minutes+minutes)%minutes, Minutes: minutes}
}

// aged returns the stretch that s has joined by now.
func aged(s health.Stretch, now int64) health.Stretch {
	for _, age := range slices.Backward(ages[:]) {
		if longer := within(s, age.minutes); longer.To()+age.from <= now {
			return longer
		}
	}
	return s
}

// in returns the key of the bucket of that stretch which has this one's parts.
func (k bucketKey) in(s health.Stretch) bucketKey {
	if s != k.Stretch {
		k.Stretch, k.Cut = s, 0
	}
	return k
}

// place is a bucket with what it is the bucket of.
type place struct {
	*bucket
	line   *lineWatch
	series *series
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
	if s.last != nil && s.lastKey == minute {
		return place{s.last, l, s}, true
	}
	for _, age := range slices.Backward(ages[:]) {
		if b := s.Buckets[minute.in(within(minute.Stretch, age.minutes))]; b != nil {
			s.last, s.lastKey = b, minute
			return place{b, l, s}, true
		}
	}
	if isNew {
		s.Buckets[minute] = &bucket{Now: health.Tally{Epoch: o.Epoch}}
	}
	return place{s.Buckets[minute], l, s}, isNew
}

// Update takes a change to one part. before is the zero Observation for a new part, and after for one that no longer counts.
func (w *Watch) Update(before, after Observation) { w.change(&before, &after, 1, true) }

// UpdateMany is Update for n like parts that came in no runs. It lets a simulation run weeks of a fleet.
func (w *Watch) UpdateMany(before, after *Observation, n int64) { w.change(before, after, n, false) }

func (w *Watch) change(before, after *Observation, n int64, inTurn bool) {
	moves := before.Trial != after.Trial || before.Epoch != after.Epoch || before.Wave != after.Wave ||
		before.Shadow != after.Shadow || !before.At.Equal(after.At) || before.stretch() != after.stretch()
	if before.Line != "" && after.Line != "" && moves {
		w.update(before, &Observation{}, n, inTurn)
		before = &Observation{}
	}
	w.update(before, after, n, inTurn)
}

// update changes one bucket.
func (w *Watch) update(before, after *Observation, n int64, inTurn bool) {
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
	news, views := n*(one(after.Line != "")-one(before.Line != "")), n*int64(after.Views-before.Views)
	p.series.Parts, p.series.Views, p.Views = p.series.Parts+news, p.series.Views+views, p.Views+views
	k, scored := after.kind()
	if before.Line == "" {
		p.line.Pace.add(after.At, n, scored && !k.clean())
	}
	if verdict, _ := after.opinions(); verdict == Reject && before.Label == Unlabelled && after.Label != Unlabelled {
		p.line.Habit.add(minuteOf(after.At), n, after.Label == Good)
	}
	w.changes++
	ofPart, ofLabel := change{N: n, News: news, Seq: w.changes}, change{N: n, Seq: w.changes}
	ofPart.Before, ofLabel.Before = before.outcomes()
	ofPart.After, ofLabel.After = after.outcomes()
	// A label that is taken back counts too, or HQ would go on deciding by it on a line that gets no more.
	if was, is := ofLabel.Before, ofLabel.After; was.Label != is.Label || was.SecondLook != is.SecondLook || was.Class != is.Class {
		ofLabel.News = n
	}
	if inTurn {
		p.noteRuns(before, after, &ofPart, &ofLabel)
	}
	p.countMachine(before.Machine, &ofPart.Before, &ofLabel.Before, -n, 0, 0)
	p.countMachine(after.Machine, &ofPart.After, &ofLabel.After, n, ofPart.Runs, ofLabel.Runs)
	p.count(part, &ofPart, &ofLabel)
}

// count makes the changes to a part and to its label, and queues them.
func (b *bucket) count(o *Observation, ofPart, ofLabel *change) {
	// Labels keep their order among those of other buckets, unless no report is made for long.
	const mostWaiting = 250
	if b.Waiting == nil {
		b.Waiting = queues{}
	}
	if ofPart.Before != ofPart.After {
		q := b.Waiting.at(queueKey{Stretch: o.stretch()})
		before := rejectsOf(&b.Now.Counts)
		ofPart.addTo(&b.Now)
		b.noteSecond(o.At.Second(), before)
		q.date(int64(o.Behind.Round(stretchMinutes*time.Minute)/time.Minute), ofPart.News)
		q.addPart(ofPart)
	}
	if ofLabel.Before != ofLabel.After {
		q := b.Waiting.at(queueKey{Stretch: o.stretch()})
		ofLabel.addTo(&b.Now)
		q.addLabel(ofLabel)
		if ofLabel.News > 0 {
			q.Judged.add(o.Steady)
		}
		if len(q.Labels) >= mostWaiting {
			q.Labels.release(&q.Whole, &q.Newest)
		}
	}
}

// stretch returns the one under which HQ hears of a part after the promotion.
func (o *Observation) stretch() health.Stretch {
	if o.Wave > 0 {
		return health.Stretch{}
	}
	return within(health.Stretch{From: minuteOf(o.At.Add(-o.Behind)), Minutes: 1}, stretchMinutes)
}

// opinions returns the part's verdict and its second opinion.
func (o *Observation) opinions() (verdict, second Opinion) {
	if o.Shadow || o.Candidate == NoOpinion {
		return o.Baseline, o.Candidate
	}
	return o.Candidate, o.Baseline
}

func (p place) noteRuns(before, after *Observation, ofPart, ofLabel *change) {
	if (after.Late || after.Failed) && !before.Late && !before.Failed && p.line.lateSeconds.add(after.At.Truncate(time.Second), 0) == 0 {
		ofPart.LateSeconds++
	}
	was, _ := before.kind()
	k, scored := after.kind()
	if !scored {
		return
	}
	if was != k && !k.clean() {
		ofPart.Runs = p.line.rejects[k].add(after.At, p.line.Pace.gap())
	}
	if after.Label == Defective && (was != k || before.Label != Defective) {
		ofLabel.Runs = p.line.defects[k].add(after.At, p.line.defects[k].reach(after.At, &p.line.Pace))
	}
}

// Age joins the buckets that have grown old, and drops the oldest. now is on the clock that dates the parts.
func (w *Watch) Age(now time.Time) {
	w.clock.set(minuteOf(now))
	for _, l := range w.lines {
		for trial, s := range l.Trials {
			s.age(&w.clock, trial.Rollout == 0)
		}
	}
	for _, told := range w.told {
		told.age(&w.clock)
	}
}

func (s *series) age(clock *ageClock, expires bool) {
	s.last = nil
	var days []int64
	for _, key := range slices.Collect(maps.Keys(s.Buckets)) {
		joined := key.in(aged(key.Stretch, clock.Now))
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
	}
	for key, b := range s.Buckets {
		if key.Minutes > 1 {
			b.seconds = nil
		}
		// A young bucket's labels are young, whatever date their nodes' clocks give them.
		if len(b.Waiting) > 1 && key.Minutes >= hour {
			b.Waiting.age(clock)
		}
	}
	// Days are counted, and not dated, so that a clock which jumps ahead loses nothing.
	slices.Sort(days)
	if days = slices.Compact(days); expires && len(days) > keptDays {
		oldest := days[len(days)-keptDays]
		maps.DeleteFunc(s.Buckets, func(key bucketKey, _ *bucket) bool { return key.Minutes == day && key.From < oldest })
	}
}

func (b *bucket) join(other *bucket) {
	b.Now.Add(&other.Now)
	b.Now.Epoch = min(b.Now.Epoch, other.Now.Epoch)
	b.Views += other.Views
	for i := range other.ByMachine {
		b.ofMachine(i).add(&other.ByMachine[i])
	}
	if b.Waiting == nil {
		b.Waiting = queues{}
	}
	for key, theirs := range other.Waiting {
		q := b.Waiting.at(key)
		q.join(theirs)
		q.release()
	}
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
	maps.DeleteFunc(w.told, func(t Trial, _ queues) bool { return over(t, t.Rollout) })
}

// saved is what a watch keeps through a restart.
type saved struct {
	Lines   map[fleet.LineID]*lineWatch
	Told    map[Trial]queues
	Changes uint64
	Clock   ageClock
}

// MarshalBinary implements encoding.BinaryMarshaler. A large plant has 10,000 buckets, too many for JSON.
func (w *Watch) MarshalBinary() ([]byte, error) {
	var data bytes.Buffer
	err := gob.NewEncoder(&data).Encode(saved{w.lines, w.told, w.changes, w.clock})
	return data.Bytes(), err
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (w *Watch) UnmarshalBinary(data []byte) error {
	var s saved
	if err := gob.NewDecoder(bytes.NewReader(data)).Decode(&s); err != nil {
		return err
	}
	*w = Watch{s.Lines, s.Told, s.Changes, s.Clock}
	for _, l := range w.lines {
		if l.Trials == nil {
			l.Trials = map[Trial]*series{}
		}
	}
	return nil
}
