package gate

import "math"

// fewLabels is the number of labels on one kind of disagreement below which a line's own share labelled is mostly chance.
const fewLabels = 20

// tilt returns how many times more often the plant has labelled a window's parts that only the incumbent rejected than
// those that only the candidate did, or zero if too few labels tell. It is Mantel and Haenszel's ratio, which holds even if
// some lines get far more labels than others.
func (w *window) tilt() float64 {
	var dropped, added, labels float64
	for i := range w.Lines {
		d, a := &w.Lines[i].Cells[onlyIncumbent], &w.Lines[i].Cells[onlyCandidate]
		if d.Judged > 0 && a.Judged > 0 {
			dropped += d.labels() * float64(a.Judged) / float64(d.Judged+a.Judged)
			added += a.labels() * float64(d.Judged) / float64(d.Judged+a.Judged)
			labels += d.labels() + a.labels()
		}
	}
	if labels < fewLabels || dropped == 0 || added == 0 {
		return 0
	}
	return dropped / added
}

// shares is the share of each kind's parts that counts in a comparison.
type shares struct{ dropped, added, joint float64 }

// shares weights the two kinds of disagreement to the one with the lower share labelled. Where a line has few labels, that
// would waste a third of them on chance, so it takes the plant's tilt instead, unless its own labels speak against that.
func (s *scale) shares() shares {
	d, a := &s.Cells[onlyIncumbent], &s.Cells[onlyCandidate]
	if s.tilt == 0 || d.Judged <= 0 || a.Judged <= 0 || min(d.labels(), a.labels()) >= fewLabels || !s.fitsTilt() {
		lowest := s.coverage(onlyIncumbent, onlyCandidate)
		return shares{lowest, lowest, lowest}
	}
	dropped, added := d.labels()*min(1, 1/s.tilt), a.labels()*min(1, s.tilt)
	return shares{dropped / float64(d.Judged), added / float64(a.Judged), (dropped + added) / float64(d.Judged+a.Judged)}
}

// fitsTilt reports whether the line's labels, in the window and lately, fall on the two kinds as the plant's do, within chance.
func (s *scale) fitsTilt() bool {
	const deviations = 2.5
	fits := func(dropped, added, droppedParts, addedParts float64) bool {
		n, p := dropped+added, s.tilt*droppedParts/(s.tilt*droppedParts+addedParts)
		unlabelled := max(0, 1-n/(droppedParts+addedParts))
		return math.Abs(dropped-n*p) <= deviations*math.Sqrt(n*p*(1-p)*unlabelled)
	}
	d, a, h := &s.Cells[onlyIncumbent], &s.Cells[onlyCandidate], s.habits
	return fits(d.labels(), a.labels(), float64(d.Judged), float64(a.Judged)) && fits(
		d.labels()+h.Labelled[onlyIncumbent], a.labels()+h.Labelled[onlyCandidate],
		float64(d.Judged)+h.Judged[onlyIncumbent], float64(a.Judged)+h.Judged[onlyCandidate])
}
