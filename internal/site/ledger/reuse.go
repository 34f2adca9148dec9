package ledger

import (
	"cmp"
	"iter"
	"strconv"
	"time"

	"kestrel/internal/part"
)

// Serial numbers wrap and restart, so an id may name many parts. Their times tell them apart.
const (
	// samePart is how far apart two judgements of one part may be, in milliseconds.
	samePart = int64(30 * time.Minute / time.Millisecond)
	// labelLead is how long a label may seem to come before its part, since the agents' clocks differ.
	labelLead = int64(5 * time.Minute / time.Millisecond)
	// maxUses bounds the search among the parts that share an id.
	maxUses = 16
)

// slotOf is the key of a part whose id has been used again. It is no id's key, since those state their length.
func slotOf(key string, earlier uint64) string { return key + "/" + strconv.FormatUint(earlier, 10) }

// uses yields the parts that have had an id, each with its key, the last noted first.
func uses(find func(string) entry, key string) iter.Seq2[string, entry] {
	return func(yield func(string, entry) bool) {
		slot := key
		for range maxUses {
			e := find(slot)
			if e == (entry{}) || !yield(slot, e) || e.earlier == 0 {
				return
			}
			slot = slotOf(key, e.earlier-1)
		}
	}
}

func near(a, b int64) bool { return max(a-b, b-a) <= samePart }

// labelledBy returns the part that a label is for. The slot is empty only if the index has no part with its id:
// any clock may be wrong, so times choose among parts and never rule out the only one.
func labelledBy(find func(string) entry, label part.Label) (slot string, found entry) {
	found.millis = cmp.Or(label.Received, time.Now().UnixMilli())
	by := found.millis + labelLead
	for s, e := range uses(find, keyOf(label.Line, label.Part)) {
		if !found.seen || e.seen && fitsBetter(e.millis, found.millis, by) {
			slot, found = s, e
		}
	}
	return slot, found
}

// fitsBetter prefers the last part to be judged by a given time, and failing that the first to be judged after it.
func fitsBetter(a, b, by int64) bool {
	if max(a, b) <= by {
		return a > b
	}
	return a < b
}

// judgedAt returns the part that a judgement is of: one judged at about that time, or else the first that is known only
// by its label, whenever that came. The slot is empty for a new part.
func judgedAt(find func(string) entry, key string, at int64) (slot string, found entry) {
	for s, e := range uses(find, key) {
		if !e.seen {
			slot, found = s, e
		} else if near(e.millis, at) {
			return s, e
		}
	}
	return slot, found
}

// put writes a part to its slot, or adds it to those of its id if it has none.
func (x *index) put(find func(string) entry, key, slot string, e entry) {
	if slot == "" {
		slot = key
		if last := find(key); last != (entry{}) {
			x.unsaved[slotOf(key, last.earlier)], e.earlier = last, last.earlier+1
		}
	}
	x.unsaved[slot] = e
}

// note enters a judgement and gives it its part's label. It reports false if the part has been counted before.
func (x *index) note(find func(string) entry, key string, e *entry) bool {
	slot, old := judgedAt(find, key, e.millis)
	if e.Candidate == "" || !e.takesLabel() {
		// Its label counts for nothing, but must not go to another part with its id.
		if !old.seen && find(key) != (entry{}) {
			x.put(find, key, slot, entry{seen: true, millis: e.millis, label: old.label, earlier: old.earlier})
		}
		return true
	}
	if !e.supersedes(old) {
		return false
	}
	e.label, e.earlier = old.label, old.earlier
	x.put(find, key, slot, *e)
	return true
}
