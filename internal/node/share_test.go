package node

import (
	"testing"

	"kestrel/internal/node/swap"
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
		if held == 0 || held > oip.MaxHeld/2 {
			t.Errorf("second opinions on frames of %d bytes hold %d", frame, held)
		}
		if s.done(frame, false, false); !s.admit(frame) {
			t.Errorf("a frame of %d bytes finds no room that another has left", frame)
		}
	}
}

func TestAShadowThatMakesVerdictsLateYieldsToThem(t *testing.T) {
	shadow, serving := swap.Duty{Version: "v1", Second: "v2", Newer: "v2"}, swap.Duty{Version: "v2", Second: "v1", Newer: "v2"}
	var s share
	const parts = 10_000
	given, late := 0, 0
	for range parts {
		sideBySide := !s.yields(shadow, 1)
		got := seconds(&s, 1, sideBySide, false)
		given += got
		if sideBySide {
			late += got
		}
	}
	if late > parts/100 || given < parts*98/100 {
		t.Errorf("of %d parts, %d were late and %d got a second opinion", parts, late, given)
	}
	if !s.yields(shadow, 1) || s.yields(serving, 1) || s.yields(shadow, 2) {
		t.Error("only a shadow may yield, and only on a node with no other part")
	}
	seconds(&s, (maxSpell+1)*runLength, false, true)
	seconds(&s, runLength, true, false)
	seconds(&s, 4*runLength, false, true)
	if s.yields(shadow, 1) {
		t.Error("one stall makes a shadow yield for long")
	}
}
