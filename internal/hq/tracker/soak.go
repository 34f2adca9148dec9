package tracker

import (
	"cmp"
	"time"

	"kestrel/internal/fleet"
)

// waveWatch follows how long the lines of one wave have worked.
type waveWatch struct {
	number int
	// began is when this leader first saw the wave, or last saw it paused or waiting for a window.
	began time.Duration
	// judged counts each line's parts in the wave.
	judged map[fleet.LineID]int64
	// lines has the required lines. Each soaks by itself, since they may run in different shifts.
	lines map[fleet.LineID]*lineWork
	// soaked is the least that a required line has soaked.
	soaked time.Duration
	// kept has when this leader last saw each line wait for a start that HQ withheld.
	kept map[fleet.LineID]time.Duration
	// last is the latest look at its required nodes.
	last lastAssessment
	// shown has the required nodes that this leader has seen run the candidate in the wave.
	shown map[fleet.NodeID]bool
}

// lineWork dates a line's latest parts. Counts that grow may have waited hours behind a cut link, so their arrival says
// nothing. But what was missing from counts that were complete up to some date was judged after it.
type lineWork struct {
	judged int64
	// complete is the date up to which judged is complete, and after one after which the line has judged a part.
	complete, after time.Duration
	// seen times its work by when its counts grow, and dated by their dates. The lesser counts: a backlog that trickles in
	// fools the first, and a short rest between two dates the second.
	seen, dated workMeter
}

func (l *lineWork) soaked() time.Duration { return min(l.seen.sum, l.dated.sum) }

// workMeter adds up the time between a line's batches of parts.
type workMeter struct {
	// last is the time of the last batch, or never if the latest step found the line idle. stride is the time before that one.
	sum, last, stride time.Duration
	// pace is the time that a part takes. A batch on either side of a break counts only for what its parts took.
	pace    time.Duration
	pending pendingWork
}

// pendingWork is the rest of the last batch's time, and its pace. They count once the next batch shows that no break had begun.
type pendingWork struct{ time, pace time.Duration }

// The time between two batches counts up to twice the time before, since more is a break. That limit is at most longestStride,
// and at least what a line that never rests may show: its counts come every few seconds, and its nodes renew their dates
// every ten or so.
const seenStride, datedStride, longestStride = 5 * time.Second, 20 * time.Second, time.Minute

// add counts a batch of so many parts, or zero if the times do not say when those were judged.
func (m *workMeter) add(batch, usual time.Duration, parts int64) {
	if m.last == never || batch <= m.last {
		return
	}
	stride, limit := batch-m.last, max(2*m.stride, usual)
	if stride <= limit {
		m.sum += m.pending.time
		m.pace = cmp.Or(m.pending.pace, m.pace)
	}
	most := min(stride, limit, longestStride)
	worked := min(most, cmp.Or(cmp.Or(m.pace, m.pending.pace)*time.Duration(parts), most))
	m.sum += worked
	m.last, m.stride, m.pending = batch, stride, pendingWork{}
	if stride <= limit && parts > 0 {
		m.pending = pendingWork{time: most - worked, pace: most / time.Duration(parts)}
	}
}

// lineState is how a required line stands at one step.
type lineState struct {
	id fleet.LineID
	// working says that its required nodes run the candidate, and that it has lately judged parts with it.
	working bool
	// held says that it should give the verdicts with the candidate by now, and a hold keeps that in shadow.
	held bool
}

func (w *waveWatch) line(id fleet.LineID) *lineWork {
	if w.lines[id] == nil {
		w.lines[id] = &lineWork{complete: never, after: never, seen: workMeter{last: never}, dated: workMeter{last: never}}
	}
	return w.lines[id]
}

// hasShown notes whether a node runs the candidate now, and reports whether it has in this wave.
func (w *waveWatch) hasShown(id fleet.NodeID, runs bool) bool {
	if runs {
		w.shown[id] = true
	}
	return w.shown[id]
}

// note dates the line's parts, given the date up to which its counts are now complete.
func (w *waveWatch) note(id fleet.LineID, complete, now time.Duration) *lineWork {
	line := w.line(id)
	if judged := w.judged[id]; judged > line.judged {
		line.after = max(line.after, line.complete)
		line.seen.add(now, seenStride, judged-line.judged)
		line.dated.add(line.after, datedStride, 0)
	}
	line.judged, line.complete = w.judged[id], complete
	return line
}

// tick runs the meters of the working lines, and stops the others'.
func (w *waveWatch) tick(required []lineState, now time.Duration) {
	for i, state := range required {
		line := w.line(state.id)
		switch {
		case !state.working, state.held:
			line.seen.last, line.dated.last = never, never
			line.seen.pending = pendingWork{}
		case line.seen.last == never:
			line.seen.last, line.dated.last = now, line.complete
		}
		if i == 0 || line.soaked() < w.soaked {
			w.soaked = line.soaked()
		}
	}
}

func (w *waveWatch) age(now time.Duration) time.Duration {
	if w.began == never {
		return 0
	}
	return now - w.began
}
