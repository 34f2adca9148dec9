package rollout

import (
	"fmt"
	"slices"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
)

// forgetful is a command whose author forgot to record why lines may serve.
type forgetful struct{ Command }

func (c forgetful) decide(d *draft) error {
	err := c.Command.decide(d)
	d.bases = nil
	for _, p := range d.patches {
		for _, group := range p.Good {
			for i := range group.Releases {
				group.Releases[i].Basis = plan.NoBasis
			}
		}
	}
	return err
}

// mayServe reports whether the line serves the version unmarked, or will once it has a lease.
func mayServe(s *State, line fleet.LineID, v plan.Version) bool {
	track := fleet.TrackID{Line: line}
	return s.StandingOf(track).Intended.Version == v && !s.marks(track)
}

func TestALineWaitsIfItsBasisIsTakenOut(t *testing.T) {
	const shadowFirst = "{version: v2, waves: [{on: p1, shadow: true}, {on: p1}]}"
	base := founded(t, grid(1, 2))
	advance := func(s *State) Command { return judgement(s, "v2", gate.Advance) }
	again := func(*State) Command { return start(t, canaryThenAll) }
	waitsForWindow := commit(t, founded(t, grid(2, 2)), start(t, "{version: v2, waves: [{on: '*'}]}"), ApplyFleet{File: fleetFile(t, withShutWindow(grid(2, 3)))})
	for way, c := range map[string]struct {
		*State
		command func(*State) Command
	}{
		"the first wave":                 {base, func(*State) Command { return startOn(t, "v2", "p1") }},
		"a first wave that waited":       {commit(t, base, start(t, "{version: v2, waves: [{on: p1, approve: true}]}"), Approve{"v2"}), advance},
		"its labels in shadow":           {commit(t, base, start(t, shadowFirst)), advance},
		"a waiver of its shadow":         {commit(t, base, start(t, shadowFirst), Advance{Version: "v2"}), advance},
		"its labels as a canary":         {commit(t, founded(t, grid(2, 2)), start(t, "{version: v2, waves: [{on: p1}, {on: p2}]}")), advance},
		"the promotion":                  {commit(t, base, startOn(t, "v2", "p1")), advance},
		"a waiver of the last wave":      {commit(t, base, startOn(t, "v2", "p1"), Advance{Version: "v2"}), advance},
		"a promotion in its plant":       {waitsForWindow, advance},
		"a lift in an earlier rollout":   {commit(t, owingLabels(t), Lift{Version: "v2", Scope: "p1/l2"}), again},
		"the versions of its neighbours": {shipWithout(t, founded(t, grid(1, 1)), "v2"), func(*State) Command { return ApplyFleet{File: fleetFile(t, grid(1, 2))} }},
	} {
		if !mayServe(commit(t, c.State, c.command(c.State)), "p1/l2", "v2") {
			t.Errorf("%s does not let the line serve", way)
		}
		s := commit(t, c.State, forgetful{c.command(c.State)})
		listed := slices.ContainsFunc(s.Standing(), func(h plan.HoldRecord) bool { return h.Scope == "p1/l2" && h.Ground == plan.GroundUntried })
		if mayServe(s, "p1/l2", "v2") || !listed {
			t.Errorf("with no basis from %s, the line has the standing %+v, and status lists %+v", way, s.StandingOf(fleet.TrackID{Line: "p1/l2"}), s.Standing())
		}
	}
}

// letIn is a new way of joining a rollout, which nobody has told settle about.
type letIn struct{ line fleet.LineID }

func (c letIn) decide(d *draft) error {
	targets := *d.Targets["v2"]
	targets.Lines = overlay(targets.Lines, map[fleet.LineID]Place{c.line: {First: 1, Live: 1}})
	d.raise()
	d.saveTargets("v2", &targets)
	return nil
}

func TestALineThatJoinsInANewWayWaits(t *testing.T) {
	s := commit(t, founded(t, grid(1, 2)), startOn(t, "v2", "p1/l1"), letIn{"p1/l2"})
	wantServes(t, s, "v2", "p1/l1")
	wantServes(t, s, "v1", "p1/l2")
}

func TestNoRollbackNeedsABasis(t *testing.T) {
	s := commit(t, shipWithout(t, shipWithout(t, founded(t, grid(1, 2)), "v2", "p1/l2"), "v3"), publish("v4"), startOn(t, "v4", "p1"))
	for _, c := range []Command{
		Rollback{Version: "v4"}, Rollback{Version: "v3"}, Rollback{Version: "v4", To: "v2"}, Rollback{Version: "v4", To: "v1"}, Cancel{"v4"},
		judgement(s, "v4", gate.RollBack), Heard{Plant: "p1", Local: plan.Local{Kind: plan.OperatorRollback, Version: "v3"}},
	} {
		if next := commit(t, s, forgetful{c}); len(next.Holds) > 0 || mayServe(next, "p1/l1", "v4") && next.IsWithdrawn("v4") {
			t.Errorf("%+v leaves the holds %+v", c, next.Holds)
		}
	}
}

func TestAChangeHoldsNoLineOfATrackThatItLeavesAlone(t *testing.T) {
	// Release 5 recorded no basis for the lines that it let serve.
	s := commit(t, founded(t, grid(2, 1)), publish("v3"), startOn(t, "v2", "p1"))
	s = commit(t, s, startOn(t, "v3", "p2"), Pause{"v2"}, Resume{Version: "v2"}, ApplyFleet{File: fleetFile(t, grid(3, 1))}, Rollback{Version: "v3"})
	wantServes(t, s, "v2", "p1/l1")
}

func TestAReleasesReportNamesTheLinesThatNoGateTested(t *testing.T) {
	const (
		p1 = "plants:\n- {id: p1, lines: [{id: l1, nodes: 2}%s]}\n"
		p2 = "- {id: p2, labels: none, lines: [{id: l1, nodes: 2}]}\n"
		p3 = "- {id: p3, lines: [{id: l1, nodes: 2}]}\n"
		p4 = "- {id: p4, lines: [{id: l1, nodes: 2}]}\n"
	)
	s := commit(t, founded(t, fmt.Sprintf(p1, "")+p2+p3), start(t, "{version: v2, waves: [{on: p1}, {on: p2}]}"))
	s = ship(t, pass(t, pass(t, s, "v2"), "v2"), "v3", "p1, p3")
	// p1/l1 returns to the version that it had passed with.
	s = commit(t, s, Rollback{Version: "v3", To: "v2"},
		ApplyFleet{File: fleetFile(t, fmt.Sprintf(p1, ", {id: l2, nodes: 2}")+p2+p3)},
		ApplyFleet{File: fleetFile(t, fmt.Sprintf(p1, ", {id: l2, nodes: 2}")+p2+p3+p4), Initial: "v2"})
	report, err := s.ReleaseReport("v2", s.Quality, request(nil).Time)
	if want := "[{inherited [p1/l2]} {cannot_compare [p2]} {rollback_to [p3]} {initial [p4]}]"; err != nil || fmt.Sprint(report.Ungated) != want {
		t.Errorf("the report has %v, want %s: %v", report.Ungated, want, err)
	}
	for _, plant := range s.Fleet.Plants {
		for _, line := range s.Plan(plant.ID).Lines {
			if slices.ContainsFunc(line.Good, func(r plan.Release) bool { return r.Basis != plan.NoBasis }) {
				t.Errorf("the plan of %s differs from one that a replica of release 5 signs: %+v", line.ID, line.Good)
			}
		}
	}
}
