package rollout

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
)

// ways are the ways in which HQ comes to be behind, given the state that it goes back to.
var ways = map[string]func(*testing.T, *State) *State{
	"snapshots": func(_ *testing.T, old *State) *State { return old },
	"restore":   func(t *testing.T, old *State) *State { return restoreOver(t, old, New(old.Cluster, plan.Digest{1})) },
	"overtaken": func(t *testing.T, old *State) *State { return busy(t, old, 40) },
	"empty":     func(_ *testing.T, old *State) *State { return New(old.Cluster, plan.Digest{1}) },
	"founded again": func(t *testing.T, old *State) *State {
		s := New(old.Cluster, plan.Digest{1})
		for _, c := range []Command{publish("v1"), ApplyFleet{File: old.Fleet, Initial: "v1"}} {
			req := request(c)
			req.Time = req.Time.Add(time.Hour)
			s, _, _ = s.Enact(req)
		}
		return busy(t, s, 40)
	},
}

// busy raises the epoch by changes that concern no line.
func busy(t *testing.T, s *State, changes int) *State {
	for range changes {
		s = commit(t, s, labelToken(fmt.Sprint("shift", s.Seq), "p2"))
	}
	return s
}

func labelToken(name string, plant fleet.PlantID) CreateToken {
	return CreateToken{Name: name, Role: plan.Labels, Plant: plant, Hash: publish(plan.Version(name)).Model.Digest}
}

func mergeFrom(t *testing.T, s, lost *State, plants ...fleet.PlantID) *State {
	t.Helper()
	for _, id := range plants {
		p := lost.Plan(id)
		if s.Knows(id, p.Point()) {
			t.Fatalf("HQ takes the plan of %s at epoch %d for its own", id, p.Epoch)
		}
		if s = commit(t, s, Merge{Plant: id, Plan: p}); !s.Knows(id, p.Point()) || s.Epoch <= lost.Epoch {
			t.Fatalf("after the merge of %s, HQ is at epoch %d and the plant at %d", id, s.Epoch, p.Epoch)
		}
	}
	return s
}

func wantServes(t *testing.T, s *State, want plan.Version, lines ...fleet.LineID) {
	t.Helper()
	for _, line := range lines {
		if got := s.serves(line); got != want {
			t.Errorf("%s is to serve %q, not %s", line, got, want)
		}
	}
}

func TestHQKnowsItsOwnPlansOfAnyAge(t *testing.T) {
	old := founded(t, grid(2, 1))
	s := busy(t, old, 3*plan.HistoryLength)
	for _, at := range []plan.Point{{}, old.Plan("p1").Point(), s.Plan("p1").Point(), {Epoch: old.Epoch}} {
		if !s.Knows("p1", at) {
			t.Errorf("HQ does not know %+v", at)
		}
	}
}

func TestAMergeBringsBackWhatHQHasForgotten(t *testing.T) {
	old := commit(t, founded(t, grid(2, 1)), labelToken("old", "p1"))
	lost := release(t, release(t, old, "v2", gate.Evidence{}), "v3", gate.Evidence{})
	lost = commit(t, lost, publish("v4"), Rollback{Version: "v4"}, ApplyFleet{File: fleetFile(t, grid(3, 2)), Initial: "v3"},
		RevokeToken{"old"}, labelToken("new", "p1"), publish("v5"), start(t, "version: v5\nwaves: [{on: p1/l1}, {on: p2}]"))
	for name, way := range ways {
		t.Run(name, func(t *testing.T) {
			s := mergeFrom(t, way(t, old), lost, "p1", "p2", "p3")
			wantServes(t, s, "v3", "p1/l1", "p1/l2", "p2/l1", "p2/l2", "p3/l1")
			p := s.Plan("p1")
			if !slices.Equal(p.Lines[0].Good, lost.Plan("p1").Lines[0].Good) || !slices.Equal(p.Withdrawn, []plan.Version{"v4"}) {
				t.Errorf("the plan has %v as good, and %v as withdrawn", p.Lines[0].Good, p.Withdrawn)
			}
			if len(p.Tokens) != 1 || p.Tokens[0].Name != "new" {
				t.Errorf("the plan has the tokens %v", p.Tokens)
			}
			if s.Models["v3"].Published.IsZero() {
				t.Error("a version that HQ has learned of is listed without a date")
			}
			if r := s.Rollouts["v5"]; r.Phase != api.Cancelled {
				t.Errorf("the rollout that only plants knew is %s", r.Phase)
			}
			wantServes(t, commit(t, s, Rollback{Version: "v3"}), "v2", "p1/l1", "p2/l1")
		})
	}
}

func TestALineOnWhichBothSidesChangedKeepsWhatItRuns(t *testing.T) {
	old := commit(t, founded(t, grid(2, 2)), publish("v3"), publish("v4"))
	lost := commit(t, old, start(t, "version: v2\nwaves: [{on: p2/l1}]"))
	lost = commit(t, lost, judgement(lost, "v2", gate.Advance))
	for name, way := range map[string]*State{"snapshots": old, "restore": ways["restore"](t, old)} {
		t.Run(name, func(t *testing.T) {
			s := commit(t, release(t, way, "v3", gate.Evidence{}), labelToken("since", "p2"), start(t, "version: v4\nwaves: [{on: '*'}]"))
			s = mergeFrom(t, s, lost, "p2")
			wantServes(t, s, "v2", "p2/l1")
			wantServes(t, s, "v4", "p1/l1", "p2/l2")
			if s.Rollouts["v4"].Phase != api.Paused || len(s.Plan("p2").Tokens) != 1 {
				t.Errorf("the rollout is %s, and the plan has the tokens %v", s.Rollouts["v4"].Phase, s.Plan("p2").Tokens)
			}
			s = commit(t, s, Resume{Version: "v4"})
			wantServes(t, commit(t, s, judgement(s, "v4", gate.Advance)), "v2", "p2/l1")
		})
	}
}

func TestARolloutThatBothSidesKnowIsPausedWhereItStood(t *testing.T) {
	old := commit(t, founded(t, grid(2, 1)), start(t, "version: v2\nwaves: [{on: p1}, {on: p2}]"))
	second := commit(t, old, judgement(old, "v2", gate.Advance))
	for want, lost := range map[api.Phase]*State{
		api.Paused:    second,
		api.Cancelled: commit(t, second, Cancel{"v2"}),
		api.Done:      commit(t, second, judgement(second, "v2", gate.Advance)),
	} {
		if r := mergeFrom(t, old, lost, "p1").Rollouts["v2"]; r.Phase != want || want == api.Paused && r.Wave() != 2 {
			t.Errorf("the rollout is %s in wave %d, not %s", r.Phase, r.Wave(), want)
		}
	}
}

func TestAFleetFileRemovesOnlyNodesThatHQKnew(t *testing.T) {
	old := founded(t, grid(2, 2))
	lost := commit(t, old, ApplyFleet{File: fleetFile(t, grid(2, 3))})
	s := commit(t, old, ApplyFleet{File: fleetFile(t, strings.ReplaceAll(grid(2, 2), "nodes: 5", "nodes: 4")), Retire: everything})
	s = mergeFrom(t, s, lost, "p1")
	if s.InFleet("p1/l1/n5") || !s.InFleet("p1/l3/n5") {
		t.Errorf("the plant is now %+v", s.Fleet.Plant("p1"))
	}
}

func TestOneNameForOtherFilesWaitsForAPerson(t *testing.T) {
	old := founded(t, grid(2, 1))
	lost := commit(t, release(t, old, "v3", gate.Evidence{}), Rollback{Version: "v2"})
	s := commit(t, old, Publish{Version: "v3", Model: plan.Model{Digest: plan.Digest{9}, Size: 1}}, start(t, "version: v3"))
	merge := Merge{Plant: "p2", Plan: lost.Plan("p2")}
	s = commit(t, s, merge)
	if s.Knows("p2", merge.Plan.Point()) || s.IsWithdrawn("v3") || !s.IsWithdrawn("v2") || !strings.Contains(s.WhyNoPlan("p2"), "rollback v3") {
		t.Fatalf("HQ has withdrawn %v, and says: %s", s.withdrawals(), s.WhyNoPlan("p2"))
	}
	if again := commit(t, s, merge); again.Seq != s.Seq {
		t.Error("each look at the plan adds to the history")
	}
	wantServes(t, mergeFrom(t, commit(t, s, Rollback{Version: "v3"}), lost, "p2"), "v1", "p2/l1")
}

func TestARestoreKeepsTheVersionThatARollbackNamed(t *testing.T) {
	backup := founded(t, grid(2, 1))
	wantServes(t, restoreOver(t, backup, commit(t, backup, Rollback{Version: "v1", To: "v2"})), "v2", "p1/l1", "p2/l1")

	backup = release(t, release(t, backup, "v2", gate.Evidence{}), "v3", gate.Evidence{})
	wantServes(t, restoreOver(t, backup, commit(t, backup, Rollback{Version: "v3", To: "v1"})), "v1", "p1/l1", "p2/l1")
	wantServes(t, restoreOver(t, backup, ways["founded again"](t, backup)), "v3", "p1/l1", "p2/l1")
}

func TestAPlantThatNeverCallsHoldsNothingUpAfterARestore(t *testing.T) {
	s := ways["restore"](t, founded(t, grid(2, 1)))
	if _, _, err := s.Enact(request(Rollback{Version: "V2"})); err == nil {
		t.Error("a version that nobody has published was rolled back")
	}
	if s = commit(t, s, DeleteModel{"v2"}); !s.Models["v2"].Deleted {
		t.Error("the files of v2 are kept")
	}
}

func TestARollbackWaitsForAPlantThatTurnsOutToHaveTheVersion(t *testing.T) {
	old := founded(t, grid(2, 1))
	lost := release(t, old, "v2", gate.Evidence{})
	s := mergeFrom(t, commit(t, old, Rollback{Version: "v2"}), lost, "p2")
	if w := s.Withdrawn["v2"]; w.Finished != 0 || !slices.Equal(w.Exposed, []fleet.Scope{fleet.Everything}) {
		t.Errorf("the rollback from before the leap is %+v", w)
	}
	// p2 has reported a plan from after the leap, and then shows one of the lost history.
	s = ways["restore"](t, old)
	canary := startOn(t, "v2", "p1")
	canary.Reached = s.Epoch
	s = mergeFrom(t, commit(t, s, canary, Rollback{Version: "v2"}), lost, "p2")
	if w := s.Withdrawn["v2"]; w.Finished != 0 || !slices.Equal(w.Exposed, []fleet.Scope{"p1", "p2"}) {
		t.Errorf("the rollback is %+v", w)
	}
}

func TestARestoreKeepsAPlantsOwnRollback(t *testing.T) {
	backup := release(t, founded(t, grid(2, 1)), "v2", gate.Evidence{})
	s := restoreOver(t, backup, commit(t, backup, Heard{Plant: "p1", Local: plan.Local{Kind: plan.OperatorRollback, Version: "v2"}}))
	wantServes(t, s, "v1", "p1/l1")
	wantServes(t, s, "v2", "p2/l1")
}

func TestAPlantThatHadLeftTheFleetStaysOutAndStillGetsPlans(t *testing.T) {
	old := founded(t, grid(2, 1))
	lost := commit(t, old, ApplyFleet{File: fleetFile(t, grid(1, 1)), Retire: []fleet.Scope{"p2"}})
	for _, way := range []string{"snapshots", "restore", "empty"} {
		s := mergeFrom(t, ways[way](t, old), lost, "p2")
		if p := s.Plan("p2"); s.Fleet.Plant("p2") != nil || p == nil || len(p.Lines) > 0 {
			t.Errorf("%s: the fleet has %+v, and the plan is %+v", way, s.Fleet.Plant("p2"), p)
		}
	}
}

func TestHQKnowsThatItHasForgottenAPlantUntilItCallsOrAFleetFileComes(t *testing.T) {
	old := founded(t, grid(1, 1))
	lost := commit(t, old, ApplyFleet{File: fleetFile(t, grid(2, 1)), Initial: "v1"})
	for _, name := range []string{"snapshots", "restore", "empty"} {
		s := mergeFrom(t, ways[name](t, old), lost, "p1")
		called, applied := mergeFrom(t, s, lost, "p2"), commit(t, s, ApplyFleet{File: old.Fleet})
		if s.ForgottenPlants() != 1 || called.ForgottenPlants() != 0 || applied.ForgottenPlants() != 0 {
			t.Errorf("%s: forgotten plants %d, then %d or %d", name, s.ForgottenPlants(), called.ForgottenPlants(), applied.ForgottenPlants())
		}
	}
}

// commitAt is commit, on a clock that is off by so much from the usual time.
func commitAt(t *testing.T, s *State, later time.Duration, c Command) *State {
	t.Helper()
	req := request(c)
	req.Time = req.Time.Add(later)
	s, _, err := s.Enact(req)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestAMergeAfterManyEpochsKeepsATokenThatWasMadeSince(t *testing.T) {
	// HQ's clock was a day fast when it made the first token, which the lost history revokes.
	for _, fast := range []time.Duration{0, 24 * time.Hour} {
		old := commitAt(t, founded(t, grid(2, 1)), fast, labelToken("old", "p1"))
		lost := busy(t, commit(t, old, RevokeToken{Name: "old"}), 2*plan.HistoryLength)
		s := mergeFrom(t, commitAt(t, old, fast+time.Hour, labelToken("new", "p1")), lost, "p2", "p1")
		if !s.Tokens["new"].Revoked.IsZero() || s.Tokens["old"].Revoked.IsZero() {
			t.Errorf("the tokens are %+v and %+v", s.Tokens["new"], s.Tokens["old"])
		}
	}
}

func TestAMergeAfterManyEpochsAndAFleetFileKeepsAFleetFileFromSince(t *testing.T) {
	old := founded(t, grid(2, 1))
	lost := busy(t, commit(t, old, ApplyFleet{File: fleetFile(t, grid(3, 1)), Initial: "v1"}), 2*plan.HistoryLength)
	s := mergeFrom(t, commitAt(t, old, time.Hour, ApplyFleet{File: fleetFile(t, grid(2, 2))}), lost, "p1")
	if !s.Fleet.Has("p1/l2") {
		t.Error("the merge has retired the new line")
	}
}

func TestAMergeRevivesNoTokenThatThePlanDoesNotListAsRevoked(t *testing.T) {
	backup := commit(t, founded(t, grid(2, 1)), labelToken("leaked", "p1"))
	lost := commit(t, backup, RevokeToken{Name: "leaked"})
	ofRelease2 := lost.Plan("p1")
	ofRelease2.Latest, ofRelease2.Ended = 0, plan.Ended{}
	emptyHQ := commit(t, New(backup.Cluster, plan.Digest{1}), Merge{Plant: "p1", Plan: ofRelease2}, labelToken("other", "p1"))
	for i := range maxEndedInPlan {
		name := fmt.Sprint("a", i)
		lost = commit(t, lost, labelToken(name, "p1"), RevokeToken{Name: name})
	}
	for name, p := range map[string]*plan.Plan{"release 2": ofRelease2, "an HQ that began from that": emptyHQ.Plan("p1"), "a full list": lost.Plan("p1")} {
		if s := commit(t, backup, Restore{}, Merge{Plant: "p1", Plan: p}); s.Tokens["leaked"].Revoked.IsZero() {
			t.Errorf("%s: the token works again", name)
		}
	}
}
