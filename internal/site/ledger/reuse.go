package ledger

import (
	"cmp"
	"strconv"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/part"
)

// Serial numbers wrap and restart, so an id may name many parts. The index has the last one noted under the id's key,
// and the others under their windows. An undated label that has had to give way is under window zero.
const (
	// samePart is how far apart two judgements of one part may be, and retry how far those of one pass by the camera.
	samePart = 30 * time.Minute
	retry    = time.Minute
	// reach is how many windows from a time its part's slot may be.
	reach = int64(samePart/windowLength) + 1
)

// reuse is what a line has shown of using ids again.
type reuse struct {
	At time.Time `json:"at"`
	// Streak counts the reused ids since the last new one, up to wrapped. Last is the latest of them.
	Streak int    `json:"streak"`
	Last   string `json:"last"`
}

// wrapped is the streak that shows a counter coming round, and not just a reworked part or a test piece.
const wrapped = 10

func (s *state) reuses(line fleet.LineID) bool { return s.Reused[line] != nil }

func (s *state) wraps(line fleet.LineID) bool {
	return s.reuses(line) && s.Reused[line].Streak >= wrapped
}

// noteID takes the id of a line's next part.
func (s *state) noteID(line fleet.LineID, id string, reused bool) {
	r := s.Reused[line]
	switch {
	case reused && r == nil:
		s.Reused[line] = &reuse{At: time.Now(), Streak: 1, Last: id}
	case reused && id != r.Last:
		*r = reuse{At: time.Now(), Streak: min(r.Streak+1, wrapped), Last: id}
	case !reused && r != nil && r.Streak < wrapped:
		r.Streak = 0
	}
}

// slotOf is the key of a part whose id has been used again. It is no id's key, since those state their length.
func slotOf(key string, window int64) string { return key + "/" + strconv.FormatInt(window, 10) }

func within(d time.Duration, a, b int64) bool { return max(a-b, b-a) <= d.Milliseconds() }

// adjacent reports whether two windows can be one part's. Parts that share an id are too far apart to be mixed up.
func adjacent(a, b int64) bool { return max(a-b, b-a) <= 1 }

// search returns an entry of the id that fits, and is the last noted or near the window. The slot is empty if none does.
func (f *finder) search(key string, window int64, fits func(entry) bool) (slot string, found entry) {
	last := f.find(key)
	if last != (entry{}) && fits(last) {
		return key, last
	}
	for w := window - reach; last.shared && w <= window+reach; w++ {
		if e := f.find(slotOf(key, w)); e != (entry{}) && fits(e) {
			return slotOf(key, w), e
		}
	}
	return "", entry{}
}

// put writes a part to its slot, or adds it to those of its id if it has none.
func (f *finder) put(key, slot string, e entry) {
	if slot == "" {
		slot = key
		if last := f.find(key); last != (entry{}) {
			// One label can come both with and without its time, so that is no sign of a second part.
			f.unsaved[slotOf(key, last.Window)], e.shared = last, e.seen || !last.undated()
		}
	}
	f.unsaved[slot] = e
}

// follows reports whether e is an undated label that came soon after a judgement at the time. A later one may be for
// another part with that id.
func (e entry) follows(millis int64) bool {
	after := e.millis + retry.Milliseconds() - millis
	return e.undated() && after >= 0 && after <= samePart.Milliseconds()
}

// labelledBy returns the part that a label is for, or false if it could be for several. The slot is empty for a part
// that the index does not know, though it may have a label that came undated.
func (f *finder) labelledBy(label part.Label) (slot string, e entry, ok bool) {
	key := keyOf(label.Line, label.Part)
	if label.Judged.IsZero() {
		// Any clock may be wrong, so none is asked.
		if e = f.find(key); e == (entry{}) {
			return "", entry{millis: cmp.Or(label.Received, 1)}, true
		}
		return key, e, !e.shared && e.label != contested
	}
	window := windowOf(label.Judged)
	slot, e = f.search(key, window, func(e entry) bool { return !e.undated() && adjacent(e.Window, window) })
	if slot == "" {
		e.Window = window
		if first := f.find(key); first.follows(min(label.Judged.UnixMilli(), label.Received)) {
			e.label = first.label
		}
	} else if e.label == contested && within(retry/2, e.millis, label.Judged.UnixMilli()) {
		e.label = unlabelled
	}
	return slot, e, e.label != contested
}

// note enters a judgement and gives it its part's label. It reports whether the judgement is new, and whether it
// shows that the line uses ids again.
func (f *finder) note(key string, e *entry, reuses bool) (fresh, reused bool) {
	slot, old := f.search(key, e.Window, func(old entry) bool {
		switch {
		case old.seen:
			return within(samePart, old.millis, e.millis)
		case old.undated():
			// If the label's own part has been lost, the next one with its id must not take it.
			return !reuses || e.millis <= old.millis+samePart.Milliseconds()
		}
		return adjacent(old.Window, e.Window)
	})
	if slot == "" {
		last := f.find(key)
		if last != (entry{}) {
			if waiting := f.find(slotOf(key, 0)); waiting.follows(e.millis) {
				e.label = waiting.label
			}
		}
		f.put(key, slot, *e)
		return true, last.seen
	}
	// A second pass with another outcome may be another part's, and its label would land in the wrong cell.
	reused = old.seen && !within(retry, old.millis, e.millis) &&
		(old.trial != e.trial || old.Part.Candidate != e.Part.Candidate || old.Part.Incumbent != e.Part.Incumbent)
	if fresh = !old.seen || e.supersedes(old); fresh {
		if e.label, e.shared = old.label, old.shared; reused {
			e.label = contested
		}
		f.put(key, slot, *e)
	} else if reused && old.label == unlabelled {
		old.label = contested
		f.put(key, slot, old)
	}
	return fresh, reused
}
