// Package join makes parts of verdicts, and gives each label to its part. It has one rule:
//
// All verdicts for an id on a line are views of one part, until the id has rested for ten minutes; after that it names
// a new part. A label is for its id's only part, or else must say when its part was judged.
//
// Verdicts and labels may come in any order. The package does no I/O of its own and reads no clock.
package join

import (
	"math"
	"slices"
	"strconv"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/part"
)

const (
	// Rest is how long an id must go unused before it names a new part, and how far out a label's time may be.
	Rest = part.Rest
	// maxViews is more than any part has. An id with more verdicts is naming one part after another.
	maxViews = 64
	// maxLabels bounds the labels of one part, and maxWaiting those of one id whose parts are not known.
	maxLabels  = 16
	maxWaiting = 1024
)

// Store keeps the entries. Get returns nil for an unknown key, and its result need only last until the next call.
type Store interface {
	Get(key string) ([]byte, error)
	Put(key string, value []byte)
}

// Change says that a part is new, or has another view or label.
type Change struct {
	Line          fleet.LineID
	ID            string
	Before, After Part
}

// Line joins the verdicts and labels of one production line.
type Line struct {
	ID    fleet.LineID
	Store Store
	// Reuses says that the line has lately given some id to a second part.
	Reuses bool
	// Behind says that the line may have judged parts whose verdicts have not come. Only Place needs it.
	Behind bool
	// Laps is what the line's verdicts have shown so far. Judge updates it.
	Laps *Laps
	// Stepped is by how much the plant's clock has been set forward within the last Rest.
	Stepped time.Duration
	// Changed is called for every change to a part.
	Changed func(Change)
	// Waiting is called with 1 for a label that fits no part, and with -1 once it does. It gets the label's arrival.
	Waiting func(received time.Time, n int)
}

// entry is a value in the store. Under an id's own key it has the part that came last, and the labels that fit none.
// Once an id is reused, its other parts are under keys that add the period of Rest in which they were judged.
type entry struct {
	parts   []Part
	waiting []label
	reused  bool
	// first is when the earliest part of a reused id was judged, by its node's clock, and again the soonest that any other began.
	first, again int64
}

// view is the entries of one id, as far as they have been read. The parts in it can be changed in place.
type view struct {
	*Line
	id, key string
	head    entry
	periods map[int64]*entry
}

func (l *Line) open(id string) (view, error) {
	// The length keeps an id's key apart from every key that adds to another id.
	v := view{Line: l, id: id, key: string(l.ID) + "/" + strconv.Itoa(len(id)) + "/" + id}
	value, err := l.Store.Get(v.key)
	if err == nil {
		v.head, err = decode(value)
	}
	return v, err
}

func periodOf(judged int64) int64 { return judged / Rest.Milliseconds() }

func (v *view) periodKey(period int64) string { return v.key + "/" + strconv.FormatInt(period, 10) }

func (v *view) period(period int64) (*entry, error) {
	if e := v.periods[period]; e != nil {
		return e, nil
	}
	value, err := v.Store.Get(v.periodKey(period))
	if err != nil {
		return nil, err
	}
	e, err := decode(value)
	if v.periods == nil {
		v.periods = map[int64]*entry{}
	}
	v.periods[period] = &e
	return &e, err
}

// latest returns the part that came last, or nil.
func (v *view) latest() *Part {
	if len(v.head.parts) == 0 {
		return nil
	}
	return &v.head.parts[0]
}

// around returns the latest part, and the others whose node's clock showed about the given time.
func (v *view) around(judged int64) (parts []*Part, _ error) {
	if p := v.latest(); p != nil {
		parts = append(parts, p)
	}
	for period := periodOf(judged) - 1; v.head.reused && period <= periodOf(judged)+1; period++ {
		e, err := v.period(period)
		if err != nil {
			return nil, err
		}
		for i := range e.parts {
			parts = append(parts, &e.parts[i])
		}
	}
	return parts, nil
}

func (v *view) save() {
	v.Store.Put(v.key, v.head.encode())
	for period, e := range v.periods {
		if len(e.parts) > 0 {
			v.Store.Put(v.periodKey(period), e.encode())
		}
	}
}

func (v *view) change(p *Part, after Part) {
	v.Changed(Change{Line: v.ID, ID: v.id, Before: *p, After: after})
	*p = after
}

// Use says how a verdict has used its id.
type Use int

// The uses.
const (
	// NewID is the id's first part.
	NewID Use = iota
	// View is another view of a part, or a retry.
	View
	// ReusedID is a new part with an id that has rested.
	ReusedID
	// Overrun breaks the rule: the id has kept coming without a rest. The verdict counts as a part that takes no label.
	Overrun
)

// Judge takes a verdict. behind is how far its node's clock was behind the plant's.
func (l *Line) Judge(r *part.Record, behind time.Duration) (Use, error) {
	id, judged := part.NormalID(r.ID), partOf(r, behind)
	if id == "" {
		l.Changed(Change{Line: l.ID, After: judged})
		return NewID, nil
	}
	v, err := l.open(id)
	if err != nil {
		return 0, err
	}
	parts, err := v.around(judged.judged)
	if err != nil {
		return 0, err
	}
	for _, p := range parts {
		if view := p.onOwnClock(judged, l.Stepped); p.near(view.at) {
			use := v.addView(p, view)
			if p.judged != v.head.first {
				if err := v.noteReuse(*p); err != nil {
					return 0, err
				}
			}
			v.save()
			return use, nil
		}
	}
	use := NewID
	if v.latest() != nil {
		use = ReusedID
	}
	l.Laps.notePart(judged, use)
	if err := v.addPart(judged); err != nil {
		return 0, err
	}
	v.save()
	return use, nil
}

func (v *view) addView(p *Part, judged Part) Use {
	merged := v.adopt(p.with(judged, v.id))
	if v.Laps.noteView(v.id, merged.Views, judged.at) {
		merged.lapped = true
	}
	if !merged.Overrun() {
		v.change(p, merged)
		return View
	}
	merged.judgement = p.judgement
	v.change(p, merged)
	v.Changed(Change{Line: v.ID, After: judged})
	return Overrun
}

func (v *view) addPart(judged Part) error {
	if earlier := v.latest(); earlier != nil {
		if !v.head.reused {
			v.head.reused, v.head.first, v.head.again = true, earlier.judged, math.MaxInt64
		}
		if err := v.noteReuse(judged); err != nil {
			return err
		}
		e, err := v.period(periodOf(earlier.judged))
		if err != nil {
			return err
		}
		e.parts = append(e.parts, *earlier)
	}
	judged = v.adopt(judged)
	v.head.parts = []Part{judged}
	v.Changed(Change{Line: v.ID, ID: v.id, After: judged})
	return nil
}

// adopt returns the part with the waiting labels that fit it, which then wait no more.
func (v *view) adopt(p Part) Part {
	var left []label
	for i, l := range v.head.waiting {
		if !v.fits(l, p) {
			left = append(left, l)
			continue
		}
		p = p.withLabel(l)
		if !slices.ContainsFunc(v.head.waiting[:i], l.sameWait) {
			v.Waiting(time.UnixMilli(l.received), -1)
		}
	}
	v.head.waiting = left
	return p
}

// noteReuse takes a part other than the one that has been the id's first so far. It may be the earlier of the two.
func (v *view) noteReuse(other Part) error {
	if !v.head.reused || other.judged >= v.head.first && other.soonest() >= v.head.again {
		return nil
	}
	parts, err := v.around(v.head.first)
	i := slices.IndexFunc(parts, func(p *Part) bool { return p.judged == v.head.first })
	if i < 0 { // it has expired, or cannot be read
		return err
	}
	if other.judged < v.head.first {
		v.head.first, other = other.judged, *parts[i]
	}
	v.head.again = min(v.head.again, other.soonest())
	v.recall(parts[i])
	return nil
}

// recall takes back from an id's first part the labels that it had only because it was the only one.
func (v *view) recall(first *Part) {
	after := *first
	after.labels = nil
	for _, l := range first.labels {
		if v.fits(l, *first) {
			after.labels = append(after.labels, l)
		} else {
			v.wait(l)
		}
	}
	if len(after.labels) < len(first.labels) {
		v.change(first, after)
	}
}

func (v *view) wait(l label) {
	if !slices.ContainsFunc(v.head.waiting, l.sameWait) {
		v.Waiting(time.UnixMilli(l.received), 1)
	}
	v.head.waiting = append(v.head.waiting[max(0, len(v.head.waiting)+1-maxWaiting):], l)
}
