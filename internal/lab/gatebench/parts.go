package gatebench

import (
	"cmp"
	"slices"
	"time"

	"kestrel/internal/gate"
)

// skew is how far the clocks of a line's nodes differ.
const skew = time.Second

// lag is the most by which a node's records reach the agent after those of its line mates.
const lag = 5 * time.Second

// arrival is a lot whose record is on its way to the agent.
type arrival struct {
	lot
	at time.Time
}

// produce runs a line of the uniform fleet for one step. The agent gets each node's records with a lag of their own.
func (w *world) produce(l *line) {
	w.arrivals = w.arrivals[:0]
	w.draw(l)
	var lags [nodesPerLine]time.Duration
	for i := range lags {
		lags[i] = time.Duration(w.random.Int64N(int64(lag)))
	}
	for i := range w.arrivals {
		w.arrivals[i].at = w.arrivals[i].part.At.Add(lags[w.random.IntN(nodesPerLine)])
	}
	slices.SortStableFunc(w.arrivals, func(a, b arrival) int { return cmp.Compare(a.at.UnixNano(), b.at.UnixNano()) })
	for i := range w.arrivals {
		a := &w.arrivals[i].lot
		if a.part.Want() == gate.WantNothing && !a.defective {
			l.plant.watch.UpdateMany(&gate.Observation{}, &a.part, a.n)
		} else {
			l.plant.watch.Update(gate.Observation{}, a.part)
		}
		w.send(*a)
	}
}

// draw draws a step's defective and rejected parts one by one, and the good ones between them.
func (w *world) draw(l *line) {
	runs := l.defectRate / float64(w.runLength)
	if w.surges && w.surging {
		runs *= 4
	}
	byCandidate := w.falseRejects
	if w.recall == 0 {
		byCandidate = 0
	}
	rejects := w.falseRejects + byCandidate*(1-w.falseRejects)
	recall, baselineRecall := w.recalls(l)
	good, defective := w.ofGoods(byCandidate, false), w.ofDefects(recall, baselineRecall)
	if w.calibrated {
		rejects = good.ofEither()
	}
	start, end := int64(w.now*partsPerSecond), int64((w.now+w.step)*partsPerSecond)
	for done := start; ; l.next += 1 + w.skip(runs+rejects) {
		w.passGood(l, done, min(l.next, end))
		if l.next >= end {
			return
		}
		draw := w.random.Float64() * (runs + rejects)
		candidate, baseline, parts := gate.Reject, gate.Pass, 1
		switch {
		case w.calibrated && draw < runs:
			candidate, baseline = defective.at(draw / runs)
			parts = w.runLength
		case w.calibrated:
			candidate, baseline = good.at(draw - runs)
		case draw < runs*w.hard:
			candidate, parts = gate.Pass, w.runLength
		case draw < runs:
			candidate, baseline, parts = w.opinion(recall/(1-w.hard)), w.opinion(baselineRecall/(1-w.hard)), w.runLength
		case draw < runs+w.falseRejects:
			candidate, baseline = w.opinion(byCandidate), gate.Reject
		}
		for i := range parts {
			if i > 0 {
				w.passGood(l, l.next+1, l.next+w.runStride)
				l.next += w.runStride
			}
			at := timeOf(l.next).Add(time.Duration(l.next%nodesPerLine) * skew / nodesPerLine)
			w.judge(l, w.observe(l, at, candidate, baseline), draw < runs)
		}
		done = l.next + 1
	}
}

// at returns the opinions that a draw between zero and one stands for.
func (c chances) at(draw float64) (candidate, baseline gate.Opinion) {
	return gate.OpinionOf(draw < c.both || draw >= c.ofBaseline() && draw < c.ofEither()), gate.OpinionOf(draw < c.ofBaseline())
}

// recalls returns the two versions' recall on the line at present.
func (w *world) recalls(l *line) (candidate, baseline float64) {
	switch {
	case w.drifts && w.drifted:
		return driftedRecall, driftedRecall
	case w.worse(l):
		return w.recall, baselineRecall
	}
	return baselineRecall, baselineRecall
}

func timeOf(position int64) time.Time {
	return clock(0).Add(time.Duration(position) * time.Second / partsPerSecond)
}

func (w *world) opinion(rejects float64) gate.Opinion {
	return gate.OpinionOf(w.random.Float64() < rejects)
}

// passGood takes the good parts between two positions, which both versions pass.
func (w *world) passGood(l *line, from, to int64) {
	if to <= from {
		return
	}
	part := w.observe(l, timeOf(from), gate.Pass, gate.Pass)
	w.arrivals = append(w.arrivals, arrival{lot: lot{line: l, part: part, n: to - from}})
}

func (w *world) judge(l *line, part gate.Observation, defective bool) {
	lost := defective && part.Candidate == gate.Pass && part.Baseline == gate.Reject
	if w.shed > 0 && !part.Shadow && w.random.Float64() < w.shed {
		part.Baseline = gate.NoOpinion
	}
	verdict, second := opinions(&part)
	if lost && verdict == gate.Pass && (!gate.Reinspect(verdict, second) || !w.diverts) {
		w.shipped++
	}
	if lost {
		w.lost++
	}
	w.arrivals = append(w.arrivals, arrival{lot: lot{line: l, part: part, n: 1, defective: defective}})
}
