package join

import (
	"fmt"
	"slices"

	"kestrel/internal/plant/part"
)

// maxWaiting bounds the labels of one slot whose verdicts have not come.
const maxWaiting = 1024

// Label takes an entry that has been stored, by this agent or another. Each must come once, but for those without an ID.
func (l *Line) Label(e part.Entry) error {
	v := l.open(part.NormalID(e.Part))
	e.Part = v.id
	if known := v.get(wording(e)) != nil; known && e.ID.Origin == 0 {
		return v.err
	} else if known {
		v.unwatch(stripped(e))
		v.remove(stripped(e), e.JudgedMilli())
	}
	v.Store.Keep(wording(e), []byte{1})
	if e.ID.Origin != 0 {
		v.Store.Keep(numberKey(e.ID), []byte{1})
	}
	if v.prevails(e) {
		v.insert(e)
	}
	return v.save()
}

func numberKey(id part.EntryID) string { return string(appendID([]byte("#"), id)) }

// Clashes reports whether the store knows the entry's ID only as that of another entry. A virtual machine that is put back
// with its memory gives its numbers again.
func Clashes(store Store, e part.Entry) (bool, error) {
	if seen, err := store.Get(wording(e)); seen != nil || err != nil {
		return false, err
	}
	taken, err := store.Get(numberKey(e.ID))
	return taken != nil, err
}

// prevails reports whether the entry is the form of its label that holds, and if so removes the others.
func (v *view) prevails(e part.Entry) bool {
	key := fmt.Sprint("bound ", e.Original(), e.Sending, e.Defective, e.Correction, e.SecondLook, e.Class, " ", v.key)
	var held []int64
	if value := v.get(key); value != nil {
		r := reader{buf: value}
		held = []int64{r.number(), r.number()}
	}
	switch {
	case held != nil && slices.Compare(held, e.Precedence()) <= 0:
		return false
	case e.Binds == nil:
		return true
	case held != nil:
		v.remove(e, held[1])
	}
	v.remove(e, e.Binds.Judged)
	v.Store.Keep(key, appendNumbers(nil, e.Precedence()...))
	return true
}

func (v *view) insert(e part.Entry) {
	judged := e.JudgedMilli()
	if judged == 0 || provisional(&e) {
		v.watch(e)
	} else {
		v.unwatch(e)
	}
	if judged == 0 {
		return
	}
	p := v.find(judged)
	if p == nil {
		s := v.period(periodOf(judged))
		s.waiting, v.head.awaited = append(s.waiting[max(0, len(s.waiting)+1-maxWaiting):], e), true
		v.Store.Keep(v.key+awaitedMark, appendNumbers(nil, judged))
		v.countUnmatched(&e, 1)
		return
	}
	if !p.alone && v.hasLaps(p) {
		v.split(p)
		p = v.find(judged)
	}
	v.attach(p, e)
}

// remove takes out the form of a label that has the given time, if it has one.
func (v *view) remove(e part.Entry, judged int64) {
	same := func(other part.Entry) bool { return e.SameLabel(&other) }
	if judged == 0 {
		return
	}
	if p := v.find(judged); p != nil && slices.ContainsFunc(p.labels, same) {
		v.change(p).labels = slices.DeleteFunc(slices.Clone(p.labels), same)
	}
	v.takeWaiting(judged, same)
}

// lastAwaited returns the time of the last label that came before its verdict, or zero.
func (v *view) lastAwaited() int64 {
	if !v.head.awaited {
		return 0
	}
	r := reader{buf: v.get(v.key + awaitedMark)}
	return r.number()
}

// takeWaiting removes and returns the chosen labels among those that wait for a verdict of that time.
func (v *view) takeWaiting(judged int64, chosen func(part.Entry) bool) (taken []part.Entry) {
	if !v.head.awaited {
		return nil
	}
	s := v.period(periodOf(judged))
	s.waiting = slices.DeleteFunc(s.waiting, func(e part.Entry) bool {
		if e.JudgedMilli() != judged || !chosen(e) {
			return false
		}
		taken = append(taken, e)
		v.countUnmatched(&e, -1)
		return true
	})
	return taken
}

// adopt gives a new verdict the labels that name it. It also reads those that are near it, for notePending.
func (v *view) adopt(judged verdict) {
	if !v.head.awaited {
		return
	}
	v.periodsAround(judged.judged)
	v.periodsAround(judged.byPlant())
	for _, e := range v.takeWaiting(judged.judged, func(part.Entry) bool { return true }) {
		v.attach(v.find(judged.judged), e)
	}
}

func (v *view) attach(p *Part, e part.Entry) {
	exact := e.Match == part.Exact || e.Match == part.Unbound && !e.Legacy()
	if p != nil && (exact || !p.alone) {
		v.change(p).addLabel(e)
	}
}

// countUnmatched leaves out a label that is bound: its record exists, and only this agent lacks it so far.
func (v *view) countUnmatched(e *part.Entry, n int) {
	if e.Match == part.Unbound || e.Match == part.Ambiguous {
		v.Waiting(e.ReceivedAt(), n)
	}
}
