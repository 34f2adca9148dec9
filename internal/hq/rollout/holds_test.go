package rollout

import (
	"strings"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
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
	if got := s.serves(fleet.TrackID{Line: "p2/l1"}); got != "v2" {
		t.Errorf("after the lift the new line serves %q", got)
	}
}

func TestAHoldOutlastsThreeLaterReleases(t *testing.T) {
	s := shipWithout(t, founded(t, grid(1, 1)), "v2")
	s = commit(t, s, HoldFleet{Release: s.Rollouts["v2"].Release, Seq: s.Seq})
	for _, v := range []plan.Version{"v3", "v4", "v5", "v6"} {
		s = shipWithout(t, s, v)
	}
	// Recording a hold sweeps the old records.
	s = commit(t, s, HoldFleet{Release: s.Rollouts["v6"].Release, Seq: s.Seq})
	s = answers(t, s, Rollback{Version: "v6", To: "v2"}, "will serve v5, not v2: it is held there")
	if len(s.Standing()) > 0 || len(s.Plan("p1").Holds) != 1 {
		t.Errorf("behind v5, %v stand and the plan has %v", s.Standing(), s.Plan("p1").Holds)
	}
	lifted := commit(t, s, Lift{Version: "v2", Scope: fleet.Everything})
	answers(t, lifted, Rollback{Version: "v5", To: "v2"}, "v2 is now the good version")
	for _, v := range []plan.Version{"v5", "v4", "v3"} {
		s = commit(t, s, Rollback{Version: v})
	}
	if s.serves(fleet.TrackID{Line: "p1/l1"}) != "v1" || len(s.Standing()) != 1 {
		t.Errorf("the line serves %s, and %v stand", s.serves(fleet.TrackID{Line: "p1/l1"}), s.Standing())
	}
}

// answers commits a command whose result must have some words.
func answers(t *testing.T, s *State, c Command, words string) *State {
	t.Helper()
	s, result, err := s.Enact(request(c))
	if err != nil || !strings.Contains(result.Summary+strings.Join(result.Details, "\n"), words) {
		t.Fatalf("%T gives %+v and %v, want %q", c, result, err, words)
	}
	return s
}

func TestARetiredLineReturnsUnderItsHold(t *testing.T) {
	s := shipWithout(t, founded(t, grid(1, 2)), "v2")
	hold := func(line fleet.Scope) {
		h := plan.Hold{Version: "v2", Since: s.Rollouts["v2"].Since, Scope: line}
		s = commit(t, s, Heard{Plant: "p1", Local: h.Local(plan.GroundSurge)})
		if e := s.History[len(s.History)-1]; len(e.Held) != 1 || e.Held[0] != h {
			t.Errorf("the history has %+v", e)
		}
	}
	hold("p1/l2")
	s = commit(t, s, ApplyFleet{File: fleetFile(t, grid(1, 1)), Retire: []fleet.Scope{"p1/l2"}})
	hold("p1/l1")
	s = commit(t, s, Lift{Version: "v2", Scope: "p1/l1"})
	if e := s.History[len(s.History)-1]; len(e.Lifted) != 1 || e.Lifted[0].Scope != "p1/l1" || len(s.Standing()) > 0 {
		t.Errorf("the history has %+v, and %v stand", e, s.Standing())
	}
	answers(t, s, ApplyFleet{File: fleetFile(t, grid(1, 2))}, "p1/l2 will serve v1, since v2 is held there")
}

func TestRollbackToGivesNoHeldVersionToALineThatHasNone(t *testing.T) {
	s := shipWithout(t, founded(t, grid(1, 1)), "v2")
	s = commit(t, s, HoldFleet{Release: s.Rollouts["v2"].Release, Seq: s.Seq})
	s = commit(t, s, ApplyFleet{File: fleetFile(t, grid(2, 1)), Initial: "v1"})
	answers(t, s, Rollback{Version: "v1", To: "v2", WithoutFallback: true}, "p2 will not serve v2: it is held there")
}
