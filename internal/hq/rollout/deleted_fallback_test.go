package rollout

import (
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
)

func TestALineFallsBackPastADeletedVersion(t *testing.T) {
	s := commit(t, founded(t, grid(1, 1)), publish("v3"), publish("v4"), publish("v5"))
	for _, v := range []plan.Version{"v2", "v3", "v4", "v5"} {
		s = shipWithout(t, s, v)
	}
	s = commit(t, s, DeleteModel{"v2"}, Rollback{Version: "v5"}, Rollback{Version: "v4"}, Rollback{Version: "v3"})
	head := s.Plan("p1").Lines[0].Good[0].Version
	if head != "v1" {
		t.Errorf("the line is sent to %s", head)
	}
}

func TestAPlantKeepsAStoredVersionReadyInThePlaceOfADeletedOne(t *testing.T) {
	s := founded(t, grid(1, 1))
	for _, v := range []plan.Version{"v2", "v3", "v4", "v5"} {
		s = shipWithout(t, s, v)
	}
	s = commit(t, s, DeleteModel{"v2"})
	for _, c := range []Command{Rollback{Version: "v5"}, Heard{Plant: "p1", Local: plan.Local{Kind: plan.OperatorRollback, Version: "v5"}}} {
		next := commit(t, s, c)
		wantGood(t, next, "p1/l1", "v4", "v3", "v1")
		says(t, next, DeleteModel{"v1"}, ErrRefused, "so HQ keeps it")
		// With nothing stored below it, the line can still get it back by a new publish.
		wantGood(t, commit(t, s, DeleteModel{"v1"}, c), "p1/l1", "v4", "v3", "v2", "v1")
	}
}

func TestHoldsTakeALinePastADeletedVersion(t *testing.T) {
	s := founded(t, grid(1, 1))
	for _, v := range []plan.Version{"v2", "v3", "v4", "v5"} {
		s = shipWithout(t, s, v)
	}
	s = commit(t, s, DeleteModel{"v2"})
	for _, v := range []plan.Version{"v5", "v4", "v3"} {
		s = commit(t, s, HoldFleet{Release: s.Rollouts[v].Release, Ground: plan.GroundSurge, Seq: s.Seq})
	}
	wantServes(t, commit(t, s, Rollback{Version: "v5"}), "v1", "p1/l1")
	if sentTo := s.serves(fleet.TrackID{Line: "p1/l1"}); sentTo != "v1" {
		t.Errorf("the line is sent to %s", sentTo)
	}
	plant := (&fence.Memory{Plan: s.Plan("p1")}).Line("p1/l1")
	if baseline, _ := plant.Baseline(s.Rollouts["v5"].Release); baseline.Version != "v1" {
		t.Errorf("the plant fetches %s as the baseline", baseline.Version)
	}
}
