package rollout

import (
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
)

func TestALineThatGoesBackWaitsForItsOwnLabels(t *testing.T) {
	onV2 := shipWithout(t, founded(t, grid(1, 2)), "v2")
	for name, c := range map[string]struct {
		waves   string
		untried []fleet.LineID
	}{
		"it had no shadow":            {"[{on: p1/l1}, {on: p1}]", nil},
		"its shadow gave no counts":   {"[{on: p1, shadow: true, require: p1/l1}, {on: p1}]", []fleet.LineID{"p1/l2"}},
		"the rollout ends without it": {"[{on: p1, require: p1/l1}]", []fleet.LineID{"p1/l2"}},
	} {
		s := commit(t, onV2, start(t, "version: v1\nwaves: "+c.waves))
		if !candidate(s, "p1/l1").Back {
			t.Fatal("this is no way back")
		}
		j := judgement(s, "v1", gate.Advance)
		j.Decision.Untried = c.untried
		delete(j.Taken, "p1/l2")
		if s = commit(t, s, j); !candidate(s, "p1/l2").Shadow {
			t.Errorf("%s, and the line serves v1 all the same", name)
			continue
		}
		wantServes(t, s, "v1", "p1/l1")
		if c := candidate(commit(t, s, Lift{Version: "v1", Scope: "p1/l2"}), "p1/l2"); c.Shadow {
			t.Errorf("%s, and no lift frees the line", name)
		}
		wantServes(t, commit(t, s, Rollback{Version: "v2"}), "v1", "p1/l2")
	}
}

func TestALineThatAHoldHasSentBackAlreadyWaitsForNothing(t *testing.T) {
	s := shipWithout(t, founded(t, grid(1, 2)), "v2")
	s = commit(t, s, HoldFleet{Release: s.Rollouts["v2"].Release, Ground: plan.GroundSurge, Seq: s.Seq}, start(t, "{version: v1, waves: [{on: p1/l1}, {on: p1}]}"))
	if c := candidate(pass(t, s, "v1"), "p1/l2"); c.Shadow {
		t.Error("the line is to compare v1 with itself")
	}
}

func TestARollbackEndsTheWaitOfALineThatItSendsToTheSameVersion(t *testing.T) {
	s := pass(t, commit(t, shipWithout(t, founded(t, grid(1, 2)), "v2"), start(t, "{version: v1, waves: [{on: p1/l1}, {on: p1}]}")), "v1")
	last := judgement(s, "v1", gate.Advance)
	delete(last.Taken, "p1/l2")
	s = commit(t, s, last)
	for _, c := range []Command{Rollback{Version: "v2"}, Heard{Plant: "p1", Local: plan.Local{Kind: plan.OperatorRollback, Version: "v2"}}} {
		if holds := commit(t, s, c).Plan("p1").Holds; len(s.Standing()) != 1 || len(holds) > 0 {
			t.Errorf("after %T the line serves v1, and has the holds %+v", c, holds)
		}
	}
}

func TestAJobThatRunsAgainRestartsNoCancelledWayBack(t *testing.T) {
	back := start(t, "{version: v1, waves: [{on: p1/l1}, {on: p1}]}")
	s := says(t, shipWithout(t, founded(t, grid(1, 2)), "v2"), back, nil, "back from a newer version")
	for _, end := range []Command{Cancel{"v1"}, judgement(s, "v1", gate.RollBack)} {
		ended := commit(t, s, end)
		says(t, ended, back, ErrRefused, "give a new --reason")
		wantServes(t, commit(t, ended, back), "v1", "p1/l1")
	}
}
