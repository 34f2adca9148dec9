package swap

import (
	"testing"
	"time"
)

// dutyBesideASlowVersion is that of a node which takes v3 while v1 stands in for v2.
func dutyBesideASlowVersion(t *testing.T) Duty { return besideASlowVersion(t).orders.Duties[""] }

func besideASlowVersion(t *testing.T) *script {
	s := onV2(t)
	s.track().SlowedDown(s.now, "v2")
	s.step()
	s.loads("v2")
	s.serves("v2")
	s.track().SlowedDown(s.now, "v2")
	s.step()
	s.marks("v1", true)
	s.try("v3")
	return s
}

func TestTheGateComparesNoCandidateWithASlowVersionsStandIn(t *testing.T) {
	if d := dutyBesideASlowVersion(t); d.Version == "v3" && d.Second == "v1" {
		t.Errorf("the node has the duty %+v", d)
	}
}

func TestACandidateThatComesWhileASlowVersionRestsIsComparedWithItOrMarked(t *testing.T) {
	if d := dutyBesideASlowVersion(t); d.Version == "v3" && d.Second != "v2" && !d.Reinspect {
		t.Errorf("the node has the duty %+v", d)
	}
}

func TestACandidateIsComparedWithTheSlowVersionOnceThatHasRested(t *testing.T) {
	s := besideASlowVersion(t)
	if d := s.orders.Duties[""]; d.Fallback != "v1" {
		t.Errorf("a rollback would find nothing loaded: %+v", d)
	}
	s.wait(time.Minute)
	s.confirm()
	s.loads("v2")
	if d := s.orders.Duties[""]; d.Version != "v3" || d.Second != "v2" || d.Reinspect {
		t.Errorf("the node has the duty %+v", d)
	}
}

func TestASlowVersionHasAFallbackToLeaveForUnderAHold(t *testing.T) {
	s := onV2(t)
	s.try("v3")
	s.promote()
	s.hold()
	s.serves("v2")
	s.wait(preloadDelay)
	s.track().NeedsFallback(s.now)
	s.step()
	s.loads("v1")
	if d := s.orders.Duties[""]; d.Version != "v2" || d.Fallback != "v1" {
		t.Fatalf("the node has the duty %+v, and leaves a slow version only for a loaded fallback", d)
	}

	// The held version gives second opinions again once the parts have time.
	s.wait(slowFor)
	s.loads("v3")
	if d := s.orders.Duties[""]; d.Version != "v2" || d.Second != "v3" {
		t.Errorf("the node has the duty %+v", d)
	}
}
