package rollout

import (
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
)

// buried returns what each way of meeting a lost history leaves of an older one that has gone on without it.
func buried(t *testing.T, old, lost *State) map[string]*State {
	ours := commit(t, old, Open{Run: 2})
	return map[string]*State{"a restore over it": restoreOver(t, ours, lost), "a plant's copy": commit(t, ours, Bury{Plant: "p1", Copy: lost})}
}

func TestARefusedRollbackStaysRefusedInAnotherHistory(t *testing.T) {
	old := ship(t, founded(t, grid(1, 1)), "v2", "p1")
	order := plan.Decision{Local: plan.Local{Kind: plan.Suspension, Version: "v2"}, By: "ann", Epoch: old.Epoch}
	for name, s := range buried(t, old, commit(t, old, Refuse{Version: "v2", Why: "the session has been ended"})) {
		if !s.Settles(order) {
			t.Errorf("%s: the refusals are %+v", name, s.Refusals)
		}
	}
}

func TestAPlantsOwnRollbackStandsInAnotherHistory(t *testing.T) {
	old := release(t, founded(t, grid(2, 1)), "v2", gate.Evidence{})
	for _, s := range buried(t, old, commit(t, old, Heard{Plant: "p1", Local: plan.Local{Kind: plan.OperatorRollback, Version: "v2"}})) {
		wantServes(t, s, "v1", "p1/l1")
		wantServes(t, s, "v2", "p2/l1")
	}
}

func TestARollbackKeepsWhoGaveItInAnotherHistory(t *testing.T) {
	old := ship(t, founded(t, grid(1, 1)), "v2", "p1")
	o := &office{t, old, request(nil).Time.AddDate(0, 0, -1)}
	o.does("bob", Rollback{Version: "v2"})
	for name, s := range buried(t, old, o.State) {
		report, err := s.Report(api.RollbackStatus{Version: "v2"}, s.Quality, o.now)
		if err != nil || report.Decision.By != "bob" || !report.Decision.Time.Equal(o.now) {
			t.Errorf("%s: the report has the decision %+v: %v", name, report.Decision, err)
		}
	}
}

func TestACloneStaysFoundInAnotherHistory(t *testing.T) {
	const node = "p1/l1/n1"
	old := commit(t, founded(t, grid(1, 1)), enrolled(node, "first"))
	for name, s := range buried(t, old, commit(t, old, Cloned{node, "first"})) {
		if !s.Machines[node].Cloned {
			t.Errorf("%s: the finding is lost", name)
		}
	}
}

func TestWhatARevokedTokenHasMadeEndsWhenItsRevocationIsFound(t *testing.T) {
	old := commit(t, founded(t, grid(1, 1)), token("ann", plan.Admin))
	lost := commit(t, old, RevokeToken{FirstAdmin})
	o := &office{t, commit(t, old, Open{Run: 2}), lost.Tokens[FirstAdmin].Revoked.AddDate(0, 0, 1)}
	o.does(FirstAdmin, token("thief", plan.Admin))
	o.does("thief", token("friend", plan.Operator))
	o.does("ann", token("bob", plan.Admin))
	o.does(api.ByGate, Bury{Plant: "p1", Copy: lost})
	for name, want := range map[string]bool{"ann": true, "bob": true, "thief": false, "friend": false} {
		if inForce := o.Tokens[name].Revoked.IsZero(); inForce != want {
			t.Errorf("%s is in force: %v", name, inForce)
		}
	}
}

func TestTwoStartsFromOneImageShareNoEpochWhileTheClockIsBehind(t *testing.T) {
	now := request(nil).Time
	known := plan.Epoch(now.AddDate(1, 0, 0).UnixMilli())
	if first, second := leap(known, now), leap(known, now.Add(time.Minute)); first <= known || second <= known || first == second {
		t.Errorf("from %d they leap to %d and %d", known, first, second)
	}
}

func TestLearningTheFilesOfAWithdrawnNameBeginsAnEpoch(t *testing.T) {
	backup := founded(t, grid(2, 1))
	lost := commit(t, backup, publish("v3"), start(t, "{version: v3, waves: [{on: '*'}]}")).Plan("p2")
	s := commit(t, backup, Heard{Plant: "p1", Local: plan.Local{Kind: plan.CountsRollback, Version: "v3"}})
	next := commit(t, s, Diverge{Divergence{Plant: "p2", Plan: lost, Points: []plan.Point{lost.Point()}}})
	if files := lost.Files("v3"); s.Plan("p1").Withdrawals.End(files) || !next.Plan("p1").Withdrawals.End(files) {
		t.Fatal("the plan of p2 has not taught HQ the files of v3")
	}
	if next.Epoch == s.Epoch {
		t.Error("the plan of p1 has changed within its epoch, so p1 will not fetch it")
	}
}
