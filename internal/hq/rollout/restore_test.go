package rollout

import (
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
)

const testSecret = api.SecretPrefix + "AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA"

func restoreOver(t *testing.T, backup, current *State) *State {
	t.Helper()
	s, _, err := backup.RestoreOver(current, Restore{}, request(nil))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func enrolled(name string, key plan.KeyID) Enrol {
	return Enrol{Applicants: []Applicant{{Name: name, Key: key, Certified: true}}, Expires: time.Unix(3e9, 0)}
}

func TestAnOldDiskUndoesNothingInABackup(t *testing.T) {
	const node = "p1/l1/n1"
	old := commit(t, founded(t, grid(1, 1)), enrolled(node, "first"), AddWebhook{"chat", "https://chat.example", testSecret})
	newer := commit(t, old, RevokeMachines{[]string{node}}, enrolled(node, "second"), RemoveWebhook{"chat"})
	for name, s := range map[string]*State{"old disk": restoreOver(t, newer, old), "old backup": restoreOver(t, old, newer)} {
		if key := s.Machines[node].Key; key != "second" {
			t.Errorf("%s: revoking %s would end the key %q, and leave the one in use", name, node, key)
		}
		if len(s.LiveWebhooks()) > 0 {
			t.Errorf("%s: a removed webhook is back", name)
		}
	}
}

func TestAWebhookAddedAfterARestoreIsToldFromTheOneBefore(t *testing.T) {
	backup, add := founded(t, grid(1, 1)), AddWebhook{"chat", "https://chat.example", testSecret}
	before := restoreOver(t, backup, commit(t, backup, publish("v3"), publish("v4"), add))
	if after := commit(t, before, RemoveWebhook{"chat"}, add); after.Webhooks["chat"].Since == before.Webhooks["chat"].Since {
		t.Error("the new webhook would be served as the removed one")
	}
}

func TestAMergeKeepsATokenThatThePlantHasYetToHearOf(t *testing.T) {
	backup := founded(t, grid(1, 1))
	cut := commit(t, backup, start(t, "version: v2"))
	current := commit(t, cut, CreateToken{Name: "lab", Role: plan.Labels, Plant: "p1", Hash: plan.Digest{2}})
	s := commit(t, restoreOver(t, backup, current), Merge{Plant: "p1", Plan: cut.Plan("p1")})
	if len(s.Plan("p1").Tokens) != 1 {
		t.Errorf("the token is now %+v", s.Tokens["lab"])
	}
}

func TestARestoreLeapsPastTheEpochThatItReplaces(t *testing.T) {
	backup := founded(t, grid(1, 1))
	current := *backup
	current.Epoch = 9e12 // from an earlier restore, with a clock that was ahead
	s := restoreOver(t, backup, &current)
	if e := s.History[len(s.History)-1]; s.Epoch < current.Epoch+epochLead || !e.Time.Equal(request(nil).Time) {
		t.Errorf("the restore is at epoch %d, dated %s", s.Epoch, e.Time)
	}
}

func TestRepeatedRestoresToEmptyDisksNeverLowerTheEpoch(t *testing.T) {
	for name, c := range map[string]struct {
		steps     []time.Duration
		remembers bool
	}{
		"a right clock is enough":             {[]time.Duration{0, 10 * time.Second, 10 * time.Second, 10 * time.Second}, false},
		"so is the replica's identity folder": {[]time.Duration{0, 0, 0, -time.Hour, -50 * 365 * 24 * time.Hour, time.Second}, true},
	} {
		backup, req := founded(t, grid(1, 1)), request(nil)
		last, ended := backup, Ended{}
		for i, step := range c.steps {
			current := last
			if i >= 2 {
				current = New(backup.Cluster, plan.Digest{})
			}
			req.Time = req.Time.Add(step)
			s, _, err := backup.RestoreOver(current, Restore{Ended: ended}, req)
			if err != nil || s.Epoch <= last.Epoch {
				t.Fatalf("%s: restore %d went from epoch %d to %+v, %v", name, i+1, last.Epoch, s.Epoch, err)
			}
			if last = s; c.remembers {
				ended, _ = ended.With(s)
			}
		}
	}
}

func TestAForcedStartAndAnOldPlanBringNoTokenBack(t *testing.T) {
	log := founded(t, grid(1, 1))
	cut := commit(t, log, CreateToken{Name: "lab", Role: plan.Labels, Plant: "p1", Hash: plan.Digest{2}})
	ended, _ := Ended{}.With(commit(t, cut, RevokeToken{"lab"}))
	s := commit(t, log, Restore{Forced: true, Ended: ended}, Merge{Plant: "p1", Plan: cut.Plan("p1")})
	if tokens := s.Plan("p1").Tokens; len(tokens) > 0 {
		t.Errorf("the plan has %+v", tokens)
	}
}

func TestARestoreKeepsFilesThatWerePublishedAgain(t *testing.T) {
	backup := commit(t, founded(t, grid(1, 1)), DeleteModel{"v2"})
	if m := restoreOver(t, backup, commit(t, backup, publish("v2"))).Models["v2"]; m.Deleted {
		t.Errorf("the files of %s are to be removed", m.Version)
	}
}

func TestARestoreDoesNotTakeAStopgapForAProvenVersion(t *testing.T) {
	backup := commit(t, founded(t, grid(1, 1)), publish("v3"))
	stoodIn := commit(t, backup, Rollback{Version: "v1", To: "v2"})
	passed := commit(t, stoodIn, ApplyFleet{File: fleetFile(t, grid(2, 1)), Initial: "v3", Retire: everything}, start(t, "version: v2\nwaves: [{on: [p2]}]"))
	passed = commit(t, passed, judgement(passed, "v2", gate.Advance))
	for name, c := range map[string]struct {
		backup, last *State
		stopgap      bool
	}{
		"it only stood in":             {backup, stoodIn, true},
		"it then passed a gate":        {backup, passed, false},
		"it passed one since a backup": {stoodIn, passed, false},
	} {
		s := commit(t, c.backup, Restore{}, Merge{Plant: "p1", Plan: c.last.Plan("p1")})
		if m := s.Models["v2"]; !m.Proven || m.Stopgap != c.stopgap {
			t.Errorf("%s: got %+v", name, m)
		}
	}
}

func TestARestoreLeavesAnAdminWhenEachSideHasRevokedTheOthers(t *testing.T) {
	second := CreateToken{Name: "second", Role: plan.Admin, Hash: plan.Digest{9}}
	both := commit(t, founded(t, grid(1, 1)), second)
	backup, current := commit(t, both, RevokeToken{Name: FirstAdmin}), commit(t, both, RevokeToken{Name: second.Name})
	restored, _, err := backup.RestoreOver(current, Restore{}, Request{By: FirstAdmin, Reason: "why"})
	if err != nil || !restored.Tokens[FirstAdmin].Revoked.IsZero() || restored.Tokens[second.Name].Revoked.IsZero() {
		t.Errorf("%v, and the tokens are %+v", err, restored.Tokens)
	}
}

func TestARestoreKeepsTheNameInARevocationThatHQHasOnlyFromAPlan(t *testing.T) {
	backup, current := founded(t, grid(1, 1)), founded(t, grid(1, 1))
	backup.Revoked = map[plan.KeyID]Revocation{"key": {Name: "p1/l1/n1", Plant: "p1", Epoch: 1}}
	current.Revoked = map[plan.KeyID]Revocation{"key": {Plant: "p1", Epoch: 2}}
	restored, _, err := backup.RestoreOver(current, Restore{}, Request{By: FirstAdmin, Reason: "why"})
	if err != nil || restored.Revoked["key"] != backup.Revoked["key"] {
		t.Errorf("%v, and the revocation is %+v", err, restored.Revoked)
	}
}

func TestNoTokenHasAnEmptySecret(t *testing.T) {
	says(t, founded(t, grid(1, 1)), CreateToken{Name: "open", Role: plan.Viewer, Hash: sha256.Sum256(nil)}, ErrBadInput, "empty secret")
}

func TestARollbackAwaitsAPlantThatWasUnheardSinceARestoreWhenTheRolloutStarted(t *testing.T) {
	backup := founded(t, grid(2, 1))
	s := ways["restore"](t, backup)
	for reached, awaited := range map[plan.Epoch]bool{0: true, backup.Epoch: true, s.Epoch: false} {
		c := startOn(t, "v2", "p1")
		c.Reached = reached
		exposed := commit(t, s, c, Rollback{Version: "v2"}).Withdrawn["v2"].Exposed
		if fleet.NewScopes(exposed...).CoversLine("p2/l1") != awaited {
			t.Errorf("with every plant heard at epoch %d, the rollback awaits %v", reached, exposed)
		}
	}
}

func TestALineThatLeftAfterTheBackupReturnsWithTheVersionThatItLeftOn(t *testing.T) {
	both := ApplyFleet{File: fleetFile(t, grid(1, 2))}
	leave := ApplyFleet{File: fleetFile(t, grid(1, 1)), Retire: []fleet.Scope{"p1/l2"}}
	for name, backup := range map[string]*State{"listed in the backup": founded(t, grid(1, 2)), "added later": founded(t, grid(1, 1))} {
		t.Run(name, func(t *testing.T) {
			current := commit(t, ship(t, commit(t, backup, both), "v2", "p1/l2"), leave)
			s := says(t, mergeFrom(t, restoreOver(t, backup, current), current, "p1"), both, nil, "p1/l2 will serve v2, as it did before")
			wantGood(t, s, "p1/l2", "v2", "v1")
			wantGood(t, s, "p1/l1", "v1")
			if !s.Models["v2"].Proven {
				t.Error("v2 counts as never having been good, so its rollback would await no line")
			}
			// An old disk knows less than the backup.
			wantGood(t, commit(t, restoreOver(t, current, commit(t, backup, leave)), both), "p1/l2", "v2", "v1")
		})
	}
}

func TestARestoreSaysWhatBecameOfEachRollout(t *testing.T) {
	old := founded(t, grid(1, 1))
	running := commit(t, old, startOn(t, "v2", "p1"))
	paused := commit(t, running, Pause{Version: "v2"})
	for name, test := range map[string]struct {
		backup, current *State
		want            api.Phase
	}{
		"resumed since the backup":    {paused, commit(t, paused, Resume{Version: "v2"}), api.Paused},
		"cancelled since":             {running, commit(t, running, Cancel{Version: "v2"}), api.Cancelled},
		"started since":               {old, running, api.Cancelled},
		"started and paused since":    {old, paused, api.Cancelled},
		"started and cancelled since": {old, commit(t, running, Cancel{Version: "v2"}), api.Cancelled},
	} {
		var told []api.Phase
		for _, e := range restoreOver(t, test.backup, test.current).History[test.backup.Seq:] {
			for _, move := range e.Moves {
				told = append(told, move.To)
			}
		}
		if i := slices.Index(told, test.want); i < 0 || i != len(told)-1 {
			t.Errorf("%s: the restore's moves are %v, and should end in one %s", name, told, test.want)
		}
	}
}

func TestALineThatLeftAfterTheBackupReturnsWithItsVersionAfterARestoreToEmptyDisks(t *testing.T) {
	backup := founded(t, grid(1, 2))
	// Where no other line has v2, HQ cannot know that its own files of that name are those that passed.
	for on, want := range map[string]plan.Version{"p1": "v2", "p1/l2": ""} {
		lost := commit(t, ship(t, backup, "v2", on), ApplyFleet{File: fleetFile(t, grid(1, 1)), Retire: everything})
		for _, way := range []string{"restore", "snapshots"} {
			s := commit(t, mergeFrom(t, ways[way](t, backup), lost, "p1"), ApplyFleet{File: backup.Fleet})
			if got := s.serves("p1/l2"); got != want {
				t.Errorf("%s: after v2 on %s, the line returns on %q, not %q", way, on, got, want)
			}
		}
	}
}

func TestTheAdminTokenThatARestoreSparedEndsWithNoSecondLeap(t *testing.T) {
	backup, second := founded(t, grid(1, 1)), CreateToken{Name: "second", Role: plan.Admin, Hash: plan.Digest{9}}
	ended, _ := Ended{}.With(commit(t, backup, second, RevokeToken{FirstAdmin}))
	restored := commit(t, backup, Restore{Ended: ended})
	if len(ended.Due(restored)) > 0 {
		t.Fatal("the last admin token is to be revoked")
	}
	s := commit(t, restored, second)
	for _, req := range ended.Due(s) {
		s = commit(t, s, req.Command)
	}
	if s.Tokens[FirstAdmin].Revoked.IsZero() || s.Recovery.Epoch != restored.Recovery.Epoch || len(ended.Due(s)) > 0 {
		t.Errorf("the token is %+v, and HQ last leapt to epoch %d, not %d", s.Tokens[FirstAdmin], s.Recovery.Epoch, restored.Recovery.Epoch)
	}
}

func TestAnyOtherAdminTokenShowsARestoredHQThatItIsBehindAgain(t *testing.T) {
	old := commit(t, founded(t, grid(1, 1)), Restore{}, CreateToken{Name: "leaver", Role: plan.Admin, Hash: plan.Digest{9}})
	lost := commit(t, old, RevokeToken{"leaver"})
	ended, _ := Ended{}.With(lost)
	if s := commit(t, old, ended.Due(old)[0].Command); s.Recovery.Epoch <= lost.Epoch {
		t.Errorf("HQ is at epoch %d, and has not leapt past %d", s.Epoch, lost.Epoch)
	}
}

func TestARestoreKeepsACloneThatEitherSideHasFound(t *testing.T) {
	const node = "p1/l1/n1"
	old := commit(t, founded(t, grid(1, 1)), enrolled(node, "first"))
	found := commit(t, old, Cloned{node, "first"})
	if !restoreOver(t, found, old).Machines[node].Cloned || !restoreOver(t, old, found).Machines[node].Cloned {
		t.Error("the finding is lost")
	}
	if replaced := commit(t, found, RevokeMachines{[]string{node}}, enrolled(node, "second")); restoreOver(t, found, replaced).Machines[node].Cloned {
		t.Error("the finding has passed to the next key")
	}
}

func TestARestoreOverSnapshotsGivesAHeldLineOnlyAVersionThatWasNamedForIt(t *testing.T) {
	snapshot := commit(t, New("test", plan.Digest{1}), publishFor("s1", "shaft"), publishFor("k1", "knuckle"), publishFor("k2", "knuckle"),
		ApplyFleet{File: linesFor(t, "shaft"), Initial: "s1"})
	retooled := commit(t, snapshot, ApplyFleet{File: linesFor(t, "knuckle")}, startOn(t, "k1", "p1"))
	last := judgement(retooled, "k1", gate.Advance)
	last.Pins = Pins{"p1/l1": {"k1"}}
	retooled = commit(t, retooled, last)
	backup := commit(t, retooled, Rollback{Version: "k1", WithoutFallback: true})

	wantGood(t, restoreOver(t, backup, commit(t, snapshot, labelToken("since", "p1"))), "p1/l1")
	named := commit(t, retooled, labelToken("since", "p1"), Rollback{Version: "k1", To: "k2"})
	wantGood(t, restoreOver(t, backup, named), "p1/l1", "k2")
}

// handOver returns a backup whose only admin is dana, and a later state in which eve has taken over from her.
func handOver(t *testing.T) (backup, lost *State) {
	t.Helper()
	backup = commit(t, founded(t, grid(1, 1)), CreateToken{Name: "dana", Role: plan.Admin, Hash: plan.Digest{8}}, RevokeToken{FirstAdmin})
	return backup, commit(t, backup, CreateToken{Name: "eve", Role: plan.Admin, Hash: plan.Digest{9}}, RevokeToken{"dana"})
}

func restoreWithFirstToken(t *testing.T, backup *State, ended Ended) *State {
	t.Helper()
	req := request(nil)
	req.By = FirstAdmin
	s, _, err := backup.RestoreOver(New(backup.Cluster, backup.Tokens[FirstAdmin].Hash), Restore{Ended: ended}, req)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func adminsOf(s *State) (names []string) {
	for name, token := range s.Tokens {
		if token.Role == plan.Admin && token.Revoked.IsZero() {
			names = append(names, name)
		}
	}
	return names
}

func TestARestoreSparesTheCallersTokenAndNotOneThatWasRevokedSinceTheBackup(t *testing.T) {
	backup, lost := handOver(t)
	for want, last := range map[string]*State{FirstAdmin: lost, "dana": backup} {
		ended, _ := Ended{}.With(last)
		s := commit(t, restoreWithFirstToken(t, backup, ended), Merge{Plant: "p1", Plan: last.Plan("p1"), Ended: ended})
		if got := adminsOf(s); !slices.Equal(got, []string{want}) || ended.Ends(s, want) || len(ended.Due(s)) > 0 {
			t.Errorf("the admins are %v, want %s to stay the only one", got, want)
		}
	}
}

func TestARestoreMovesNoLineForARollbackThatHadMovedNone(t *testing.T) {
	old := commit(t, founded(t, grid(1, 1)), publish("v3"))
	backup := commit(t, ship(t, old, "v2", "'*'"), start(t, "version: v3\nwaves: [{on: '*', shadow: true}, {on: '*'}]"))
	s := restoreOver(t, backup, commit(t, old, Rollback{Version: "v3", To: "v1"}))
	wantServes(t, s, "v2", "p1/l1")
}

func TestAMergeLeavesARetiredLineTheVersionThatARollbackNamed(t *testing.T) {
	backup := ship(t, ship(t, founded(t, grid(1, 2)), "v2", "'*'"), "v3", "'*'")
	s := commit(t, ways["restore"](t, backup), Rollback{Version: "v3", To: "v1"}, ApplyFleet{File: fleetFile(t, grid(1, 1)), Retire: everything})
	s = mergeFrom(t, s, commit(t, backup, labelToken("lab", "p1")), "p1")
	wantServes(t, commit(t, s, ApplyFleet{File: backup.Fleet}), "v1", "p1/l1", "p1/l2")
}

func TestAFleetFileThatChangesNothingHidesNoRetiredLinesVersion(t *testing.T) {
	retire, list := ApplyFleet{File: fleetFile(t, grid(1, 1)), Retire: everything}, ApplyFleet{File: fleetFile(t, grid(1, 2))}
	backup := commit(t, founded(t, grid(1, 2)), retire)
	lost := commit(t, ship(t, commit(t, backup, list), "v2", "'*'"), retire)
	s := mergeFrom(t, commit(t, ways["restore"](t, backup), retire), lost, "p1")
	wantServes(t, commit(t, s, list), "v2", "p1/l2")
}

func TestAnOldFileThatChangesNothingHidesNeitherTwoPeopleNorAPlant(t *testing.T) {
	backup := commit(t, founded(t, grid(1, 1)), token("bob", plan.Admin))
	lost := commit(t, backup, ApplyFleet{File: fleetFile(t, twoPeople+grid(2, 1)), Initial: "v1"})
	s := mergeFrom(t, commit(t, ways["restore"](t, backup), ApplyFleet{File: fleetFile(t, grid(1, 1))}), lost, "p1")
	if !s.Fleet.Settings.TwoPeople || s.ForgottenPlants() != 1 {
		t.Errorf("two_people is %v, and HQ misses %d plants", s.Fleet.Settings.TwoPeople, s.ForgottenPlants())
	}
}
