package tracker

import (
	"maps"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
)

const sampleEvery = 10 * time.Minute

// waveWatch follows how long the lines of one wave have worked, and how fast.
type waveWatch struct {
	number int
	sums   map[fleet.LineID]sum
	// lines has the required lines. Each soaks by itself, since they may run in different shifts.
	lines map[fleet.LineID]*lineWork
	// soaked is the least that a required line has soaked.
	soaked time.Duration
	// samples has the sums at up to two earlier dates, oldest first.
	samples []sample
	// tickedAt is the date of the latest step.
	tickedAt time.Duration
}

// sum is a line's counts in one wave.
type sum struct{ judged, defects int64 }

type sample struct {
	at   time.Duration
	sums map[fleet.LineID]sum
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
	if judged := w.sums[id].judged; judged > line.judged {
		line.judged, line.after = judged, max(line.after, line.complete)
	}
	line.complete = complete
	return line
}

// tick counts the time since the last step as soak for each line that was working at both ends of it.
func (w *waveWatch) tick(required []lineState, now time.Duration) {
	w.tickedAt = now
	anyWorking := false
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
			line.workingAt, anyWorking = now, true
		}
		if i == 0 || line.soaked < w.soaked {
			w.soaked = line.soaked
		}
	}
	if n := len(w.samples); anyWorking && (n == 0 || now-w.samples[n-1].at >= sampleEvery) {
		w.samples = append(w.samples[max(0, n-1):], sample{now, maps.Clone(w.sums)})
	}
}

// addPaces notes the rates of a wave that has not passed. A young one may have no labels only because they come late.
func (w *waveWatch) addPaces(to map[fleet.LineID]rollout.Pace) {
	for line, pace := range w.paces(w.tickedAt) {
		if pace.Defects > 0 || w.soaked >= sampleEvery {
			to[line] = pace
		}
	}
}

// paces returns each line's recent rates, or nil if it is too early to tell.
func (w *waveWatch) paces(now time.Duration) map[fleet.LineID]rollout.Pace {
	if len(w.samples) == 0 || now-w.samples[0].at < time.Second {
		return nil
	}
	hours := (now - w.samples[0].at).Hours()
	rate := func(n int64) float64 { return float64(int64(float64(max(0, n))/hours*100)) / 100 }
	paces := make(map[fleet.LineID]rollout.Pace, len(w.sums))
	for line, s := range w.sums {
		before := w.samples[0].sums[line]
		paces[line] = rollout.Pace{Parts: rate(s.judged - before.judged), Defects: rate(s.defects - before.defects)}
	}
	return paces
}
