package swap

import (
	"slices"
	"testing"
	"time"

	"kestrel/internal/health"
)

func TestRunnersThatAreAllKilledTwiceLeaveNoNodeTwoReleasesBackUnmarked(t *testing.T) {
	s := onV2(t)
	s.try("v3")
	s.promote()
	killAll := func() {
		for _, v := range s.orders.Loaded {
			s.track().Crashed(s.now, v)
		}
		s.step()
	}
	killAll()
	s.loads("v3")
	s.wait(preloadDelay)
	s.loads("v2")
	killAll()
	s.loads("v1")
	s.marks("v1", true)
	s.reportsStandIn(true)
	s.wait(time.Minute)
	s.loads("v3")
	s.marks("v3", false)

	s.wait(preloadDelay)
	s.loads("v2")
	s.crash("v3")
	s.marks("v2", false)
	s.reportsStandIn(false)
}

func TestANodeOnItsLastResortSaysThatItMarksEveryVerdict(t *testing.T) {
	for _, slots := range []bool{twoSlots, oneSlot} {
		onLastResort(t, slots).reportsStandIn(true)
	}
}

func (s *script) reportsStandIn(want bool) {
	s.Helper()
	if r := s.report(); slices.Contains(r.Impairments, health.StandIn) != want {
		s.Fatalf("the node reports %+v", r)
	}
}
