package node

import (
	"testing"

	"kestrel/oip"
)

// seconds plays parts, and returns how many got a second opinion.
func seconds(s *share, parts int, verdictLate, secondInTime bool) (given int) {
	for range parts {
		if s.admit(1) {
			given++
			s.done(1, verdictLate, secondInTime)
		}
	}
	return given
}

func TestEveryPartGetsASecondOpinionUnlessVerdictsAreLate(t *testing.T) {
	var s share
	if got := seconds(&s, 1000, false, false); got != 1000 || s.worthWaiting() {
		t.Errorf("beside a slow second version, %d of 1000 parts got one, and verdicts wait for it: %v", got, s.worthWaiting())
	}
	seconds(&s, 1000, true, true)
	if got := seconds(&s, 3200, true, true); got != 200 || !s.worthWaiting() {
		t.Errorf("while verdicts were late, %d of 3200 parts got one, and verdicts wait for it: %v", got, s.worthWaiting())
	}
	seconds(&s, maxPause+runLength, false, true)
	if got := seconds(&s, 1000, false, true); got != 1000 {
		t.Errorf("afterwards, %d of 1000 parts got one", got)
	}
}

func TestSecondOpinionsThatHangLeaveMemoryForVerdicts(t *testing.T) {
	for _, frame := range []int{2448 * 2048 * 3, oip.MaxBody} {
		var s share
		held := 0
		for s.admit(frame) {
			held += frame
		}
		if held == 0 || held > oip.MaxBodyMemory/2 {
			t.Errorf("second opinions on frames of %d bytes hold %d", frame, held)
		}
		if s.done(frame, false, false); !s.admit(frame) {
			t.Errorf("a frame of %d bytes finds no room that another has left", frame)
		}
	}
}
