package tracker

import (
	"time"

	"kestrel/internal/fleet"
)

// waveWatch follows how long the lines of one wave have worked.
type waveWatch struct {
	number int
	// judged counts each line's parts in the wave.
	judged map[fleet.LineID]int64
	// lines has the required lines. Each soaks by itself, since they may run in different shifts.
	lines map[fleet.LineID]*lineWork
	// soaked is the least that a required line has soaked.
	soaked time.Duration
}

// lineWork dates a line's latest parts. Counts that grow may have waited hours behind a cut link, so their arrival says
// nothing. But what was missing from counts that were complete up to some date was judged after it.
type lineWork struct {
	judged int64
	// complete is the date up to which judged is complete, and after one after which the line has judged a part.
	complete, after time.Duration
	// soaked is how long the line has worked, up to the step at workingAt. That is never if the latest step found it idle.
	soaked, workingAt time.Duration
}

// lineState is how a required line stands at one step.
type lineState struct {
	id fleet.LineID
	// working says that its required nodes run the candidate, and that it has lately judged parts with it.
	working bool
	// silence is the longest among its required nodes that have fallen silent. So much of its soak was never seen.
	silence time.Duration
}

func (w *waveWatch) line(id fleet.LineID) *lineWork {
	if w.lines[id] == nil {
		w.lines[id] = &lineWork{complete: never, after: never, workingAt: never}
	}
	return w.lines[id]
}

// note dates the line's parts, given the date up to which its counts are now complete.
func (w *waveWatch) note(id fleet.LineID, complete time.Duration) *lineWork {
	line := w.line(id)
	if judged := w.judged[id]; judged > line.judged {
		line.judged, line.after = judged, max(line.after, line.complete)
	}
	line.complete = complete
	return line
}

// tick counts the time since the last step as soak for each line that was working at both ends of it.
func (w *waveWatch) tick(required []lineState, now time.Duration) {
	for i, state := range required {
		line := w.line(state.id)
		switch {
		case line.workingAt == never:
		case state.working:
			line.soaked += now - line.workingAt
		default:
			line.soaked = max(0, line.soaked-state.silence)
		}
		line.workingAt = never
		if state.working {
			line.workingAt = now
		}
		if i == 0 || line.soaked < w.soaked {
			w.soaked = line.soaked
		}
	}
}
