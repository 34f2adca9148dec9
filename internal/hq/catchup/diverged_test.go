package catchup

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/quality"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/tracker"
	"kestrel/internal/hq/trust"
	"kestrel/internal/plan"
)

// diverge opens HQ from s, and has p1 show the plan of a lost history.
func diverge(s, lost *rollout.State) *rollout.State {
	shown := rollout.Divergence{Plant: "p1", Plan: lost.Plan("p1"), Points: []plan.Point{lost.Point()}}
	return after(s, rollout.Open{Run: 2, Foreign: lost.Epoch}, rollout.Diverge{Divergence: shown})
}

func onePlant(id, nodes string) rollout.ApplyFleet {
	text := "plants: [{id: " + id + ", lines: [{id: l1, nodes: " + nodes + "}]}]"
	return rollout.ApplyFleet{File: must(fleet.Parse("fleet.yaml", []byte(text))), Retire: []fleet.Scope{fleet.Everything}}
}

func TestHQWaitsForBothAgentsOfAPlant(t *testing.T) {
	old := after(founded(), enrol("p1/site/2", "mate"))
	h := closedHQ{old, NewRoll()}
	for _, plant := range plants {
		h.hear(plant, old)
	}
	if h.waiting(0) == "" {
		t.Error("HQ opens at once, though the other agent may have changes that raised no epoch")
	}
	h.open(t)
}

func TestWhomARollbackAwaitsAfterALoss(t *testing.T) {
	old := after(founded(), publish("v2"))
	lost := after(old, start("v2"))
	maintenance := onePlant("p1", "[{id: n1, maintenance: true}, {id: n2, maintenance: true}]")
	off := after(old, maintenance)
	forgotten := after(blank(), publish("v2"), rollout.Open{Run: 2, Plants: []fleet.PlantID{"p1"}, Absent: []fleet.PlantID{"p1"}})
	for name, c := range map[string]struct {
		s    *rollout.State
		done bool
	}{
		"a plant that HQ knows only by name":                   {forgotten, false},
		"that plant, once it has been listed and retired":      {after(forgotten, onePlant("p1", "2"), onePlant("p2", "2")), true},
		"a silent plant that was at work in the lost history":  {after(off, rollout.Open{Run: 2, Plants: []fleet.PlantID{"p1"}}), false},
		"a silent plant that is put in maintenance afterwards": {after(old, rollout.Open{Run: 2, Plants: []fleet.PlantID{"p1"}}, maintenance), true},
		"a diverged plant that HQ takes to be in maintenance":  {diverge(off, after(off, fleetOf("", 2), start("v2"))), false},
		"a diverged plant that has been retired, and shut off": {after(diverge(old, lost), onePlant("p2", "2"), rollout.Trust(trust.RevokeMachines{Names: []string{node}})), true},
	} {
		status := must(tracker.New([32]byte{}, 0).Rollback(after(c.s, rollout.Rollback{Version: "v2"}), "v2", 0))
		if status.Done != c.done {
			t.Errorf("%s: done is %t, waiting for %v", name, status.Done, status.Waiting)
		}
	}
}

func TestWhatOnlyADivergedPlantKnowsOfCanBeEnded(t *testing.T) {
	old := founded()
	lost := after(ship(old, "v2"), token("shift", plan.PlantOperator, "p1"))
	revoke := rollout.Trust(trust.RevokeToken{Name: "shift"})
	ended := after(diverge(old, lost), rollout.Rollback{Version: "v2"}, revoke).EndedIn("p1")
	if !ended.Withdrawals.End(lost.Files("v2")) || len(ended.RevokedTokens) != 1 || ended.RevokedTokens[0] != lost.Tokens["shift"].Hash {
		t.Errorf("the plant is told %+v", ended)
	}
	slip := rollout.Request{By: "ann", Command: rollout.Rollback{Version: "v1"}}
	if _, _, err := diverge(after(blank(), publish("other")), old).Enact(slip); !errors.Is(err, rollout.ErrRefused) {
		t.Errorf("the rollback of the plant's only version gives %v", err)
	}
}

func TestTheCopyThatIsBorrowedHasWhatHQLacks(t *testing.T) {
	old := founded()
	lost, own := after(old, publish("v2")), after(old, publish("v3"), publish("v4"))
	r := NewRoll()
	r.Hear(Agent{"p1", 1}, health.Agent{Copy: &plan.LogPosition{Head: own.Head()}})
	r.Hear(Agent{"p1", 2}, health.Agent{Copy: &plan.LogPosition{Head: lost.Head()}})
	if a, _ := r.Newest(own, "p1"); a.Number != 2 {
		t.Errorf("HQ asks %v for its own log", a)
	}
}

func TestAnAdminCanPickTheCopyThatHQTookFirst(t *testing.T) {
	old := founded()
	first, second := after(old, publish("v2")), after(old, publish("v3"))
	h := closedHQ{old, NewRoll()}
	h.hear("p1", first)
	h.hear("p2", second)
	if h.waiting(0); h.waiting(Grace) == "" {
		t.Fatal("HQ opens between two histories")
	}
	h.State = h.Pick(first.Head(), rollout.RescueStep{What: "restored"})
	if !h.open(t).Continues(first.Head()) {
		t.Error("HQ has not kept the history that was picked")
	}
}

func TestRevokingANameEndsALostTokenThatSharesIt(t *testing.T) {
	old := founded()
	lost := after(old, token("shift", plan.PlantOperator, "p1"))
	namesake := rollout.Trust(trust.CreateToken{Name: "shift", Role: plan.Viewer, Hash: plan.Digest{7}})
	revoke := rollout.Trust(trust.RevokeToken{Name: "shift"})
	ends := func(s *rollout.State) bool {
		return slices.Contains(s.EndedIn("p1").RevokedTokens, lost.Tokens["shift"].Hash)
	}
	if !ends(after(diverge(old, lost), revoke)) {
		t.Fatal("the lost token is not ended even while its name is free")
	}
	if !ends(after(diverge(old, lost), namesake, revoke)) {
		t.Error("the plant is not told to refuse the lost token")
	}
	if !ends(after(diverge(old, lost), namesake, rollout.Bury{Plant: "p2", Copy: after(lost, revoke)})) {
		t.Error("the plant is not told that the lost history has revoked it")
	}
}

func TestTheReportOfALostRollbackNamesItsAuthorAndModel(t *testing.T) {
	old := founded()
	lost := after(ship(old, "v2"), rollout.Rollback{Version: "v2"})
	diverged := rollout.Request{By: api.ByPlant("p1"), Time: time.Unix(2e9, 0), Command: rollout.Diverge{
		Divergence: rollout.Divergence{Plant: "p1", Plan: lost.Plan("p1"), Points: []plan.Point{lost.Point()}},
	}}
	s, _, err := after(old, rollout.Open{Run: 2, Foreign: lost.Epoch}).Enact(diverged)
	s = after(must(s, err), rollout.Bury{Plant: "p1", Copy: lost})
	r := must(s.Report(api.RollbackStatus{Version: "v2"}, quality.Log{}, diverged.Time))
	right := r.Decision.By == lost.Withdrawn["v2"].By && r.Model.Digest == lost.Models["v2"].Digest
	if !right {
		t.Errorf("it was withdrawn by %s, and its digest is %v", r.Decision.By, r.Model.Digest)
	}
}

func TestPublishingWhatADivergedPlantRepublishedLeavesItInService(t *testing.T) {
	old := founded()
	lost := after(ship(old, "v2"), rollout.Rollback{Version: "v2"}, rollout.Republish{From: "v2", Version: "v2b"}, start("v2b"))
	withdrawn := func(s *rollout.State) bool {
		ended := s.EndedIn("p1")
		return slices.Contains(ended.Withdrawn, "v2b") || ended.Withdrawals.End(lost.Files("v2b"))
	}
	s := diverge(old, lost)
	if withdrawn(s) {
		t.Fatal("the divergence alone withdraws v2b")
	}
	again := rollout.Publish{Version: "v2b", Model: publish("v2").Model}
	for when, s := range map[string]*rollout.State{
		"after its plan":  after(s, again),
		"before its plan": diverge(after(old, again), lost),
		"before its copy": after(old, again, rollout.Bury{Plant: "p1", Copy: lost}),
	} {
		if withdrawn(s) {
			t.Errorf("published %s, the plant is told to withdraw v2b", when)
		}
	}
	if again.Version = "v2c"; !after(s, again).IsWithdrawn("v2c") {
		t.Error("the files are cleared under a name that nobody has republished")
	}
}

func TestARollbackEndsTheFilesThatADivergedPlantHasRepublished(t *testing.T) {
	old := ship(founded(), "v2")
	falseAlarm := rollout.Heard{Plant: "p1", Local: plan.Local{Kind: plan.OperatorRollback, Version: "v2"}}
	lost := after(old, falseAlarm, rollout.Republish{From: "v2", Version: "v2b"}, start("v2b"))
	s := after(diverge(old, lost), rollout.Rollback{Version: "v2"})
	if !s.EndedIn("p1").Withdrawals.End(lost.Files("v2b")) {
		t.Error("the plant may go on with the files as v2b")
	}
	if !after(lost, rollout.Bury{Plant: "p2", Copy: s}).IsWithdrawn("v2b") {
		t.Error("the files return to service with the plant's history")
	}
}

func TestARollbackGuardsTheLastGoodVersionOfADivergedPlant(t *testing.T) {
	old := after(founded(), publish("v2"))
	s := diverge(old, after(ship(old, "v2"), rollout.Rollback{Version: "v1"}))
	request := rollout.Request{By: rollout.FirstAdmin, Command: rollout.Rollback{Version: "v2"}}
	if _, _, err := s.Enact(request); !errors.Is(err, rollout.ErrRefused) || !strings.Contains(err.Error(), "p1/l1") {
		t.Errorf("the rollback of a version that HQ takes to be unused gives %v", err)
	}
	if !after(s, rollout.Rollback{Version: "v2", WithoutFallback: true}).IsWithdrawn("v2") {
		t.Error("--without-fallback withdraws nothing")
	}
}

func TestARollbackThatIsRepeatedOrBuriedNamesTheSameWeightsInService(t *testing.T) {
	weights := api.ModelNeeds{Weights: plan.Digest{2}}
	old := after(founded(), rollout.PublishChecked{Publish: publish("v2"), Needs: weights}, rollout.PublishChecked{Publish: publish("v2b"), Needs: weights})
	s := ship(old, "v2b")
	for _, c := range []rollout.Command{rollout.Bury{Plant: "p2", Copy: after(old, rollout.Rollback{Version: "v2"})}, rollout.Rollback{Version: "v2"}} {
		next, result, err := s.Enact(rollout.Request{By: rollout.FirstAdmin, Command: c})
		if s = must(next, err); !strings.Contains(strings.Join(result.Details, "\n"), "v2b has the same weights") {
			t.Errorf("%T says %q", c, result.Details)
		}
	}
}

func TestARollbackNamesADivergedLineThatAloneCannotFallBack(t *testing.T) {
	grown := fleetOf("", 3)
	grown.Initial = "v2"
	for _, old := range []*rollout.State{founded(), after(founded(), publish("v2"))} {
		s := diverge(old, after(ship(old, "v2"), grown))
		_, result, err := s.Enact(rollout.Request{By: rollout.FirstAdmin, Command: rollout.Rollback{Version: "v2"}})
		if err != nil || !slices.Contains(result.Details, "no good version is left on p1/l3, whose plant has diverged") {
			t.Errorf("the rollback gives %v, and says %q", err, result.Details)
		}
	}
}

func TestARollbackEndsTheFilesThatACutOffPlantHasRepublishedInALostHistory(t *testing.T) {
	old := ship(founded(), "v2")
	falseAlarm := rollout.Heard{Plant: "p1", Local: plan.Local{Kind: plan.OperatorRollback, Version: "v2"}}
	lost := after(old, falseAlarm, rollout.Republish{From: "v2", Version: "v2b"}, start("v2b"))
	s := diverge(after(old, rollout.Rollback{Version: "v2"}), lost)
	if !s.EndedIn("p1").Withdrawals.End(lost.Files("v2b")) {
		t.Error("the plant may go on with the files as v2b")
	}
	if !after(lost, rollout.Bury{Plant: "p2", Copy: s}).IsWithdrawn("v2b") {
		t.Error("the files return to service with the plant's history")
	}
	shown := rollout.Divergence{Plant: "p1", Plan: lost.Plan("p1"), Points: []plan.Point{lost.Point()}}
	if again := after(s, rollout.Diverge{Divergence: shown}); again.Epoch != s.Epoch {
		t.Error("each call of the plant raises the epoch")
	}
	cleared := after(old, rollout.Rollback{Version: "v2"}, rollout.Republish{From: "v2", Version: "v2c"})
	if diverge(cleared, lost).IsWithdrawn("v2c") {
		t.Error("the plant's call withdraws files that a person has brought back since the rollback")
	}
}

func TestWhatADivergedPlantHasRolledBackByItselfIsNoFallback(t *testing.T) {
	old := after(founded(), publish("v2"))
	s := after(diverge(old, ship(old, "v2")), rollout.Heard{Plant: "p1", Local: plan.Local{Kind: plan.OperatorRollback, Version: "v1"}})
	request := rollout.Request{By: rollout.FirstAdmin, Command: rollout.Rollback{Version: "v2"}}
	if _, _, err := s.Enact(request); !errors.Is(err, rollout.ErrRefused) || !strings.Contains(err.Error(), "p1/l1") {
		t.Errorf("the rollback of the plant's last good version gives %v", err)
	}
}

func TestARollbackNamesTheFilesThatALostHistoryHasBroughtBackAfterTheSameRollback(t *testing.T) {
	old, rollback := ship(founded(), "v2"), rollout.Rollback{Version: "v2"}
	lost := after(old, rollback, rollout.Republish{From: "v2", Version: "v2b"}, start("v2b"))
	s := after(old, rollout.Open{Run: 2, Foreign: lost.Epoch}, rollback)
	call := rollout.Diverge{Divergence: rollout.Divergence{Plant: "p1", Plan: lost.Plan("p1"), Points: []plan.Point{lost.Point()}}}
	for _, c := range []rollout.Command{call, rollback} {
		next, result, err := s.Enact(rollout.Request{By: rollout.FirstAdmin, Command: c})
		if s = must(next, err); !strings.Contains(strings.Join(result.Details, "\n"), "v2b has the same files as v2, and stays in service in p1") {
			t.Errorf("%T says %q", c, result.Details)
		}
	}
}
