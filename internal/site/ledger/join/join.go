// Package join makes parts of verdicts, and gives each label to its part.
//
// All verdicts for an id on a line are views of one part, until the id has rested for ten minutes; after that it names
// a new part. A label is bound to one verdict by an entry that says so, and counts for the part that has that verdict.
// Which of a part's labels stands depends only on what each of them knew of the others.
//
// Verdicts and entries may come in any order. The package does no I/O of its own and reads no clock.
package join

import (
	"cmp"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/part"
)

const (
	// Rest is how long an id must go unused before it names a new part, and how far out a label's time may be.
	Rest = part.Rest
	rest = int64(Rest / time.Millisecond)
	// maxViews is more than any model has of a part. An id with more verdicts is naming one part after another.
	maxViews = fleet.MaxViews
)

// Store keeps the slots. Get returns nil for an unknown key, and its result need only last until the next call.
// For want of room it may forget what it was given by Put, but not what it was given by Keep.
type Store interface {
	Get(key string) ([]byte, error)
	Put(key string, value []byte)
	Keep(key string, value []byte)
}

// Change says that one model's share of a part is new, has another view or label, or counts no longer.
// ID is empty if nobody could find it.
type Change struct {
	Line          fleet.LineID
	Model         fleet.ModelName
	ID            string
	Before, After Part
}

// Line joins the verdicts and labels of one production line.
type Line struct {
	ID    fleet.LineID
	Store Store
	// Block is the one whose records Judge is given.
	Block part.Header
	// Reuses says that the line has lately given some id to a second part.
	Reuses bool
	// Behind says that the line may have judged parts whose verdicts have not come. Place and Bindings need it.
	Behind bool
	// Complete says that every verdict so far has come, from the line's nodes and from the other agent. Place needs it.
	Complete bool
	// Cameras may say how many views a part has, and that ids come round. Unless it says that, Laps decides.
	Cameras fleet.Cameras
	// Laps is what the line's verdicts have shown so far. Judge updates it.
	Laps *Laps
	// Stepped is by how much the plant's clock has been set forward in all. Less that, it is the steady clock, which never
	// steps, and on which ids rest.
	Stepped time.Duration
	// Timeline tells whether a verdict came before a label.
	Timeline Timeline
	// Changed is called for every change to a part.
	Changed func(Change)
	// Waiting is called with 1 for a label that fits no part, and with -1 once it does. It gets the label's arrival.
	Waiting func(received time.Time, n int)
	// Pending is called when Bindings may have something to say of an id and a period.
	Pending func(id string, period int64)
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
	// Overrun breaks the rule: the id has kept coming without a rest. Each of its verdicts then counts as a part, and
	// takes only a label with its exact time.
	Overrun
)

// Judge takes a verdict. behind is how far its node's clock was behind the plant's.
func (l *Line) Judge(r *part.Record, behind time.Duration) (Use, error) {
	id, judged := part.NormalID(r.ID), l.verdictOf(r, behind)
	if id == "" {
		l.countNameless(judged)
		return NewID, nil
	}
	v := l.open(id)
	p, use := v.addVerdict(judged)
	v.adopt(judged)
	for i := range v.head.bare {
		v.weigh(&v.head.bare[i], p, judged)
	}
	return use, v.save()
}

func (l *Line) countNameless(judged verdict) {
	var p Part
	p.add(judged, "")
	l.Changed(Change{Line: l.ID, Model: judged.model, After: p})
}

// addVerdict returns the part or the stretch that has taken it.
func (v *view) addVerdict(judged verdict) (*Part, Use) {
	for _, p := range v.around(judged.judged) {
		if view := p.byUptime(judged, v.Timeline); p.near(view.at) {
			return p, v.addView(p, view)
		}
	}
	use := NewID
	if earlier := v.latest(); earlier != nil {
		s := v.period(periodOf(earlier.judged))
		s.parts = append(s.parts, earlier)
		if !v.head.reused {
			v.head.earliest = []beginning{{earlier.at, earlier.judged}}
		}
		v.head.earliest = append(v.head.earliest, beginning{judged.at, judged.judged})
		slices.SortFunc(v.head.earliest, func(a, b beginning) int { return cmp.Compare(a.at, b.at) })
		use, v.head.reused, v.head.earliest = ReusedID, true, v.head.earliest[:2]
	}
	p := v.change(&Part{})
	p.add(judged, v.id)
	v.head.parts = []*Part{p}
	v.Laps.notePart(p.at, use)
	return p, use
}

func (v *view) addView(p *Part, view verdict) Use {
	v.change(p).add(view, v.id)
	views := p.mostViews()
	v.Laps.noteView(v.id, views, v.Cameras.MostViews(), view.at)
	switch {
	case p.overrun:
		v.addAlone(view, p)
	case v.hasLaps(p) || views > maxViews || p.last-p.first > rest:
		v.split(p)
	default:
		return View
	}
	return Overrun
}

// split makes a part of each verdict, once they have turned out to be of several. A label that did not name its verdict
// was a guess, and counts no longer.
func (v *view) split(p *Part) {
	whole := *v.change(p)
	*p = Part{Views: p.mostViews(), at: p.at, judged: p.judged, stepped: p.stepped, first: p.first, last: p.last, overrun: true}
	v.head.overran = true
	for _, view := range whole.verdicts {
		v.addAlone(view, p)
	}
	for _, e := range whole.labels {
		v.attach(v.find(e.JudgedMilli()), e)
	}
}

// addAlone takes a verdict of the stretch. Those of one millisecond are views of one part, since no label can tell them apart.
func (v *view) addAlone(view verdict, stretch *Part) {
	s := v.single(view.judged)
	if s.parts == nil {
		s.parts = []*Part{{alone: true, nameless: stretch.Views > maxViews}}
	}
	if p := s.parts[0]; p.mostViews() < maxViews {
		v.change(p).add(view, v.id)
	} else {
		v.countNameless(view)
	}
}
