package rollout

import (
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// liftedV3 has a line that a hold of v3 has sent to v2, and that has not returned since the lift.
func liftedV3(t *testing.T) *State {
	s := shipWithout(t, shipWithout(t, founded(t, grid(1, 1)), "v2"), "v3")
	s = commit(t, s, HoldFleet{Release: s.Rollouts["v3"].Release, Seq: s.Seq})
	return commit(t, s, Lift{Version: "v3", Scope: fleet.Everything})
}

func TestRollbackToMovesALineThatHasNotReturnedFromAHold(t *testing.T) {
	s := answers(t, liftedV3(t), Rollback{Version: "v2", To: "v3"}, "will serve v1 until v3 has loaded")
	if head := s.Releases(fleet.TrackID{Line: "p1/l1"}).Head(); head.Version != "v3" || head.Stage() != plan.Chosen || head.AwaitsTake() {
		t.Errorf("the line needs HQ's word to serve %+v", head)
	}
}

func TestANewLineHasNoHoldToReturnFrom(t *testing.T) {
	s := commit(t, liftedV3(t), ApplyFleet{File: fleetFile(t, grid(1, 2))})
	if head := s.Releases(fleet.TrackID{Line: "p1/l2"}).Head(); head.Version != "v3" || head.AwaitsTake() {
		t.Errorf("the new line has %+v", head)
	}
}
