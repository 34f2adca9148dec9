package rollout

import (
	"strings"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/knownissue"
)

func TestANewPlantDoesNotStartOnAVersionThatTheFleetHolds(t *testing.T) {
	s := shipWithout(t, founded(t, grid(1, 1)), "v2")
	s = commit(t, s, HoldFleet{Release: s.Rollouts["v2"].Release, Seq: s.Seq})
	if len(s.Standing()) != 1 {
		t.Fatalf("the holds are %v", s.Standing())
	}
	grow := ApplyFleet{File: fleetFile(t, grid(2, 1)), Initial: "v2"}
	if _, _, err := s.Enact(request(grow)); err == nil || !strings.Contains(err.Error(), "v2 is held there") {
		t.Fatalf("--initial v2 gives %v", err)
	}
	s = commit(t, commit(t, s, Lift{Version: "v2", Scope: fleet.Everything}), grow)
	if got := s.serves("p2/l1"); got != "v2" {
		t.Errorf("after the lift the new line serves %q", got)
	}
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
