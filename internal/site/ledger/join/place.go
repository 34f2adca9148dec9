package join

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/part"
)

// LabelDoubt says why a new label is refused. The zero value is none.
type LabelDoubt int

// The doubts.
const (
	// SeveralParts is for a label without a time, whose id has named several parts.
	SeveralParts LabelDoubt = iota + 1
	// NoSuchTime is for a label whose time fits none of the parts with its id.
	NoSuchTime
	// NoRest is for a label without its verdict's exact time, whose id has not rested.
	NoRest
	// BetweenParts is for a label whose time is near two parts with its id, and is the time of neither.
	BetweenParts
)

// Placed is what would become of a new label.
type Placed struct {
	// Entry is what two disks must have before the sender is answered. If it is New, it still needs its ID. Otherwise it
	// is the stored label that the new one repeats, or that stands against it.
	Entry             part.Entry
	New, Contradicted bool
	// Disputed says that the label leaves its part disputed.
	Disputed bool
	// Unattributed says that it finds a defect on a part of several models, and counts for none of them.
	Unattributed bool
	// Part is zero if no record fits. Exact says that the label gave the very time of one of its verdicts.
	Part       Part
	Exact      bool
	LabelDoubt LabelDoubt
}

// Place says what would become of a label from a sender, whose Taken is the present. It changes nothing.
func (l *Line) Place(sent part.Entry) (Placed, error) {
	v := l.open(part.NormalID(sent.Part))
	sent.Part = v.id
	judged := sent.JudgedMilli()
	p, doubt := v.partMeant(judged)
	if doubt != 0 {
		return Placed{LabelDoubt: doubt}, v.err
	}
	if judged != 0 || p != nil && !l.Behind {
		sent.Taken = nil
	}
	unbound := v.unboundNear(judged, p)
	if p == nil {
		return l.followUnbound(sent, unbound), v.err
	}
	sent.Judged, sent.Match = time.UnixMilli(p.nearest(cmp.Or(judged, p.judged))).UTC(), part.Inferred
	if p.has(judged) {
		sent.Match = part.Exact
	}
	placed := follow(sent, judged != 0, p.rivalsOf(&sent), slices.Concat(p.labels, unbound))
	placed.Disputed = placed.Disputed && (sent.SecondLook || p.disputedFor(sent.Model, v.id))
	models := p.appendModels(nil)
	speaks := func(model fleet.ModelName) bool { return speaksOf(&sent, model, len(models) > 1) }
	placed.Unattributed = p.leavesUnattributed(&sent, placed, v.id)
	for _, model := range models {
		if sent.Model == "" && speaks(model) { // it gives way to the labels that name the model, which its sender must hear
			own, _ := p.ownLabels(model)
			against := follow(sent, judged != 0, own, nil)
			placed.Contradicted = placed.Contradicted || against.Contradicted
			placed.Disputed = placed.Disputed || against.Disputed
		}
	}
	placed.Part, placed.Exact = *p, sent.Match == part.Exact
	return placed, v.err
}

// Disputed reports whether a bound label is.
func (l *Line) Disputed(bound part.Label) (bool, error) {
	v := l.open(part.NormalID(bound.Part))
	p := v.find(bound.JudgedMilli())
	return p != nil && p.disputedFor(bound.Model, v.id), v.err
}

// PartOf returns the time of the first view of a label's part, or the label's own if it has none.
func (l *Line) PartOf(label part.Label) (int64, error) {
	v := l.open(part.NormalID(label.Part))
	if p := v.find(label.JudgedMilli()); p != nil {
		return p.judged, v.err
	}
	return label.JudgedMilli(), v.err
}

// partMeant returns the part for a sender's time, which may be zero. With neither a part nor a doubt, the label is to wait.
func (v *view) partMeant(judged int64) (*Part, LabelDoubt) {
	if judged == 0 {
		switch p := v.latest(); {
		case v.Cameras.IDsComeRound, p != nil && v.unrested(p):
			return nil, NoRest
		case v.head.reused:
			return nil, SeveralParts
		default:
			return p, 0
		}
	}
	if p := v.find(judged); p != nil {
		return p, 0
	}
	switch p, doubt, byPlant := v.nearTo(judged); {
	case v.Behind && (doubt != 0 || byPlant): // a verdict that is still to come may have exactly that time
		return nil, 0
	case doubt != 0:
		return nil, doubt
	default:
		return p, 0
	}
}

// unrested also holds in the first lap of ids that are known to come round. The second would take an inexact label back.
func (v *view) unrested(p *Part) bool { return p.overrun || v.Cameras.IDsComeRound || v.hasLaps(p) }

// aMinute is how far out a label's time may be, if it is within Rest of two parts.
const aMinute = int64(time.Minute / time.Millisecond)

// nearTo returns the part for a time that is no verdict's own. A sender may have read it off the clock of the part's node,
// or off the plant's, and byPlant says that only the latter fits.
func (v *view) nearTo(judged int64) (_ *Part, _ LabelDoubt, byPlant bool) {
	parts := slices.DeleteFunc(v.around(judged), func(p *Part) bool { return p.distance(judged) > rest && apart(judged, p.byPlant()) > rest })
	if len(parts) == 0 && v.latest() == nil {
		return nil, 0, false
	} else if len(parts) == 0 {
		return nil, NoSuchTime, false
	}
	best := slices.MinFunc(parts, func(a, b *Part) int { return cmp.Compare(a.distance(judged), b.distance(judged)) })
	switch {
	case v.unrested(best):
		return nil, NoRest, false
	case len(parts) > 1 && best.distance(judged) > aMinute:
		return nil, BetweenParts, false
	}
	return best, 0, best.distance(judged) > rest
}

// unboundNear returns the labels that have no part here, and may turn out to be for the same as one with that time or part.
func (v *view) unboundNear(judged int64, p *Part) (labels []part.Entry) {
	for _, b := range v.head.bare {
		if b.Judged.IsZero() {
			labels = append(labels, b.Entry)
		}
	}
	if p != nil {
		judged = cmp.Or(judged, p.judged)
	} else if judged == 0 && !v.Reuses {
		judged = v.lastAwaited()
	}
	if v.head.awaited && judged != 0 {
		for _, s := range v.periodsAround(judged) {
			labels = append(labels, s.waiting...)
		}
	}
	return labels
}

// followUnbound is follow for a label whose record has not come. A bare id that has waited for long may have been mistyped,
// and must not keep out the true label of the part that has got the id since.
func (l *Line) followUnbound(sent part.Entry, unbound []part.Entry) Placed {
	judged := sent.JudgedMilli()
	var surely, maybe Part
	for _, e := range unbound {
		if judged != 0 && e.JudgedMilli() != judged || e.Model != sent.Model || e.Match == part.Ambiguous {
			continue
		}
		if e.JudgedMilli() != judged { // it names a record that this agent lacks
			maybe.labels = append(maybe.labels, e)
			continue
		}
		// A part that was judged between two bare ids would fit only the second.
		elapsed, known := between(e.Taken, sent.Taken)
		if judged != 0 || known && elapsed < timelineSlack/2 || l.Complete && e.SaysTheSame(sent.Label) {
			surely.labels = append(surely.labels, e)
		}
		if judged != 0 || elapsed <= Rest {
			maybe.labels = append(maybe.labels, e)
		}
	}
	placed := follow(sent, judged != 0, &surely, unbound)
	placed.Contradicted = placed.Contradicted || contradicts(standing(maybe.labels, sent.SecondLook), &sent)
	return placed
}

func contradicts(stands outcome, sent *part.Entry) bool {
	return !sent.Correction && !sent.Challenge && stands.settled() && stands.defective != sent.Defective
}

// follow weighs a label against those of its part. If it is news, it names all that are known, which it comes after.
// dated says that its sender gave a time.
func follow(sent part.Entry, dated bool, p *Part, known []part.Entry) (placed Placed) {
	stands, looks := p.outcomes()
	if sent.SecondLook {
		stands = looks
	}
	placed.Contradicted, placed.Disputed = contradicts(stands, &sent), stands.disputed && !sent.Correction && !sent.Challenge
	if original, repeats := p.repeated(&sent, dated, stands); repeats {
		placed.Entry = original
		return placed
	}
	latest := map[uint64]uint64{}
	for i := range known {
		e := &known[i]
		for _, id := range append(slices.Clip(e.After), e.Original().ID) {
			latest[id.Origin] = max(latest[id.Origin], id.Number)
		}
		// The list of a part's labels is ordered by this.
		sent.Received = max(sent.Received, e.Received+1)
	}
	for _, origin := range slices.Sorted(maps.Keys(latest)) {
		sent.After = append(sent.After, part.EntryID{Origin: origin, Number: latest[origin]})
	}
	placed.Entry, placed.New = sent, true
	return placed
}

// repeated returns a stored label that leaves the sent one nothing to add. A correction without a key is never a repeat,
// even of the one that stands: the other agent may have taken another since.
func (p *Part) repeated(sent *part.Entry, dated bool, stands outcome) (_ part.Entry, repeats bool) {
	// A label that may yet be taken back must not swallow one that names its part.
	reliable := func(e *part.Entry) bool { return !provisional(e) || !dated }
	for i := range p.labels {
		e := &p.labels[i]
		if e.SaysTheSame(sent.Label) && e.Challenge == sent.Challenge && e.Sending == sent.Sending && (!sent.Correction || sent.Sending != 0) && reliable(e) {
			return *e, true
		}
	}
	switch {
	case len(stands.live) == 0 || sent.Challenge:
		return part.Entry{}, false
	case sent.Correction:
		return stands.live[0], slices.Contains(p.forgotten, keyOf(sent))
	}
	first := stands.live[0]
	addsClass := sent.Class != "" && stands.class == "" && !first.Correction && (stands.defective || stands.disputed)
	addsDefect := stands.defective && sent.Model == "" && slices.ContainsFunc(sent.Owners, func(m fleet.ModelName) bool { return p.classOf(m, stands) == "" })
	return first, !addsClass && !addsDefect && reliable(&first)
}
