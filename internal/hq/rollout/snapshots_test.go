package rollout

import (
	"slices"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/knownissue"
)

// An HQ from snapshots takes changes before it knows that it is behind. These tests are about what becomes of them.

func TestARollbackFromBeforeHQKnewThatItWasBehindAwaitsEveryLine(t *testing.T) {
	early := commit(t, founded(t, grid(3, 1)), publish("v0"), Rollback{Version: "v0"})
	inWave1 := commit(t, early, start(t, "version: v2\nwaves: [{on: p1}, {on: '*'}]"))
	lost := commit(t, inWave1, Cancel{"v2"}, startOn(t, "v2", "'*'"))
	for name, snapshot := range map[string]*State{"before the rollout": early, "in wave 1": inWave1} {
		s := commit(t, snapshot, Rollback{Version: "v2"})
		s = commit(t, s, Confirmed{Version: "v2", On: []fleet.Scope{"p1", "p2", "p3"}, Epoch: s.Epoch})
		s = mergeFrom(t, s, lost, "p1")
		if w := s.Withdrawn["v2"]; !slices.Contains(w.Exposed, fleet.Everything) || len(w.Confirmed) > 0 || w.Finished != 0 {
			t.Errorf("snapshots from %s: the rollback is %+v", name, w)
		}
		if s.Withdrawn["v0"].Finished == 0 {
			t.Errorf("snapshots from %s: a rollback that both histories have is open again", name)
		}
	}
}

func TestARollbackAwaitsAForgottenRolloutBeforeAnyPlantHasCalled(t *testing.T) {
	snapshot := founded(t, grid(2, 1))
	wantServes(t, ship(t, snapshot, "v2", "'*'"), "v2", "p2/l1")
	w := commit(t, snapshot, Rollback{Version: "v2"}).Withdrawn["v2"]
	knownissue.Expect(t, w.Finished == 0, "the rollback has finished, and awaited %v", w.Exposed)
}

const replacedNode = "p1/l1/n1"

func admits(s *State, key plan.KeyID) bool {
	_, err := s.Admit(Applicant{Name: replacedNode, Role: plan.JoinNode, Key: key, Certified: true}, time.Time{})
	return err == nil
}

func TestARevocationFromBeforeHQKnewThatItWasBehindEndsTheForgottenKey(t *testing.T) {
	revoke := RevokeMachines{[]string{replacedNode}}
	snapshot := commit(t, founded(t, grid(2, 1)), enrolled(replacedNode, "old"))
	lost := commit(t, snapshot, labelToken("lab", "p1"), revoke, joinToken, applying("stolen", replacedNode))
	for name, since := range map[string][]Command{"unheard": {revoke}, "it checks in first": {revoke, enrolled(replacedNode, "stolen")}} {
		s := mergeFrom(t, commit(t, snapshot, since...), lost, "p2", "p1")
		if admits(s, "stolen") || s.Plan("p1").Barred[replacedNode] <= lost.Epoch {
			t.Errorf("%s: HQ has %v, and bars %v", name, s.Machines, s.Barred)
		}
	}
}

func TestAMergeEndsNoReplacementOfARevokedMachine(t *testing.T) {
	revoke := RevokeMachines{[]string{replacedNode}}
	old := commit(t, founded(t, grid(1, 1)), enrolled(replacedNode, "old"))
	revoked, lost := commit(t, old, revoke), commit(t, old, labelToken("lab", "p1"), revoke)
	later := request(labelToken("lab", "p1"))
	later.Time = later.Time.Add(time.Hour)
	otherBranch, _, _ := old.Enact(later)
	ratified := func(s *State, key plan.KeyID) *State {
		req := request(Ratify{Node: replacedNode, Key: key, Token: joinToken.Hash})
		req.By = "p1"
		s, _, _ = s.Enact(req)
		return s
	}
	for name, c := range map[string]struct{ hq, lost *State }{
		"replaced in the lost history": {revoked, commit(t, revoked, joinToken, applying("new", replacedNode))},
		"HQ had gone back before that": {revoked, commit(t, otherBranch, revoke)},
		"replaced since":               {commit(t, revoked, joinToken, applying("new", replacedNode)), lost},
		"a spare since":                {ratified(old, "new"), lost},
		"a refused spare since":        {ratified(commit(t, founded(t, grid(1, 1)), enrolled(replacedNode, "new"), joinToken, RevokeToken{"join"}), "spare"), lost},
	} {
		if s := mergeFrom(t, c.hq, c.lost, "p1"); !admits(s, "new") || len(s.Barred) > 0 {
			t.Errorf("%s: HQ has %v, and bars %v", name, s.Machines, s.Barred)
		}
	}
}

func TestAMergeEndsNoSpareForAMachineThatTheLostHistoryHadNotReplaced(t *testing.T) {
	snapshot := commit(t, founded(t, grid(2, 1)), joinToken, enrolled(replacedNode, "old"))
	s := mergeFrom(t, commit(t, snapshot, RevokeMachines{[]string{replacedNode}}), commit(t, snapshot, labelToken("lab", "p2")), "p2", "p1")
	if s = commit(t, s, Ratify{Node: replacedNode, Key: "spare", Token: joinToken.Hash}); !admits(s, "spare") {
		t.Errorf("HQ has revoked %v, and bars %v", s.Revoked, s.Barred)
	}
}

func TestARevocationAtAnHQFromSnapshotsOutlivesARestoreOfANewerBackup(t *testing.T) {
	revoke := RevokeMachines{[]string{replacedNode}}
	snapshot := commit(t, founded(t, grid(1, 1)), enrolled(replacedNode, "old"))
	backup := commit(t, snapshot, labelToken("lab", "p1"), revoke, joinToken, applying("stolen", replacedNode))
	if admits(commit(t, restoreOver(t, backup, snapshot), revoke), "stolen") {
		t.Fatal("a revocation after the restore ends nothing")
	}
	knownissue.Expect(t, !admits(restoreOver(t, backup, commit(t, snapshot, revoke)), "stolen"), "HQ takes the replacement")
}

// byAdmin is commit with a real token, after which HQ is not Blank.
func byAdmin(t *testing.T, s *State, c Command) *State {
	t.Helper()
	req := request(c)
	req.By = FirstAdmin
	s, _, err := s.Enact(req)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestTheFirstFleetFileAfterALossStandsAlthoughItChangesNothing(t *testing.T) {
	old := byAdmin(t, founded(t, grid(2, 2)), publish("v3"))
	lost := commit(t, old, ApplyFleet{File: fleetFile(t, grid(2, 1)), Retire: everything})
	same := ApplyFleet{File: fleetFile(t, grid(2, 2))}
	otherPlant := commit(t, old, labelToken("lab", "p1"))
	for name, s := range map[string]*State{"restore": ways["restore"](t, old), "snapshots": mergeFrom(t, old, otherPlant, "p1")} {
		s = byAdmin(t, s, same)
		if change, _, err := s.Decide(request(same)); change != nil || err != nil {
			t.Errorf("%s: the second time, the file gives %v, %v", name, change, err)
		}
		wantServes(t, mergeFrom(t, s, lost, "p2"), "v1", "p2/l1", "p2/l2")
	}
	empty := mergeFrom(t, ways["empty"](t, old), old, "p1", "p2")
	if !byAdmin(t, empty, same).Blank() {
		t.Error("the file has ended an empty HQ's wait for its restore")
	}
}

func TestAFleetFileThatChangesNothingStandsBeforeAnyPlantHasCalled(t *testing.T) {
	snapshot := founded(t, grid(2, 2))
	lost := commit(t, snapshot, ApplyFleet{File: fleetFile(t, grid(2, 1)), Retire: everything})
	p := mergeFrom(t, commit(t, snapshot, ApplyFleet{File: fleetFile(t, grid(2, 2))}), lost, "p2").Plan("p2")
	knownissue.Expect(t, len(p.Lines) == 2, "p2 is left with %d of its lines", len(p.Lines))
}

func TestARetirementBeforeAnyPlantHasCalledLeavesForgottenSparesInDoubt(t *testing.T) {
	const node = "p2/l1/n1"
	snapshot := commit(t, founded(t, grid(2, 1)), Enrol{Applicants: []Applicant{{Name: node, Key: "old", Certified: true}}}, RevokeMachines{Names: []string{node}})
	lost := commit(t, snapshot, Enrol{Applicants: []Applicant{{Name: node, Key: "spare", Certified: true}}}, labelToken("lab", "p1"))
	retire := ApplyFleet{File: fleetFile(t, grid(1, 1)), Retire: everything}
	if s := commit(t, mergeFrom(t, snapshot, lost, "p1"), retire); !s.MayHaveForgottenRetired(node) {
		t.Fatal("a retirement after a plant has called leaves no doubt")
	}
	if s := mergeFrom(t, commit(t, snapshot, retire), lost, "p1"); !s.MayHaveForgottenRetired(node) {
		t.Error("no rollback waits for the spare")
	}
	closed := commit(t, snapshot, retire)
	if s := mergeFrom(t, closed, commit(t, closed, labelToken("lab", "p1")), "p1"); s.MayHaveForgottenRetired(node) {
		t.Error("a retirement that both histories have is in doubt")
	}
}

func TestAMergeDoubtsARollbackThatTheLostHistoryLacksWhoeverHasLeapt(t *testing.T) {
	snapshot := founded(t, grid(2, 1))
	lost, back := ship(t, snapshot, "v2", "'*'"), commit(t, snapshot, Rollback{Version: "v2"})
	s := commit(t, byAdmin(t, back, publish("v3")), remember{Ended{PlanKey: 1}})
	if w := mergeFrom(t, s, lost, "p1").Withdrawn["v2"]; !slices.Contains(w.Exposed, fleet.Everything) {
		t.Errorf("after the leap for an identity folder, the rollback is %+v", w)
	}
	if w := mergeFrom(t, back, commit(t, lost, Rollback{Version: "v2"}), "p1").Withdrawn["v2"]; !slices.Contains(w.Exposed, fleet.Everything) {
		t.Errorf("the rollback that both sides have made is %+v", w)
	}
}

func TestAfterSnapshotsAnyVersionMayHaveServedOnANodeThatIsRetiredLater(t *testing.T) {
	snapshot := founded(t, grid(2, 1))
	s := mergeFrom(t, snapshot, ship(t, snapshot, "v2", "p2"), "p1")
	s = commit(t, s, ApplyFleet{File: fleetFile(t, grid(1, 1)), Retire: everything}, Rollback{Version: "v2"})
	if left := s.Left["p2/l1/n1"]; left < s.First["v2"] {
		t.Errorf("the node left at epoch %d, and v2 counts as unused until %d", left, s.First["v2"])
	}
}

func TestATokenThatIsNamedLikeItsPlantEndsNoEmptyHQsWaitForItsRestore(t *testing.T) {
	old := founded(t, grid(2, 1))
	empty := mergeFrom(t, ways["empty"](t, old), commit(t, old, labelToken("p1", "p1")), "p1")
	s, _, err := empty.Enact(Request{By: "p1", Command: Heard{Plant: "p1", Local: plan.Local{Kind: plan.OperatorRollback, Version: "v1"}}})
	if _, learned := empty.Tokens["p1"]; err != nil || !learned || s.Seq == empty.Seq {
		t.Fatalf("HQ has not heard of the token and the rollback: %v", err)
	}
	if !s.Blank() {
		t.Error("the plant's report counts as a person's change")
	}
}
