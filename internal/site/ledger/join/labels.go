package join

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"kestrel/internal/plant/part"
)

// distance returns the milliseconds between a label's time and a part's, by a node's clock or else the plant's.
func distance(judged int64, p Part) int64 {
	return min(apart(judged, p.judged), apart(judged, cmp.Or(p.otherJudged, p.judged)), apart(judged, p.at))
}

// fits reports whether a stored label can be for the part. One without a time was taken before its part's record had
// come, so on a reused id it can only be for a part that was judged about when it arrived.
func (v *view) fits(l label, p Part) bool {
	switch {
	case l.judged != 0:
		return distance(l.judged, p) <= Rest.Milliseconds()
	case v.head.reused:
		return p.near(l.received)
	}
	// If the label's own part has been lost, a later one with its id must not take it. Elsewhere no clock has a say.
	return !v.Reuses || p.first <= l.received+Rest.Milliseconds()
}

// exact is how far out a label's time may be, if it is within Rest of two parts.
const exact = time.Minute

// partFor returns the part that fits a stored label best, or nil. guessed says that another could as well be meant.
func (v *view) partFor(l label) (_ *Part, guessed bool, _ error) {
	at := l.judged
	if at == 0 {
		at = l.received
	}
	parts, err := v.around(at)
	parts = slices.DeleteFunc(parts, func(p *Part) bool { return !v.fits(l, *p) })
	if len(parts) == 0 {
		return nil, false, err
	}
	best := slices.MinFunc(parts, func(a, b *Part) int { return cmp.Compare(distance(at, *a), distance(at, *b)) })
	return best, len(parts) > 1 && distance(at, *best) > exact.Milliseconds(), nil
}

// Label takes a label that has been stored, by this agent or another. One that fits no part waits for it.
func (l *Line) Label(stored part.Label) error {
	v, err := l.open(part.NormalID(stored.Part))
	if err != nil {
		return err
	}
	found := labelOf(stored)
	p, _, err := v.partFor(found)
	if err != nil {
		return err
	}
	if p == nil {
		v.wait(found)
	} else {
		after := *p
		after.labels = withLabel(p.labels, found)
		v.change(p, after)
	}
	v.save()
	return nil
}

// Doubt says why a new label is refused. The zero value is none.
type Doubt int

// The doubts.
const (
	// SeveralParts is for a label without a time, whose id has named several parts.
	SeveralParts Doubt = iota + 1
	// NoSuchTime is for a label whose time fits none of the parts with its id.
	NoSuchTime
	// NoRest is for a label whose part cannot be told from others, because its id has not rested.
	NoRest
	// BetweenParts is for a label whose time is near two parts with its id, and is the time of neither.
	BetweenParts
)

// Placed is what would become of a new label.
type Placed struct {
	// Label is what to store. It has its part's time if that is known, so that an agent with other records, or a
	// rebuilt index, chooses the same part. If it is Contradicted, it repeats the label that stands, since a copy of it
	// could reach an agent that lacks that one.
	Label        part.Label
	Contradicted bool
	// Part is zero if no record fits.
	Part  Part
	Doubt Doubt
}

// Place says what would become of a label from a sender. It changes nothing.
func (l *Line) Place(sent part.Label) (Placed, error) {
	v, err := l.open(part.NormalID(sent.Part))
	if err != nil {
		return Placed{}, err
	}
	placed, p := Placed{Label: sent}, v.latest()
	guessed := false
	if found := labelOf(sent); found.judged != 0 {
		p, guessed, err = v.partFor(found)
	} else if v.head.reused || v.awaitsAnother() {
		placed.Doubt = SeveralParts
	}
	earlier := v.waitingWith(labelOf(sent))
	switch {
	case p == nil && v.latest() != nil:
		placed.Doubt = NoSuchTime
	case p != nil && (p.Overrun() || l.Laps.tooMany(p.Views)):
		placed.Doubt = NoRest
	case guessed:
		placed.Doubt = BetweenParts
	case p != nil:
		placed.Part, placed.Label.Judged, earlier = *p, p.Judged(), p.labels
	}
	placed.follow(earlier)
	return placed, err
}

// awaitsAnother reports whether the labels that wait show that the id has more than one part.
func (v *view) awaitsAnother() bool {
	var other int64
	for _, l := range v.head.waiting {
		if l.judged == 0 {
			continue
		}
		if v.latest() != nil || other != 0 && !sameTime(other, l.judged) {
			return true
		}
		other = l.judged
	}
	return false
}

func sameTime(a, b int64) bool { return apart(a, b) <= Rest.Milliseconds() }

// waitingWith returns the waiting labels that must be for the same part as l.
func (v *view) waitingWith(l label) []label {
	return slices.DeleteFunc(slices.Clone(v.head.waiting), func(w label) bool {
		switch {
		case l.judged == 0:
			return false
		case w.judged == 0:
			return !sameTime(w.received, l.judged)
		}
		return !sameTime(w.judged, l.judged)
	})
}

// follow weighs the label against the earlier ones of its part.
func (p *Placed) follow(earlier []label) {
	stands, ok := standing(earlier, p.Label.SecondLook)
	switch {
	case !ok:
	case p.Label.Correction && stands.correction && stands.defective == p.Label.Defective && stands.class == p.Label.Class:
		p.Label.Received = stands.received // the same correction again
	case p.Label.Correction:
		p.Label.Received = max(p.Label.Received, stands.received+1) // it is the later one, whatever the clocks say
	case stands.defective != p.Label.Defective:
		p.Contradicted = true
		p.Label.Defective, p.Label.Class = stands.defective, stands.class
	}
}

// Key returns a key of the store that is the same for all copies of a stored label, and is no entry's.
func Key(l part.Label) string {
	found := labelOf(l)
	if !found.correction {
		found.received = 0
	}
	return fmt.Sprintf("%v %s %s", found, l.Line, part.NormalID(l.Part))
}
