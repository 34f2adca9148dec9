package join

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strconv"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/part"
)

// slot is a value in the store. An id has up to three kinds:
//
//   - Its head, under its own key, has the part that came last, and the labels that gave no time.
//   - One for each period of Rest has its earlier parts, and the labels with a time in it whose verdict has not come.
//   - One for each millisecond of a stretch in which it overran has the part that was judged then.
type slot struct {
	parts   []*Part
	waiting []part.Entry
	bare    []bare
	// elsewhere has the other periods whose parts have a verdict in this one, as when two nodes' clocks disagree.
	elsewhere []int64
	// These are the head's. It has had several parts, has periods with labels, or has overrun.
	reused, awaited, overran bool
	// earliest has the two first parts of an id that has had several. A bare id can only be for the first.
	earliest []beginning
	// labelled says that it has had a label, or is the head of one that has. The store then keeps it however full it is.
	labelled bool

	// stored is the value that it was read from.
	stored []byte
}

// beginning is a part's at and judged.
type beginning struct{ at, judged int64 }

// view is the slots of one id, as far as they have been read. They are changed in place, and then saved.
type view struct {
	*Line
	id, key string
	head    *slot
	periods map[int64]*slot
	singles map[int64]*slot
	changes []change
	// err is the store's first fault. What has been read after one is empty, and nothing is saved.
	err error
}

type change struct {
	before Part
	after  *Part
}

func (l *Line) open(id string) *view {
	// The length keeps an id's key apart from every key that adds to another id.
	v := &view{Line: l, id: id, key: string(l.ID) + "/" + strconv.Itoa(len(id)) + "/" + id}
	v.head = v.decode(v.get(v.key))
	return v
}

func (v *view) get(key string) []byte {
	value, err := v.Store.Get(key)
	v.err = cmp.Or(v.err, err)
	return value
}

func periodOf(judged int64) int64 { return judged / rest }

const (
	periodMark = "/"
	singleMark = "@"
	// awaitedMark ends the key of an id's lastAwaited, which is no slot.
	awaitedMark = "?"
)

func (v *view) period(period int64) *slot { return v.further(&v.periods, periodMark, period) }

func (v *view) single(judged int64) *slot { return v.further(&v.singles, singleMark, judged) }

func (v *view) keyOf(mark string, n int64) string { return v.key + mark + strconv.FormatInt(n, 10) }

func (v *view) further(read *map[int64]*slot, mark string, n int64) *slot {
	if *read == nil {
		*read = map[int64]*slot{}
	}
	if (*read)[n] == nil {
		value := bytes.Clone(v.get(v.keyOf(mark, n)))
		s := v.decode(value)
		s.stored = value
		(*read)[n] = s
	}
	return (*read)[n]
}

// periodsAround returns the slots that have all within Rest of a time.
func (v *view) periodsAround(judged int64) []*slot {
	period := periodOf(judged)
	return []*slot{v.period(period - 1), v.period(period), v.period(period + 1)}
}

// latest returns the part that came last, or nil.
func (v *view) latest() *Part {
	if len(v.head.parts) == 0 {
		return nil
	}
	return v.head.parts[0]
}

// around returns the latest part, and the others for which a node's clock showed about the given time.
func (v *view) around(judged int64) []*Part {
	parts := slices.Clone(v.head.parts)
	if !v.head.reused {
		return parts
	}
	slots := v.periodsAround(judged)
	for _, s := range slots {
		for _, period := range s.elsewhere {
			if other := v.period(period); !slices.Contains(slots, other) {
				slots = append(slots, other)
			}
		}
	}
	for _, s := range slots {
		parts = append(parts, s.parts...)
	}
	return parts
}

// find returns the part that has a verdict of exactly that time, or nil.
func (v *view) find(judged int64) *Part {
	parts := v.around(judged)
	if v.head.overran {
		parts = append(parts, v.single(judged).parts...)
	}
	if i := slices.IndexFunc(parts, func(p *Part) bool { return p.has(judged) }); i >= 0 {
		return parts[i]
	}
	return nil
}

// change must come before each change to a part, so that save can report it.
func (v *view) change(p *Part) *Part {
	if !slices.ContainsFunc(v.changes, func(c change) bool { return c.after == p }) {
		v.changes = append(v.changes, change{p.counted(), p})
	}
	return p
}

// crossReference lets every verdict of an earlier part be found by its own time.
func (v *view) crossReference() {
	for _, period := range slices.Collect(maps.Keys(v.periods)) {
		for _, p := range v.periods[period].parts {
			for _, view := range p.verdicts {
				if own := periodOf(view.judged); own != period && !slices.Contains(v.period(own).elsewhere, period) {
					v.period(own).elsewhere = append(v.period(own).elsewhere, period)
				}
			}
		}
	}
}

// save stores the slots, and reports what has changed.
func (v *view) save() error {
	v.crossReference()
	if v.err != nil {
		return v.err
	}
	v.saveFurther(v.periods, periodMark)
	v.saveFurther(v.singles, singleMark)
	v.put(v.key, v.head)
	for _, c := range v.changes {
		v.report(c)
	}
	v.notePending()
	return nil
}

func (v *view) report(c change) {
	id, after := v.id, c.after.counted()
	if c.after.nameless {
		id = ""
	}
	var few [8]fleet.ModelName
	for _, model := range after.appendModels(c.before.appendModels(few[:0])) {
		v.Changed(Change{Line: v.ID, Model: model, ID: id, Before: c.before.shareOf(model, v.id), After: after.shareOf(model, v.id)})
	}
}

func (v *view) saveFurther(slots map[int64]*slot, mark string) {
	for n, s := range slots {
		if s.stored != nil || len(s.parts)+len(s.waiting)+len(s.elsewhere) > 0 {
			v.put(v.keyOf(mark, n), s)
		}
		v.head.labelled = v.head.labelled || s.labelled
	}
}

func (v *view) put(key string, s *slot) {
	s.labelled = s.labelled || len(s.waiting)+len(s.bare) > 0 || slices.ContainsFunc(s.parts, func(p *Part) bool { return len(p.labels) > 0 })
	switch value := s.encode(); {
	case bytes.Equal(value, s.stored):
	case s.labelled:
		v.Store.Keep(key, value)
	default:
		v.Store.Put(key, value)
	}
}
