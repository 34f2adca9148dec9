package tracker

import (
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
	// shown has the required nodes that this leader has seen run the candidate in the wave.
	shown map[fleet.NodeID]bool
}

// lineWork dates a line's latest parts. Counts that grow may have waited hours behind a cut link, so their arrival says
// nothing. But what was missing from counts that were complete up to some date was judged after it.
type lineWork struct {
	judged int64
	// complete is the date up to which judged is complete, and after one after which the line has judged a part.
	complete, after time.Duration
	// soaked is how long the line has worked, up to soakedTo. That is never if the latest step found it idle.
	soaked, soakedTo time.Duration
	// stride is the time between its last two batches of parts.
	stride time.Duration
}

// lineState is how a required line stands at one step.
type lineState struct {
	id fleet.LineID
	// working says that its required nodes run the candidate, and that it has lately judged parts with it.
	working bool
}

func (w *waveWatch) line(id fleet.LineID) *lineWork {
	if w.lines[id] == nil {
		w.lines[id] = &lineWork{complete: never, after: never, soakedTo: never}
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
func (w *waveWatch) note(id fleet.LineID, complete time.Duration) *lineWork {
	line := w.line(id)
	if judged := w.judged[id]; judged > line.judged {
		line.after = max(line.after, line.complete)
	}
	line.judged, line.complete = w.judged[id], complete
	return line
}

// The time between two batches of parts counts as soak up to twice the time before, since more is a break. That limit is
// kept between these.
const shortestStride, longestStride = 5 * time.Second, time.Minute

// tick counts the time between a working line's batches of parts as soak.
func (w *waveWatch) tick(required []lineState) {
	for i, state := range required {
		line := w.line(state.id)
		switch {
		case !state.working:
			line.soakedTo = never
		case line.soakedTo == never:
			line.soakedTo = line.complete
		case line.after > line.soakedTo:
			stride := line.after - line.soakedTo
			line.soaked += min(stride, max(2*line.stride, shortestStride), longestStride)
			line.soakedTo, line.stride = line.after, stride
		}
		if i == 0 || line.soaked < w.soaked {
			w.soaked = line.soaked
		}
	}
}

func (w *waveWatch) age(now time.Duration) time.Duration {
	if w.began == never {
		return 0
	}
	return now - w.began
}
