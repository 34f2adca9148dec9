package catchup

import (
	"errors"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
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
	namesake := rollout.Trust(trust.CreateToken{Name: "shift", Role: plan.Viewer, Hash: plan.Digest{7}})
	if _, stands := after(diverge(old, lost), namesake, revoke).LostToken("shift"); !stands {
		t.Error("revoking another token of that name passes for the end of the plant's")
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
