package join

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"kestrel/internal/plant/part"
)

// distance returns the milliseconds between a label's time and a part's, by the clock of a node that judged it.
func distance(judged int64, p Part) int64 {
	return min(apart(judged, p.judged), apart(judged, cmp.Or(p.otherJudged, p.judged)))
}

// OnlyPart takes the place of the first of a label's Clocks if its id had a part already. That label is for the id's first
// part, unless records that come afterwards show that a second had been judged by then. It then fits neither.
const OnlyPart = -1

// fits reports whether a stored label can be for the part. An id's only part may fit by any clock. Among several parts,
// the nodes' clocks decide where they can: every agent reads those alike, and its own may be out by just one lap.
func (v *view) fits(l label, p Part) bool {
	rest, earliest, latest := Rest.Milliseconds(), l.clocks[0], l.clocks[1]
	switch {
	case l.judged != 0:
		return distance(l.judged, p) <= rest || !v.head.reused && apart(l.judged, p.at) <= rest
	case !v.head.reused && !v.dates(l):
		return true
	case !v.head.reused: // a mistyped id must not label the part that gets it later
		return latest != 0 && p.judged <= latest+rest || p.first <= l.received+rest
	case earliest == OnlyPart: // a second part must be later by either clock, or it may have been meant
		taken := max(latest, l.received) + exact.Milliseconds()
		return p.judged == v.head.first && p.began() <= taken && taken < v.head.again
	case earliest == 0:
		return p.near(l.received)
	}
	// The label came before its part's record, and so soon after the verdict.
	return p.judged+p.last-p.at >= earliest-rest && p.judged <= latest+exact.Milliseconds() && (latest-earliest <= exact.Milliseconds() || p.near(l.received))
}

// dates reports whether a label's arrival may keep it from its id's only part. Without a reading of the nodes' clocks,
// as from release 2, that would rest on one agent's clock, which is the lesser risk only where ids come again.
func (v *view) dates(l label) bool { return l.clocks[1] != 0 || v.Reuses }

// exact is how far out a label's time may be, if it is within Rest of two parts.
const exact = time.Minute

// partFor returns the part that fits a stored label best, or nil. guessed says that another could as well be meant.
func (v *view) partFor(l label) (_ *Part, guessed bool, _ error) {
	at := cmp.Or(l.judged, l.clocks[0], l.received)
	if at == OnlyPart {
		at = v.head.first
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
	if err == nil && stored.Sending != 0 {
		err = l.noteCopy(stored)
	}
	if err != nil {
		return err
	}
	if p == nil {
		v.wait(found)
	} else {
		v.change(p, p.withLabel(found))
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
		p, guessed, err = v.partMeant(found)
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
	// A first copy that came before its part's record was stored as it was sent.
	for _, form := range [...]part.Label{placed.Label, sent} {
		if err == nil && sent.Sending != 0 {
			var first []label
			first, err = l.firstCopy(form)
			earlier = slices.Concat(earlier, first)
		}
	}
	placed.follow(earlier)
	return placed, err
}

// firstCopyKey is the same for all copies of a correction with a Sending, whenever they came. It outlasts the correction's
// place among its part's labels.
func firstCopyKey(l part.Label) string {
	l.Received = 0
	return "first " + Key(l)
}

// firstCopy returns the earliest stored copy of such a correction, or none.
func (l *Line) firstCopy(correction part.Label) ([]label, error) {
	value, err := l.Store.Get(firstCopyKey(correction))
	if err != nil || value == nil {
		return nil, err
	}
	correction.Received, _ = binary.Varint(value)
	return []label{labelOf(correction)}, nil
}

func (l *Line) noteCopy(correction part.Label) error {
	first, err := l.firstCopy(correction)
	if err == nil && (first == nil || correction.Received < first[0].received) {
		l.Store.Put(firstCopyKey(correction), binary.AppendVarint(nil, correction.Received))
	}
	return err
}

// partMeant is partFor for a sender, who may have dated the label by the plant's clock and not by the node's.
func (v *view) partMeant(l label) (_ *Part, guessed bool, _ error) {
	byNode, guessed, err := v.partFor(l)
	if err != nil || byNode != nil && distance(l.judged, *byNode) <= exact.Milliseconds() {
		return byNode, guessed, err
	}
	if byNode != nil && distance(l.judged, *byNode) > Rest.Milliseconds() { // it is the only part, and fits by the plant's clock
		byNode = nil
	}
	parts, err := v.around(l.judged)
	parts = slices.DeleteFunc(parts, func(p *Part) bool { return p == byNode || apart(l.judged, p.at) > Rest.Milliseconds() })
	switch {
	case byNode != nil:
		return byNode, guessed || len(parts) > 0, err
	case len(parts) == 0 || v.Behind: // a verdict that is still to come may have that time by its node's clock
		return nil, false, err
	}
	return parts[0], len(parts) > 1, err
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
		case l.judged == 0: // one that has waited for long by every clock may have been mistyped
			return w.judged == 0 && v.dates(w) && l.received > w.received+Rest.Milliseconds() && l.clocks[1] > w.clocks[1]+Rest.Milliseconds()
		case w.judged == 0:
			return !sameTime(cmp.Or(w.clocks[0], w.received), l.judged) && (v.head.reused || !sameTime(w.received, l.judged))
		}
		return !sameTime(w.judged, l.judged)
	})
}

// follow weighs the label against the earlier ones of its part. A repeat gets the time of its original, so that it is the
// same label, and any other a time after theirs, whatever the clocks say. A correction without a key is never a repeat,
// even of the one that stands: the other agent may have taken another since.
func (p *Placed) follow(earlier []label) {
	sent := labelOf(p.Label)
	stands, ok := standing(earlier, sent.secondLook)
	switch {
	case !ok:
	case !sent.correction && stands.defective != sent.defective:
		p.Contradicted = true
		p.Label.Defective, p.Label.Class, p.Label.Correction = stands.defective, stands.class, stands.correction
		p.Label.Received, p.Label.Sending = stands.received, stands.sending
	case slices.ContainsFunc(earlier, sent.repeats):
		p.Label.Received = original(earlier, earlier[slices.IndexFunc(earlier, sent.repeats)]).received
	default:
		for _, l := range earlier {
			p.Label.Received = max(p.Label.Received, l.received+1)
		}
	}
}

// Key returns a key of the store that is the same for all copies of a stored label, and is no entry's. Two agents that
// each took a label keep both, or they could disagree on which label came first. A copy that has passed through a machine
// of release 2 has lost its Sending, and must not keep out the one that has it.
func Key(l part.Label) string {
	if l.Sending != 0 {
		return fmt.Sprint(l.Sending, wording(l))
	}
	return wording(l)
}

func wording(l part.Label) string {
	k := labelOf(l)
	return fmt.Sprintf("{%d %d %t %t %t %s} %s %s", k.judged, k.received, k.defective, k.correction, k.secondLook, k.class, l.Line, part.NormalID(l.Part))
}

// Repeats reports whether two stored labels say the same of one part, and so count as one.
func Repeats(a, b part.Label) bool {
	if labelOf(a).repeats(labelOf(b)) {
		// A label that came before its record has no time of a verdict, and its repeat afterwards has one.
		if (a.Judged.IsZero() || b.Judged.IsZero()) && (a.Received == b.Received || a.Sending != 0) {
			a.Judged = b.Judged
		}
		a.Received = b.Received
	}
	return wording(a) == wording(b)
}
