package join

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"kestrel/internal/plant/part"
)

// Releases 1 to 3 recorded only wall clocks with a label. So that their labels stand as they did, this file has their
// rules, for those labels alone. Unlike any other, such a label moves if a part that fits it better comes later, as it did then.

// wording returns a key of the store that an entry shares with its copies that have passed through a machine of release 3.
func wording(e part.Entry) string {
	return fmt.Sprintf("{%d %d %d %t %t %t %s} %s %s", e.Sending, e.JudgedMilli(), e.Received, e.Defective, e.Correction, e.SecondLook, e.Class, e.Line, part.NormalID(e.Part))
}

// stripped returns such a copy.
func stripped(e part.Entry) part.Entry {
	e.Model = ""
	return part.Entry{Label: e.Label, Sending: e.Sending}
}

// Unknown returns one of each entry, less those without an ID that the store has seen in any form.
func Unknown(store Store, entries []part.Entry) (news []part.Entry, _ error) {
	inBatch := map[string]bool{}
	for _, e := range entries {
		key := wording(e)
		if e.ID.Origin == 0 {
			if seen, err := store.Get(key); err != nil {
				return nil, err
			} else if seen != nil {
				continue
			}
		}
		key += numberKey(e.ID)
		if !inBatch[key] {
			news = append(news, e)
		}
		inBatch[key] = true
	}
	return news, nil
}

// legacyAfter is after for a label x of those releases. They gave each label a Received above those that they knew.
func legacyAfter(x, y *part.Entry) bool {
	if !y.Legacy() {
		return x.Correction && x.Received > y.Received
	}
	tie := cmp.Or(cmp.Compare(flags(x.Defective), flags(y.Defective)), cmp.Compare(x.Class, y.Class))
	if !x.Correction { // among those the earlier one stands
		tie = -tie
	}
	return cmp.Or(cmp.Compare(x.Received, y.Received), tie) > 0
}

// legacyRepeats returns what to add to a part's count of labels with its first one of this release. Release 3 counted a
// label twice if it came with and without its time, and a reference takes no finding with a lower count than it has had.
func legacyRepeats(labels []part.Entry, next *part.Entry) int {
	if next.Legacy() || slices.ContainsFunc(labels, func(e part.Entry) bool { return !e.Legacy() }) {
		return 0
	}
	return len(labels)
}

// onlyPart took the place of the first of a label's Clocks if its id had a part already, and a node was silent.
const onlyPart = -1

// judgedBeforeLegacy reports whether either clock puts the verdict before such a label.
func judgedBeforeLegacy(view verdict, e *part.Entry) bool {
	return e.Clocks[0] == onlyPart && min(view.judged, view.byPlant()) <= latestTaken(e)
}

func latestTaken(e *part.Entry) int64 { return max(e.Clocks[1], e.Received) + aMinute }

// legacyFit returns the part that release 3 would give the label to, or nil.
func (v *view) legacyFit(e *part.Entry) *Part {
	judged, earliest, latest := e.JudgedMilli(), e.Clocks[0], e.Clocks[1]
	misfit := func(p *Part) bool {
		switch {
		case judged != 0:
			return p.distance(judged) > rest && (v.head.reused || apart(judged, p.byPlant()) > rest)
		case !v.head.reused: // a mistyped id did not label the part that got it later
			return (latest != 0 || v.Reuses) && (latest == 0 || p.judged > latest+rest) && p.first+p.stepped > e.Received+rest
		case earliest == 0:
			return !p.Near(e.ReceivedAt())
		}
		return p.judged+p.last-p.at < earliest-rest || p.judged > latest+aMinute || latest-earliest > aMinute && !p.Near(e.ReceivedAt())
	}
	at := cmp.Or(judged, earliest, e.Received)
	parts := slices.DeleteFunc(v.around(at), misfit)
	if len(parts) == 0 {
		return nil
	}
	return slices.MinFunc(parts, func(a, b *Part) int { return cmp.Compare(a.distance(at), b.distance(at)) })
}

// movable reports whether release 3 would give a bound label to another part, if that fitted it better.
func movable(e *part.Entry) bool {
	return e.Legacy() && e.Match == part.Inferred && e.Clocks[0] != onlyPart
}

// moved returns a binding of a movable bare id to such a part. Each prevails over the last, so agents cannot move it to and fro.
func (v *view) moved(bound part.Entry) (binding part.Entry, ok bool) {
	undated := bound
	undated.Judged = time.Time{}
	p := v.legacyFit(&undated)
	if p == nil || p.overrun || p.has(bound.JudgedMilli()) {
		return binding, false
	}
	binding = bound.Binding(p.judged)
	return binding, slices.Compare(binding.Precedence(), bound.Precedence()) < 0
}
