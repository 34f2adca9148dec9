package rollout

import (
	"testing"

	"kestrel/internal/plan"
	"kestrel/internal/platform/knownissue"
)

func TestANewPlantDoesNotStartOnAVersionThatTheFleetHolds(t *testing.T) {
	s := shipWithout(t, founded(t, grid(1, 1)), "v2")
	s = commit(t, s, HoldFleet{Release: s.Rollouts["v2"].Release, Seq: s.Seq})
	if len(s.Standing()) != 1 {
		t.Fatalf("the holds are %v", s.Standing())
	}
	next, _, err := s.Enact(request(ApplyFleet{File: fleetFile(t, grid(2, 1)), Initial: "v2"}))
	guarded := err != nil || next.HeldOn("p2/l1", next.LineReleases("p2/l1").Head())
	knownissue.Expect(t, guarded, "--initial v2 gives %v, and p2/l1 is guarded: %t", err, guarded)
}

func TestAHoldOutlastsThreeLaterReleases(t *testing.T) {
	s := shipWithout(t, founded(t, grid(1, 1)), "v2")
	s = commit(t, s, HoldFleet{Release: s.Rollouts["v2"].Release, Seq: s.Seq})
	for _, v := range []plan.Version{"v3", "v4", "v5", "v6"} {
		s = shipWithout(t, s, v)
	}
	s = commit(t, s, Rollback{Version: "v6", To: "v2"})
	knownissue.Expect(t, s.serves("p1/l1") != "v2", "the line serves v2, whose hold nobody has lifted")
}
