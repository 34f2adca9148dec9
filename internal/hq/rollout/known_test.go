package rollout

import (
	"testing"

	"kestrel/internal/plan"
	"kestrel/internal/platform/knownissue"
)

func TestWhoeverSetsOffACIJobCannotWaiveItsGate(t *testing.T) {
	o := newOffice(t)
	o.does("ann", token("job", plan.Publisher))
	o.does("bob", Vouch{"job"})
	o.does("job", start(t, "version: v2")) // ann has pressed the button
	_, _, err := o.Decide(Request{By: "ann", Time: o.now, Reason: "a reason", Command: Advance{"v2"}})
	knownissue.Expect(t, err != nil, "her waiver gives the error %v", err)
}

func TestTheFileOfAForgottenRolloutChangesNothing(t *testing.T) {
	old := founded(t, grid(1, 1))
	s := mergeFrom(t, ways["restore"](t, old), ship(t, old, "v2", "p1"), "p1")
	wantServes(t, s, "v2", "p1/l1")
	_, _, err := s.Decide(request(startOn(t, "v2", "p1")))
	knownissue.Expect(t, err == nil, "the start gives the error %v", err)
}

func TestANewerBackupUndoesNoLaterFleetFileInAPlantThatNeverGotItsOwn(t *testing.T) {
	monday := founded(t, grid(2, 2))
	tuesday := commit(t, monday, ApplyFleet{File: fleetFile(t, grid(2, 1)), Retire: everything})
	since := commit(t, mergeFrom(t, monday, tuesday, "p1"), ApplyFleet{File: fleetFile(t, "classes: [crack]\n"+grid(2, 2))})
	p := mergeFrom(t, restoreOver(t, tuesday, since), since, "p2").Plan("p2")
	knownissue.Expect(t, len(p.Lines) == 2, "p2 is left with %d of its lines", len(p.Lines))
}

func TestAMergeAfterManyEpochsKeepsANewTokenAlthoughHQsClockWentBackToo(t *testing.T) {
	old := founded(t, grid(2, 1))
	s := mergeFrom(t, commit(t, old, labelToken("new", "p1")), busy(t, old, 2*plan.HistoryLength), "p1")
	knownissue.Expect(t, s.Tokens["new"].Revoked.IsZero(), "the token is %+v", s.Tokens["new"])
}

func TestALatePlantsOldRevocationEndsNoNewSession(t *testing.T) {
	const ann = "ann@example.com"
	backup := founded(t, grid(1, 1))
	lost := commit(t, backup, RevokeToken{ann})
	s := commit(t, backup, Restore{})
	session := s.SignedOut[ann] // she signs on
	s = mergeFrom(t, s, lost, "p1")
	if !s.SessionEnded(ann, backup.SignedOut[ann]) {
		t.Fatal("her session from before the revocation works")
	}
	knownissue.Expect(t, !s.SessionEnded(ann, session), "her new session has ended too")
}

func TestAMergeEndsTheBackupsOnlyAdminTokenAfterARestoreWithTheSafeCopies(t *testing.T) {
	backup, lost := handOver(t)
	s := mergeFrom(t, restoreWithFirstToken(t, backup, Ended{}), lost, "p1")
	if len(adminsOf(s)) == 0 {
		t.Fatal("HQ has no admin")
	}
	knownissue.Expect(t, !s.Tokens["dana"].Revoked.IsZero(), "the admins are %v", adminsOf(s))
}

func TestALineThatIsListedBeforeItsPlantReturnsGetsTheVersionThatItLeftOn(t *testing.T) {
	backup := founded(t, grid(1, 2))
	lost := commit(t, ship(t, backup, "v2", "'*'"), ApplyFleet{File: fleetFile(t, grid(1, 1)), Retire: everything})
	s := mergeFrom(t, commit(t, ways["restore"](t, backup), ApplyFleet{File: fleetFile(t, grid(1, 2))}), lost, "p1")
	wantServes(t, s, "v2", "p1/l1")
	knownissue.Expect(t, s.serves("p1/l2") == "v2", "the line serves %s", s.serves("p1/l2"))
}

func TestAFileThatChangesNothingAfterARestoreKeepsItsSettings(t *testing.T) {
	backup, same := founded(t, grid(1, 1)), ApplyFleet{File: fleetFile(t, grid(1, 1))}
	lost := commit(t, backup, ApplyFleet{File: fleetFile(t, "settings: {health_max_age: 7m}\n"+grid(1, 1))})
	s := mergeFrom(t, commit(t, ways["restore"](t, backup), same), lost, "p1")
	knownissue.Expect(t, len(s.Fleet.Diff(same.File)) == 0, "the file would change %v", s.Fleet.Diff(same.File))
}

func TestARestoreOverAnHQThatWasBehindKeepsTheVersionThatARollbackNamed(t *testing.T) {
	old := ship(t, ship(t, founded(t, grid(2, 1)), "v2", "'*'"), "v3", "'*'")
	backup := ship(t, old, "v4", "p2")
	back := Rollback{Version: "v3", To: "v1"}
	for name, behind := range map[string]*State{
		"snapshots": commit(t, old, labelToken("lab", "p1")),
		"empty":     byAdmin(t, mergeFrom(t, ways["empty"](t, old), old, "p1", "p2"), publish("v1")),
	} {
		t.Run(name, func(t *testing.T) {
			s := restoreOver(t, backup, commit(t, behind, back))
			wantServes(t, s, "v4", "p2/l1") // it had moved on
			wantServes(t, mergeFrom(t, s, ship(t, commit(t, behind, back), "v5", "p1"), "p1"), "v5", "p1/l1")
			restored, merged := s.serves("p1/l1"), mergeFrom(t, s, behind, "p1").serves("p1/l1")
			knownissue.Expect(t, restored == "v1" && merged == "v1", "the line has %s after the restore, and %s after the merge", restored, merged)
		})
	}
}

func TestARestoreOverAnHQThatWasBehindKeepsTheVersionThatASecondRollbackNamed(t *testing.T) {
	old := ship(t, ship(t, ship(t, founded(t, grid(1, 1)), "v2", "'*'"), "v3", "'*'"), "v4", "'*'")
	for name, c := range map[string]struct{ backup, behind *State }{
		"of the next version": {commit(t, old, labelToken("lab", "p1")), commit(t, old, Rollback{Version: "v4", To: "v2"}, Rollback{Version: "v2", To: "v1"})},
		"of the same version": {commit(t, old, Rollback{Version: "v4"}), commit(t, old, Rollback{Version: "v4", To: "v1"})},
	} {
		t.Run(name, func(t *testing.T) {
			wantServes(t, c.behind, "v1", "p1/l1")
			s := restoreOver(t, c.backup, c.behind)
			knownissue.Expect(t, s.serves("p1/l1") == "v1", "the line serves %s", s.serves("p1/l1"))
		})
	}
}

func TestALineThatAFileRetiresAfterARestoreReturnsWithTheVersionThatItsPlantHadForIt(t *testing.T) {
	backup := founded(t, grid(1, 2))
	retire, list := ApplyFleet{File: fleetFile(t, grid(1, 1)), Retire: everything}, ApplyFleet{File: fleetFile(t, grid(1, 2))}
	promoted := ship(t, backup, "v2", "'*'")
	for name, lost := range map[string]*State{"it had left": commit(t, promoted, retire), "it was listed": promoted} {
		t.Run(name, func(t *testing.T) {
			s := commit(t, mergeFrom(t, commit(t, ways["restore"](t, backup), retire), lost, "p1"), list)
			knownissue.Expect(t, s.serves("p1/l2") == "v2", "the line serves %s", s.serves("p1/l2"))
		})
	}
}

func TestARollbackAtAnEmptyHQNamesTheVersionOfAPlantThatOnlyTheBackupHas(t *testing.T) {
	backup := ship(t, ship(t, founded(t, grid(2, 1)), "v2", "'*'"), "v3", "'*'")
	empty := byAdmin(t, mergeFrom(t, ways["empty"](t, backup), backup, "p1"), publish("v1"))
	s := restoreOver(t, backup, commit(t, empty, Rollback{Version: "v3", To: "v1"}))
	knownissue.Expect(t, s.serves("p2/l1") == "v1", "the line serves %s", s.serves("p2/l1"))
}

func TestTheHistoryTellsAPlantFromATokenOfItsName(t *testing.T) {
	author := func(s *State) string { return s.History[len(s.History)-1].By }
	s, _, refused := founded(t, grid(2, 1)).Enact(request(token("p1", plan.Admin)))
	distinct := true
	if refused == nil {
		byToken, _, tokenErr := s.Enact(Request{By: "p1", Command: publish("new")})
		byPlant, _, plantErr := s.Enact(Request{By: "p1", Command: Heard{Plant: "p1", Local: plan.Local{Kind: plan.OperatorRollback, Version: "v1"}}})
		if tokenErr != nil || plantErr != nil {
			t.Fatal(tokenErr, plantErr)
		}
		distinct = author(byToken) != author(byPlant)
	}
	knownissue.Expect(t, distinct, "the token's entry and the plant's have the same author")
}
