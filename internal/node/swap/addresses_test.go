package swap

import (
	"slices"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
)

func TestANodeThatWasCurrentFindsItsMateAfterAPowerCut(t *testing.T) {
	powerCut := func(beforeSave bool) (wasCurrent, callsMate bool) {
		s := serving(t, twoSlots)
		s.frozen = beforeSave
		answer := s.confirmation()
		answer.Addresses = map[fleet.NodeID]string{mate: "mate"}
		s.hear(answer, s.plan)
		wasCurrent = s.node.Poll(s.now, 0).Poll.Report.State == health.Current

		s.node, s.frozen = New(s.now, self, 1, 2, s.disk), false
		for range time.Minute / HailPace {
			s.wait(HailPace)
			callsMate = callsMate || slices.Contains(s.orders.Hail.Addrs, "mate")
		}
		return wasCurrent, callsMate
	}
	if wasCurrent, callsMate := powerCut(false); !wasCurrent || !callsMate {
		t.Fatalf("with the address saved, it was current: %v, and calls its mate: %v", wasCurrent, callsMate)
	}
	wasCurrent, callsMate := powerCut(true)
	if wasCurrent && !callsMate {
		t.Error("it was current, and does not call its mate")
	}
}
