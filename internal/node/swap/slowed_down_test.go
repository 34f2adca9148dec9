package swap

import (
	"testing"

	"kestrel/internal/platform/knownissue"
)

func TestACandidateThatComesWhileASlowVersionRestsIsComparedWithItOrMarked(t *testing.T) {
	s := onV2(t)
	s.track().SlowedDown(s.now, "v2")
	s.step()
	s.loads("v2")
	s.serves("v2")
	s.track().SlowedDown(s.now, "v2")
	s.step()
	s.marks("v1", true)
	s.try("v3")
	d := s.orders.Duties[""]
	knownissue.Expect(t, d.Version != "v3" || d.Second == "v2" || d.Reinspect, "the node has the duty %+v", d)
}

func TestASlowVersionHasAFallbackToLeaveForUnderAHold(t *testing.T) {
	s := onV2(t)
	s.try("v3")
	s.promote()
	s.hold()
	s.serves("v2")
	s.wait(preloadDelay)
	d := s.orders.Duties[""]
	knownissue.Expect(t, d.Fallback != "" || s.orders.Load.Version == "v1", "the node has the duty %+v, and leaves a slow version only for a loaded fallback", d)
}
