package swap

import (
	"testing"

	"kestrel/internal/platform/knownissue"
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
	s.wait(spareDelay)
	s.loads("v2")
	killAll()
	s.loads(s.orders.Load.Version)
	d := s.orders.Duties[""]
	if d.Version == "" {
		t.Fatal("the node gives no verdicts")
	}
	knownissue.Expect(t, d.Version != "v1" || d.Reinspect, "the node serves %s with reinspect %v", d.Version, d.Reinspect)
}
