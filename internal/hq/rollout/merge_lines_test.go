package rollout

import (
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

func TestAMergeGivesASkippedLineNothing(t *testing.T) {
	old := commit(t, founded(t, grid(2, 2)), start(t, "version: v2\nwaves: [{on: p1}, {on: p2}]"))
	running := pass(t, commit(t, old, Skip{"v2", "p1/l2"}), "v2")
	for _, way := range []string{"snapshots", "restore"} {
		wantServes(t, mergeFrom(t, ways[way](t, old), running, "p1", "p2"), "v1", "p1/l2")

		s := mergeFrom(t, ways[way](t, old), pass(t, running, "v2"), "p1", "p2")
		wantServes(t, s, "v1", "p1/l2")
		wantServes(t, s, "v2", "p1/l1", "p2/l1", "p2/l2")
	}
}

func TestAPlantThatMissedAPromotionGetsItFromARestoreOverAWorkingHQ(t *testing.T) {
	backup := commit(t, founded(t, grid(2, 1)), startOn(t, "v2", "'*'"))
	cutOff := busy(t, backup, 1)
	wantServes(t, mergeFrom(t, restoreOver(t, backup, pass(t, cutOff, "v2")), cutOff, "p2"), "v2", "p1/l1", "p2/l1")
}

func TestAMergeBeginsAWaveOnlyInThePlantsThatShowIt(t *testing.T) {
	file := strings.Replace(grid(3, 1), "- id: p3\n", "- id: p3\n  time_zone: UTC\n  windows: ['12:00-13:00']\n", 1)
	old := commit(t, founded(t, file), start(t, "version: v2\nwaves: [{on: p1}, {on: [p2, p3]}]"))
	lost := pass(t, old, "v2")
	wantServes(t, lost, "v1", "p3/l1")
	s := mergeFrom(t, old, lost, "p1", "p3", "p2")
	wantServes(t, s, "v2", "p1/l1", "p2/l1")
	wantServes(t, s, "v1", "p3/l1")
}

func TestAHeldLineGetsNoVersionFromAMergeOrALaterFleetFile(t *testing.T) {
	old := commit(t, New("test", plan.Digest{1}), publishFor("k1", "knuckle"), publishFor("s1", "shaft"),
		ApplyFleet{File: linesFor(t, "knuckle", "knuckle"), Initial: "k1"})
	lost := ship(t, commit(t, old, ApplyFleet{File: linesFor(t, "knuckle", "shaft")}), "s1", "p1/l2")
	lost = commit(t, lost, Retooled{[]fleet.LineID{"p1/l2"}}, Rollback{Version: "s1", WithoutFallback: true})
	for _, way := range []string{"snapshots", "restore", "empty"} {
		s := mergeFrom(t, ways[way](t, old), lost, "p1")
		wantServes(t, s, "", "p1/l2")
		wantServes(t, commit(t, s, ApplyFleet{File: linesFor(t, "knuckle", "knuckle", "knuckle")}), "", "p1/l2")
	}
}

func TestALineThatHQHadForgottenKeepsItsVersionThroughAFleetFile(t *testing.T) {
	old := ship(t, founded(t, grid(1, 1)), "v2", "p1")
	file := fleetFile(t, grid(1, 2))
	lost := commit(t, old, ApplyFleet{File: file, Initial: "v1"})
	s := mergeFrom(t, commit(t, ways["restore"](t, old), ApplyFleet{File: file}), lost, "p1")
	wantGood(t, s, "p1/l1", "v2", "v1")
	wantGood(t, s, "p1/l2", "v1")
}

func TestNoNewLineInheritsAVersionThatHQKnowsOnlyFromAPlan(t *testing.T) {
	old := commit(t, New("test", plan.Digest{1}), publishFor("k1", "knuckle"), ApplyFleet{File: linesFor(t, "knuckle"), Initial: "k1"})
	lost := ship(t, commit(t, old, publishFor("k2", "knuckle")), "k2", "p1")
	more := ApplyFleet{File: linesFor(t, "knuckle", "shaft")}
	wantGood(t, says(t, mergeFrom(t, old, lost, "p1"), more, nil, "no good version on p1/l2"), "p1/l2")
}

func TestALineThatReturnsGetsNoOlderVersionForWantOfFiles(t *testing.T) {
	s := commit(t, ship(t, founded(t, grid(1, 2)), "v2", "p1/l2"), ApplyFleet{File: fleetFile(t, grid(1, 1)), Retire: everything})
	whole := ApplyFleet{File: fleetFile(t, grid(1, 2))}
	wantGood(t, says(t, commit(t, s, DeleteModel{"v2"}), whole, nil, "no good version on p1/l2"), "p1/l2")
	says(t, commit(t, s, Rollback{Version: "v2"}), whole, nil, "p1/l2 will serve v1, since v2 has been rolled back")
}

func TestAMergeAfterManyEpochsUndoesNoLaterChange(t *testing.T) {
	old := founded(t, grid(2, 1))
	lost := busy(t, old, 2*plan.HistoryLength)
	o := &office{t, old, request(nil).Time.AddDate(0, 0, 1)}
	o.does("ann", ApplyFleet{File: fleetFile(t, grid(2, 2))})
	o.does("ann", labelToken("new", "p1"))
	if s := mergeFrom(t, o.State, lost, "p1"); !s.InFleet("p1/l2/n1") || !s.Tokens["new"].Revoked.IsZero() {
		t.Errorf("the plant is %+v, and the token %+v", s.Fleet.Plant("p1"), s.Tokens["new"])
	}
}

func TestARefusedRollbackStaysRefusedAfterARestore(t *testing.T) {
	backup := ship(t, founded(t, grid(1, 1)), "v2", "p1")
	order := plan.Decision{Local: plan.Local{Kind: plan.Suspension, Version: "v2"}, By: "ann", Epoch: backup.Epoch}
	lost := commit(t, backup, Refuse{Version: "v2", Why: "the session has been ended"})
	for name, s := range map[string]*State{"over HQ": restoreOver(t, backup, lost), "by a merge": mergeFrom(t, backup, lost, "p1")} {
		if !s.Settles(order) {
			t.Errorf("%s: the refusals are %+v", name, s.Refusals)
		}
	}
}

func TestARestoreKeepsWhoDidWhatItKeeps(t *testing.T) {
	backup := ship(t, founded(t, grid(1, 1)), "v2", "p1")
	o := &office{t, backup, request(nil).Time.AddDate(0, 0, -1)}
	o.does("bob", Rollback{Version: "v2"})
	o.does("bob", token("contractor", plan.Admin))
	s := restoreOver(t, backup, o.State)
	report, err := s.Report(api.RollbackStatus{Version: "v2"}, s.Quality, o.now)
	if err != nil || report.Decision.By != "bob" || !report.Decision.Time.Equal(o.now) {
		t.Errorf("the report has the decision %+v: %v", report.Decision, err)
	}
	if found := s.Search(api.HistoryQuery{Search: "bob contractor", Limit: 9}); len(found) != 1 {
		t.Errorf("the history has %d entries on the token", len(found))
	}
	if !s.Knows("p1", s.Plan("p1").Point()) || s.Seq != uint64(len(s.History)) {
		t.Error("the history is out of order")
	}
}

func TestAVersionFromAfterARestoreIsNotDatedFromTheBackup(t *testing.T) {
	s := busy(t, ways["restore"](t, founded(t, grid(2, 1))), 1)
	if s = ship(t, s, "v3", "p1"); s.First["v3"] != s.Rollouts["v3"].Since {
		t.Errorf("v3 began at epoch %d, and may have served from %d", s.Rollouts["v3"].Since, s.First["v3"])
	}
}

func TestWhatAnEmptyHQToldAPlantUndoesNothingInTheBackup(t *testing.T) {
	cutOff := founded(t, grid(2, 1))
	backup := commit(t, cutOff, ApplyFleet{File: fleetFile(t, grid(2, 2))}, labelToken("lab", "p2"), startOn(t, "v2", "'*'"))
	empty, _, _ := New("test", plan.Digest{1}).Enact(Request{By: "p2", Command: Merge{Plant: "p2", Plan: cutOff.Plan("p2")}})
	s := commit(t, restoreOver(t, backup, empty), Merge{Plant: "p2", Plan: empty.Plan("p2")})
	if p := s.Plan("p2"); len(p.Lines) != 2 || len(p.Tokens) != 1 || s.Rollouts["v2"].Phase != api.Paused {
		t.Errorf("the plan has %d lines and the tokens %v, and the rollout is %s", len(p.Lines), p.Tokens, s.Rollouts["v2"].Phase)
	}
}

func TestAnEmptyHQEndsNoRolloutBeforeAPersonHasActed(t *testing.T) {
	lost := commit(t, founded(t, grid(3, 1)), start(t, "version: v2\nwaves: [{on: p1}, {on: p2}]"))
	s := New("test", plan.Digest{1})
	for _, plant := range []fleet.PlantID{"p1", "p2", "p3"} {
		s, _, _ = s.Enact(Request{By: string(plant), Command: Merge{Plant: plant, Plan: lost.Plan(plant)}})
	}
	if !s.AwaitsRestore("p1") || !s.AwaitsRestore("p2") || s.AwaitsRestore("p3") {
		t.Errorf("the plants that keep their plans are %v", s.Recovery.InRollout)
	}
	if s, _, _ = s.Enact(Request{By: FirstAdmin, Command: Rollback{Version: "v2"}}); s.AwaitsRestore("p1") {
		t.Error("the plan with a rollback is held up")
	}
}

func TestAMergeKeepsAFirstVersionThatWasNamedWhileThePlantWasCutOff(t *testing.T) {
	old := commit(t, founded(t, grid(2, 1)), Rollback{Version: "v1", WithoutFallback: true})
	for name, way := range map[string]func(*State) *State{
		"snapshots": func(s *State) *State { return s },
		"a restore": func(s *State) *State { return ways["restore"](t, s) },
	} {
		s := commit(t, way(old), ApplyFleet{File: old.Fleet, Initial: "v2"})
		if s = mergeFrom(t, s, busy(t, old, 1), "p1"); s.serves("p1/l1") != "v2" {
			t.Errorf("after %s the line has the good versions %v", name, s.Fallbacks("p1/l1"))
		}
	}
}

func TestAMergeWithdrawsFilesUnderTheNamesThatOnlyOneSideKnew(t *testing.T) {
	old := founded(t, grid(2, 1))
	withTwin := ship(t, commit(t, old, twinOfV2("v2b")), "v2b", "p2")
	rolledBack := commit(t, old, Rollback{Version: "v2"})
	for name, s := range map[string]*State{
		"the plant has the twin": mergeFrom(t, rolledBack, withTwin, "p2"),
		"HQ has the twin":        mergeFrom(t, withTwin, rolledBack, "p1"),
	} {
		if !s.IsWithdrawn("v2b") {
			t.Errorf("where %s, only %v is withdrawn", name, s.withdrawals())
		}
		wantServes(t, s, "v1", "p2/l1")
		if w := s.Withdrawn["v2"]; w.Finished != 0 || !fleet.NewScopes(w.Exposed...).CoversLine("p2/l1") {
			t.Errorf("where %s, the rollback of v2 does not await its line: %+v", name, w)
		}
	}
}

func TestAMergeLeavesFilesThatWereBroughtBackAfterTheirRollback(t *testing.T) {
	old := founded(t, grid(2, 1))
	rolledBack := commit(t, old, Rollback{Version: "v2"})
	lost := ship(t, commit(t, rolledBack, Republish{Version: "v2b", From: "v2"}), "v2b", "p2")
	for _, s := range []*State{old, rolledBack} {
		wantServes(t, mergeFrom(t, s, lost, "p1", "p2"), "v2b", "p2/l1")
		wantServes(t, mergeFrom(t, s, lost, "p2", "p1"), "v2b", "p2/l1")
	}
}

func TestFilesThatWereBroughtBackInALostHistoryCanGoToMoreLines(t *testing.T) {
	old := founded(t, grid(2, 1))
	lost := ship(t, commit(t, old, Rollback{Version: "v2"}, Republish{Version: "v2b", From: "v2"}), "v2b", "p2")
	s := commit(t, mergeFrom(t, old, lost, "p1", "p2"), twinOfV2("v2b"))
	wantServes(t, commit(t, s, Rollback{Version: "v1", To: "v2b"}), "v2b", "p1/l1")
}

func TestARestoreWithdrawsFilesUnderTheNamesThatOnlyOneSideKnew(t *testing.T) {
	old := founded(t, grid(2, 1))
	withTwin := ship(t, commit(t, old, twinOfV2("v2b")), "v2b", "p2")
	rolledBack := commit(t, old, Rollback{Version: "v2"})
	s := restoreOver(t, withTwin, rolledBack)
	wantServes(t, s, "v1", "p2/l1")
	if w := s.Withdrawn["v2"]; !s.IsWithdrawn("v2b") || w.Finished != 0 || !fleet.NewScopes(w.Exposed...).CoversLine("p2/l1") {
		t.Errorf("%v is withdrawn, and the rollback of v2 is %+v", s.withdrawals(), w)
	}
	wantServes(t, mergeFrom(t, restoreOver(t, rolledBack, withTwin), withTwin, "p2"), "v1", "p2/l1")

	broughtBack := ship(t, commit(t, rolledBack, Republish{Version: "v2b", From: "v2"}), "v2b", "p2")
	wantServes(t, restoreOver(t, old, broughtBack), "v2b", "p2/l1")
	wantServes(t, restoreOver(t, broughtBack, rolledBack), "v2b", "p2/l1")
}
