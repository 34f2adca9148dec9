package node

import "kestrel/oip"

const (
	// maxSeconds bounds the second opinions in progress, so that a slow model cannot pile up work. maxSecondBytes bounds
	// their frames, so that one which hangs leaves memory for the verdicts.
	maxSeconds, maxSecondBytes = 16, oip.MaxBodyMemory / 3
	// runLength is how many parts in a row get a second opinion, and runLate how many late verdicts among them start a pause.
	runLength, runLate = 20, 3
	// maxPause leaves one part in sixteen with a second opinion under any pressure, so that evidence keeps coming.
	maxPause = 15 * runLength
)

// share decides which parts are scored twice, before anything is known of them. It is all of them unless verdicts are
// late, and then runs of them with pauses between.
//
// They come in runs so that both versions meet the same queue. Given one part in sixteen, the second version would never
// wait, and would look faster than an equal one that serves.
type share struct {
	running, bytes int
	// seen and late count the verdicts of the current run.
	seen, late int
	// pause is the length of the last pause, and skip what is left of it.
	pause, skip int
	// missed is a moving average of the share of second opinions that came too late for their verdicts.
	missed float64
	// secondWasLate says that the last second opinion came after the deadline, or was refused.
	secondWasLate bool
}

// admit reports whether this part gets a second opinion. If so, call done when that has ended.
func (s *share) admit(size int) bool {
	if s.skip > 0 {
		s.skip--
		return false
	}
	if s.running >= maxSeconds || s.bytes+size > maxSecondBytes {
		return false
	}
	s.running++
	s.bytes += size
	return true
}

func (s *share) done(size int, verdictLate, secondInTime bool) {
	s.running--
	s.bytes -= size
	s.missed -= s.missed / 8
	if !secondInTime {
		s.missed += 1.0 / 8
	}
	s.seen++
	if verdictLate {
		s.late++
	}
	if s.seen < runLength {
		return
	}
	if s.late >= runLate {
		s.pause = min(2*s.pause+runLength, maxPause)
	} else {
		s.pause = 0
	}
	s.skip, s.seen, s.late = s.pause, 0, 0
}

// worthWaiting is false while hardly any second opinion comes in time, so that no verdict is held back for nothing.
func (s *share) worthWaiting() bool { return s.missed < 0.9 }
