package join

import (
	"cmp"
	"slices"

	"kestrel/internal/plant/part"
)

// label is a part.Label without its part's name. Times are Unix milliseconds, and judged is zero if it gave none.
type label struct {
	judged, received                  int64
	clocks                            [2]int64
	sending                           uint64
	defective, correction, secondLook bool
	class                             string
}

func labelOf(l part.Label) label {
	stored := label{
		received: l.Received, clocks: l.Clocks, sending: l.Sending,
		defective: l.Defective, correction: l.Correction, secondLook: l.SecondLook, class: l.Class,
	}
	if !l.Judged.IsZero() {
		stored.judged = max(l.Judged.UnixMilli(), 1)
	}
	return stored
}

// repeats reports whether two labels of one part are the same word. A correction without a key could be a new one.
func (l label) repeats(other label) bool {
	same := l.defective == other.defective && l.class == other.class && l.correction == other.correction && l.secondLook == other.secondLook
	return same && l.sending == other.sending && (!l.correction || l.sending != 0)
}

// sameWait reports whether two waiting labels are one that both agents took.
func (l label) sameWait(other label) bool {
	return l.repeats(other) && l.judged == other.judged && sameTime(l.received, other.received)
}

// original returns the label with the time at which the first of its repeats came.
func original(labels []label, l label) label {
	for _, other := range labels {
		if l.repeats(other) {
			l.received = min(l.received, other.received)
		}
	}
	return l
}

// outranks orders all labels, so that the order in which an agent got them has no say.
func (l label) outranks(other label) bool {
	if l.correction != other.correction {
		return l.correction
	}
	age := cmp.Compare(other.received, l.received)
	if l.correction {
		age = -age
	}
	return cmp.Or(age, cmp.Compare(flags(l.defective), flags(other.defective)), cmp.Compare(l.class, other.class)) > 0
}

// standing returns the label that counts among a part's second looks, or among its other labels: the latest correction,
// or else the first. A repeat of the first may add the class.
func standing(labels []label, secondLook bool) (found label, ok bool) {
	var classed label
	for _, l := range labels {
		if l.secondLook != secondLook {
			continue
		}
		l = original(labels, l)
		if !ok || l.outranks(found) {
			found, ok = l, true
		}
		if l.class != "" && (classed.class == "" || l.outranks(classed)) {
			classed = l
		}
	}
	if found.defective && !found.correction && found.class == "" {
		found.class = classed.class
	}
	return found, ok
}

// withLabel leaves the old part's list as it was. Beyond maxLabels it drops the oldest that makes no difference.
func (p Part) withLabel(l label) Part {
	if slices.Contains(p.labels, l) {
		return p
	}
	labels := append(slices.Clone(p.labels), l)
	for i := 0; len(labels) > maxLabels; i++ {
		fewer := slices.Delete(slices.Clone(labels), i, i+1)
		before, _ := standing(labels, labels[i].secondLook)
		if after, _ := standing(fewer, labels[i].secondLook); after == before {
			labels = fewer
			p.dropped++
		}
	}
	p.labels = labels
	return p
}
