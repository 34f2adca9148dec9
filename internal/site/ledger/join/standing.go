package join

import (
	"cmp"
	"hash/crc32"
	"slices"

	"kestrel/internal/gate"
	"kestrel/internal/plant/part"
)

const (
	// maxLabels is how many labels a part has before it drops replaced corrections, and maxForgotten how many of those it
	// can still tell a late copy of.
	maxLabels    = 16
	maxForgotten = 256
)

// after reports whether x was taken by an agent that had y.
func after(x, y *part.Entry) bool {
	a, b := x.Original().ID, y.Original().ID
	// Labels that met at their part name each other, unless their agent was put back with its memory between them.
	met := x.Binds == nil && y.Binds == nil && x.Match != part.Unbound && y.Match != part.Unbound
	switch {
	case a.Origin == 0:
		return legacyAfter(x, y)
	case a.Origin == b.Origin && !met:
		return a.Number > b.Number
	}
	return slices.ContainsFunc(x.After, func(id part.EntryID) bool {
		// The agent may have had only a copy that had passed through release 3, and so went by its Received.
		return id.Origin == b.Origin && id.Number >= b.Number || id == part.EntryID{Number: uint64(y.Received)}
	})
}

// keyOf returns a number that only the copies of a correction with a key share, or zero.
func keyOf(e *part.Entry) uint64 {
	if e.Sending == 0 {
		return 0
	}
	return e.Sending + uint64(crc32.ChecksumIEEE([]byte(e.Result()+e.Class)))<<1
}

// sendings groups the copies of each correction that has a key. Agents that cannot hear each other may each store one.
func sendings(corrections []part.Entry) (groups [][]part.Entry) {
	for _, e := range corrections {
		i := slices.IndexFunc(groups, func(g []part.Entry) bool {
			return e.Sending != 0 && keyOf(&g[0]) == keyOf(&e)
		})
		if i < 0 {
			i, groups = len(groups), append(groups, nil)
		}
		groups[i] = append(groups[i], e)
	}
	return groups
}

// replaces reports whether one correction was first sent after the other. A late copy knows more than its sender did, so
// every copy must have come after.
func replaces(later, earlier []part.Entry) bool {
	return !slices.ContainsFunc(later, func(x part.Entry) bool {
		return !slices.ContainsFunc(earlier, func(y part.Entry) bool { return after(&x, &y) })
	})
}

// latest divides corrections into those that no other has replaced, and the rest.
func latest(corrections []part.Entry) (live, replaced []part.Entry) {
	groups := sendings(corrections)
	for _, g := range groups {
		if slices.ContainsFunc(groups, func(other []part.Entry) bool { return replaces(other, g) }) {
			replaced = append(replaced, g...)
		} else {
			live = append(live, g...)
		}
	}
	return live, replaced
}

// earliest returns the labels that came after none of the others.
func earliest(labels []part.Entry) []part.Entry {
	return only(labels, func(x *part.Entry) bool {
		return !slices.ContainsFunc(labels, func(y part.Entry) bool { return after(x, &y) })
	})
}

func only(labels []part.Entry, chosen func(*part.Entry) bool) (some []part.Entry) {
	for i := range labels {
		if chosen(&labels[i]) {
			some = append(some, labels[i])
		}
	}
	return some
}

func isCorrection(e *part.Entry) bool { return e.Correction }

// outcome is what a part's second looks say, or its other labels.
type outcome struct {
	// live has the labels that count. There are several if they did not know of each other, and they may be disputed.
	live                []part.Entry
	defective, disputed bool
	class               string
}

func (o outcome) settled() bool { return len(o.live) > 0 && !o.disputed }

// standing goes by the latest corrections, or else by the first labels. A repeat of the first may add the class.
func standing(labels []part.Entry, secondLook bool) (o outcome) {
	labels = only(labels, func(e *part.Entry) bool { return e.SecondLook == secondLook && !e.Challenge })
	o.live, _ = latest(only(labels, isCorrection))
	classed := o.live
	if len(o.live) == 0 {
		o.live, classed = earliest(labels), earliest(only(labels, func(e *part.Entry) bool { return e.Class != "" }))
	}
	for _, e := range o.live {
		o.defective, o.disputed = o.defective || e.Defective, o.disputed || e.Defective != o.live[0].Defective
	}
	for _, e := range classed {
		if o.defective {
			o.class = max(o.class, e.Class)
		}
	}
	return o
}

// outcomes returns what the part's labels and its second looks say. A second look decides between disputed labels.
func (p *Part) outcomes() (first, second outcome) {
	if len(p.labels) == 0 {
		return first, second
	}
	first, second = standing(p.labels, false), standing(p.labels, true)
	if first.disputed && second.settled() {
		first.disputed, first.defective = false, second.defective
		if !first.defective {
			first.class = ""
		}
	}
	return first, second
}

// found returns what the part's labels say. Disputed ones say nothing, and nor does a defect that may be another model's.
func (p Part) found() (first, secondLook gate.Label, class string) {
	if p.unattributed {
		return first, secondLook, class
	}
	labels, looks := p.outcomes()
	if labels.settled() {
		first, class = gate.LabelOf(labels.defective), labels.class
	}
	if looks.settled() {
		secondLook = gate.LabelOf(looks.defective)
	}
	return first, secondLook, class
}

// Disputed reports whether the part has opposite labels that did not know of each other, and nothing has decided between them.
func (p Part) Disputed() bool {
	first, _ := p.outcomes()
	return first.disputed
}

// AwaitsSecondLook reports whether one would end a dispute. Second looks that are at odds themselves need a correction.
func (p Part) AwaitsSecondLook() bool {
	first, second := p.outcomes()
	return first.disputed && !second.disputed
}

// Want returns why the gate would like the part inspected, given its own reason. It must not ask for what a dispute hides.
func (p Part) Want(gates gate.Want) gate.Want {
	if first, second := p.outcomes(); first.disputed || second.disputed {
		return gate.WantNothing
	}
	return gates
}

// addLabel leaves the old list as it was. Beyond maxLabels it drops the oldest correction that has been replaced.
func (p *Part) addLabel(e part.Entry) {
	if slices.Contains(p.forgotten, keyOf(&e)) {
		p.dropped++
		return
	}
	p.dropped += legacyRepeats(p.labels, &e)
	p.labels = append(slices.Clip(p.labels), e)
	if len(p.labels) <= maxLabels {
		return
	}
	_, replaced := latest(only(p.labelledFor(e.Model).labels, isCorrection))
	if len(replaced) == 0 {
		return
	}
	oldest := slices.MinFunc(replaced, func(a, b part.Entry) int { return cmp.Compare(a.Received, b.Received) })
	kept := only(p.labels, func(e *part.Entry) bool {
		return !e.SameLabel(&oldest) && (e.Sending == 0 || keyOf(e) != keyOf(&oldest))
	})
	p.labels, p.dropped = kept, p.dropped+len(p.labels)-len(kept)
	if oldest.Sending != 0 {
		p.forgotten = append(slices.Clip(p.forgotten[max(0, len(p.forgotten)+1-maxForgotten):]), keyOf(&oldest))
	}
}
