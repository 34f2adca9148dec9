package node

import "testing"

// seconds plays parts, and returns how many got a second opinion.
func seconds(s *share, parts int, verdictLate, secondInTime bool) (given int) {
	for range parts {
		if s.admit() {
			given++
			s.done(verdictLate, secondInTime)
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
