package gate

import (
	"cmp"
	"math"

	"kestrel/internal/health"
)

// fewLabels is the number of labels on one kind of disagreement below which a line's own share labelled is mostly chance.
const fewLabels = 20

// odds is Mantel and Haenszel's ratio of two kinds' shares labelled, which holds even if some lines get far more labels than others.
type odds struct{ over, under float64 }

// add takes one line's labels and parts of both kinds.
func (o *odds) add(labels, parts, otherLabels, otherParts float64) {
	if parts > tiny && otherParts > tiny {
		o.over += labels * otherParts / (parts + otherParts)
		o.under += otherLabels * parts / (parts + otherParts)
	}
}

// addGoods takes the labels that say good, among the parts that no label has shown to be defective. It deals so many
// further labels to both kinds alike, so that a few good labels cannot outweigh many defects.
func (o *odds) addGoods(c, other *cell, alike float64) {
	parts, otherParts := float64(c.Judged)-c.Found.First, float64(other.Judged)-other.Found.First
	alike /= max(tiny, parts+otherParts)
	o.add(c.Labelled-c.Found.First+alike*parts, parts, other.Labelled-other.Found.First+alike*otherParts, otherParts)
}

// ratio returns zero if nothing tells.
func (o odds) ratio() float64 {
	if o.over+o.under < tiny {
		return 0
	}
	return max(tiny, o.over) / max(tiny, o.under)
}

// tilt says how many times more often some lines' parts that only the incumbent rejected have a label than other kinds.
type tilt struct {
	// all sets them against those that only the candidate rejected. It is zero if too few labels tell.
	all float64
	// onJoint sets them against the joint rejects.
	onJoint odds
	// The others count only labels that say good: against those same parts, against the joint rejects, and the joint
	// rejects against those that only the candidate rejected.
	goods, goodsOnJoint, jointGoods odds
}

func tiltOf(lines ...*lineWindow) (t tilt) {
	var all odds
	var labels float64
	for _, l := range lines {
		d, a, j := &l.Cells[onlyIncumbent], &l.Cells[onlyCandidate], &l.Cells[both]
		if d.Judged > 0 && a.Judged > 0 {
			all.add(d.labels(), float64(d.Judged), a.labels(), float64(a.Judged))
			labels += d.labels() + a.labels()
		}
		t.onJoint.add(d.Labelled, float64(d.Judged), j.Labelled, float64(j.Judged))
		defects := d.Found.First + a.Found.First
		t.goods.addGoods(d, a, defects)
		t.goodsOnJoint.addGoods(d, j, defects)
		t.jointGoods.addGoods(j, a, defects)
	}
	if labels >= fewLabels && all.over > 0 && all.under > 0 {
		t.all = all.ratio()
	}
	return t
}

// shares is the share of each kind's parts that counts in a comparison.
type shares struct {
	dropped, added, joint float64
	// sureAgainst and sureFor are the shares of the lost and gained defects that do not rest on doubtful weights.
	sureAgainst, sureFor float64
}

// shares weights the two kinds of disagreement to the one with the lower share labelled. Where a line has few labels, that
// would waste a third of them on chance, so it takes the plant's tilt instead, unless its own labels speak against that.
func (s *scale) shares() shares {
	d, a := &s.Cells[onlyIncumbent], &s.Cells[onlyCandidate]
	if s.tilt.all == 0 || d.Judged <= 0 || a.Judged <= 0 || min(d.labels(), a.labels()) >= fewLabels || !s.fitsTilt() {
		lowest := s.coverage(onlyIncumbent, onlyCandidate)
		weight := func(k kind) float64 { return max(tiny, cmp.Or(s.weight(k, lowest), s.weight(both, lowest), 1)) }
		return shares{dropped: lowest, added: lowest, joint: lowest}.trusting(weight(onlyCandidate)/weight(onlyIncumbent), tiltOf(s.lineWindow))
	}
	dropped, added := d.labels()*min(1, 1/s.tilt.all), a.labels()*min(1, s.tilt.all)
	tilted := shares{dropped: dropped / float64(d.Judged), added: added / float64(a.Judged), joint: (dropped + added) / float64(d.Judged+a.Judged)}
	return tilted.trusting(s.tilt.all, s.tilt)
}

// trusting says how far weights that undo the given tilt can be trusted. They are right if the lab picks parts by verdict.
// If it sends its defects before its good parts, or only those, a kind with many good parts only seems to be labelled
// less often, and the plain counts are right. So a tilt is sure only as far as the labels that say good show it too.
func (s shares) trusting(undone float64, t tilt) shares {
	goods := cmp.Or(t.goods.ratio(), t.goodsOnJoint.ratio(), t.jointGoods.ratio(), 1)
	s.sureFor = min(1, max(1, goods)/undone)
	// A lab that picks by verdict favours the joint rejects as well. One that sends its good parts first does not.
	s.sureAgainst = min(1, undone/min(1, max(goods, t.onJoint.ratio())))
	return s
}

// between says how far weights can be trusted that set the defects of one kind of part against those of another. If either
// has no unlabelled part and no good one, nothing can tell, and they are. defects is how many labels the weights bear on.
func (s *scale) between(against, inFavour kind, defects float64) shares {
	c, other := &s.Cells[against], &s.Cells[inFavour]
	var t tilt
	if t.goods.addGoods(c, other, defects); t.goods.ratio() == 0 || c.labels() == 0 || other.labels() == 0 {
		return shares{sureAgainst: 1, sureFor: 1}
	}
	return shares{}.trusting(s.weight(inFavour, 1)/s.weight(against, 1), t)
}

// doubt marks what doubtful weights add to either side of a comparison.
func (s shares) doubt(b *health.Balance) {
	b.UnsureAgainst += (1 - s.sureAgainst) * (b.Against - b.UnsureAgainst)
	b.SkewedFor += (1 - s.sureFor) * (b.For - b.UnsureFor)
}

// fitsTilt reports whether the line's labels, in the window and lately, fall on the two kinds as the plant's do, within chance.
func (s *scale) fitsTilt() bool {
	const deviations = 2.5
	fits := func(dropped, added, droppedParts, addedParts float64) bool {
		n, p := dropped+added, s.tilt.all*droppedParts/(s.tilt.all*droppedParts+addedParts)
		unlabelled := max(0, 1-n/(droppedParts+addedParts))
		return math.Abs(dropped-n*p) <= deviations*math.Sqrt(n*p*(1-p)*unlabelled)
	}
	d, a, h := &s.Cells[onlyIncumbent], &s.Cells[onlyCandidate], s.habits
	return fits(d.labels(), a.labels(), float64(d.Judged), float64(a.Judged)) && fits(
		d.labels()+h.Labelled[onlyIncumbent], a.labels()+h.Labelled[onlyCandidate],
		float64(d.Judged)+h.Judged[onlyIncumbent], float64(a.Judged)+h.Judged[onlyCandidate])
}
