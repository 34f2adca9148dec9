package rollout

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// divergedFrom returns the state of an HQ that has opened from s, and to which p1 shows the plan of a lost history.
func divergedFrom(t *testing.T, s, lost *State) *State {
	shown := Divergence{Plant: "p1", Plan: lost.Plan("p1"), Points: []plan.Point{lost.Point()}}
	return commit(t, s, Open{Run: 2, Foreign: lost.Epoch}, Diverge{shown})
}

func TestOnlyALaterJoinTokenTakesANameThatAPersonHasRevoked(t *testing.T) {
	const node = "p1/l1/n1"
	later := laterToken
	spare := func(key plan.KeyID, token CreateToken, ends plan.KeyID) Ratify {
		return Ratify{Node: node, Key: key, Token: token.Hash, Ends: []plan.KeyID{ends}}
	}
	before, revoke := commit(t, founded(t, grid(1, 1)), joinToken, applying("old", node)), RevokeMachines{[]string{node}}
	for name, c := range map[string]struct {
		commands []Command
		token    CreateToken
		refused  bool
	}{
		"the revoked machine's token": {[]Command{revoke, later}, joinToken, true},
		"that token, after a spare":   {[]Command{revoke, later, spare("first", later, "old")}, joinToken, true},
		"a later token":               {[]Command{revoke, later}, later, false},
		"one token for two spares":    {[]Command{spare("first", joinToken, "old")}, joinToken, false},
	} {
		s := commit(t, before, c.commands...)
		inPlant := s.Revocations("p1").Spent.For(node)[c.token.Hash]
		_, atHQ := commit(t, s, spare("new", c.token, s.Machines[node].Key)).Revoked["new"]
		if inPlant != c.refused || atHQ != c.refused {
			t.Errorf("%s is refused in the plant: %v, and at HQ: %v", name, inPlant, atHQ)
		}
	}
}

func TestADivergedPlantIsToldOfEveryRevocation(t *testing.T) {
	const node = "p1/l1/n1"
	old := commit(t, founded(t, grid(1, 1)), enrolled(node, "key"))
	var revocations []Command
	for i := range 120 {
		made := token(fmt.Sprint("bench", i), plan.Labels)
		made.Plant = "p1"
		old, revocations = commit(t, old, made), append(revocations, RevokeToken{made.Name})
	}
	s := commit(t, divergedFrom(t, old, commit(t, old, joinToken)), RevokeMachines{[]string{node}})
	if !s.Revocations("p1").Spent.For(node)[joinToken.Hash] {
		t.Error("the revoked node can return with a join token that HQ has lost")
	}
	s = commit(t, s, append(revocations, RevokeToken{joinToken.Name})...)
	if signed, plain := len(s.Revocations("p1").Tokens), len(s.EndedIn("p1").RevokedTokens); signed != 121 || plain != 121 {
		t.Errorf("the list has %d of 121 tokens, and the answer to an agent of release 4 has %d", signed, plain)
	}
}

func TestAPlanBringsBackHQsOwnRevocations(t *testing.T) {
	old := commit(t, founded(t, grid(1, 1)), token("former", plan.Admin))
	s := divergedFrom(t, old, commit(t, old, RevokeToken{"former"}, RevokeToken{"dana@example.com"}))
	if s.Tokens["former"].Revoked.IsZero() || !s.SessionEnded("dana@example.com", 0) {
		t.Errorf("HQ has the token %+v, and the endings %v", s.Tokens["former"], s.SignedOut)
	}
}

func TestAnotherHistorysGuardsStandUnlessThisOneHasEndedThem(t *testing.T) {
	old := commit(t, founded(t, grid(2, 2)), token("ann", plan.Admin), token("bob", plan.Admin))
	off := ApplyFleet{File: fleetFile(t, grid(2, 2))}
	guarded := commit(t, old, Freeze{}, ApplyFleet{File: fleetFile(t, twoPeople+grid(2, 2))})
	longer := commit(t, guarded, publish("more"))
	unguard := func(s *State) *State {
		o := &office{T: t, State: s}
		o.does("bob", ApproveFleet{off.File})
		return commit(t, o.State, off, Unfreeze{})
	}
	late := commit(t, old, Open{Run: 2, Foreign: 1}, Bury{Plant: "p1", Copy: guarded})
	if late.Frozen() == nil || !late.Fleet.Settings.TwoPeople {
		t.Fatalf("after a late copy, the freeze is %v, and two_people %v", late.Frozen(), late.Fleet.Settings.TwoPeople)
	}
	for name, s := range map[string]*State{"since the two parted": unguard(guarded), "since an earlier copy": unguard(late)} {
		if s = commit(t, s, Bury{Plant: "p2", Copy: longer}); s.Frozen() != nil || s.Fleet.Settings.TwoPeople {
			t.Errorf("guards that were ended %s are back", name)
		}
	}
}

func TestNoLostHistoryLiftsAnAlarm(t *testing.T) {
	old := commit(t, founded(t, grid(2, 2)), start(t, "version: v2"))
	alarm := plan.Hold{Version: "v2", Since: old.Rollouts["v2"].Since, Scope: "p1"}
	lost := commit(t, old, Heard{Plant: "p1", Local: alarm.Local(plan.GroundSurge)})
	for name, s := range map[string]*State{
		"a plan":    divergedFrom(t, old, lost),
		"a copy":    commit(t, old, Open{Run: 2, Foreign: 1}, Bury{Plant: "p1", Copy: lost}),
		"a restore": restoreOver(t, commit(t, old, publish("other")), lost),
	} {
		if !slices.ContainsFunc(s.Standing(), func(h plan.HoldRecord) bool { return h.Hold == alarm }) {
			t.Errorf("after %s, the holds are %v", name, s.Standing())
		}
	}
}

func TestASpareFallsWithItsTokenOrItsAgentOnlyUntilHQHasTakenIt(t *testing.T) {
	const node, agent = "p1/l1/n1", "p1/site/1"
	before := commit(t, founded(t, grid(1, 1)), joinToken, enrolled(agent, "sponsor"))
	for name, report := range map[string]Command{
		"its order": Ratify{Node: node, Key: "spare", Token: joinToken.Hash, Sponsor: "sponsor"},
		"its key": Seen{
			Holders:  map[fleet.NodeID][]plan.KeyID{node: {"spare"}},
			Admitted: map[plan.KeyID]plan.Admission{"spare": {Token: joinToken.Hash, Sponsor: "sponsor"}},
		},
	} {
		for _, revoke := range []Command{RevokeToken{joinToken.Name}, RevokeMachines{[]string{agent}}} {
			_, early := commit(t, before, revoke, report).Revoked["spare"]
			_, late := commit(t, before, report, revoke, report).Revoked["spare"]
			if !early || late {
				t.Errorf("%T ends the spare before HQ hears of %s: %v, and afterwards: %v", revoke, name, early, late)
			}
		}
	}
}

func TestAnEmptyAgentOfADivergedPlantGetsNoPlanFromHQ(t *testing.T) {
	old := founded(t, grid(1, 1))
	if s := divergedFrom(t, old, commit(t, old, joinToken)); s.GivesPlan("p1", []plan.Point{{}}) || !old.GivesPlan("p1", []plan.Point{{}}) {
		t.Error("it takes a rejoin to give such a plant HQ's plan, and nothing to give it to any other")
	}
}

func TestALostJoinTokenIsNotSpentByARevocationFromBeforeIt(t *testing.T) {
	const node = "p1/l1/n1"
	old := commit(t, founded(t, grid(1, 1)), enrolled(node, "key"), RevokeMachines{[]string{node}})
	later := request(laterToken)
	later.Time = later.Time.Add(time.Second)
	lost, _, err := old.Enact(later)
	if err != nil {
		t.Fatal(err)
	}
	if s := divergedFrom(t, old, lost); s.Revocations("p1").Spent.For(node)[laterToken.Hash] {
		t.Error("the plant is told to refuse a token that the revoked node never knew")
	}
}

func TestARevocationUnderAFastClockSpendsTheMachinesJoinToken(t *testing.T) {
	const node = "p1/l1/n1"
	o := &office{t, commit(t, founded(t, grid(1, 1)), joinToken, applying("old", node)), request(nil).Time.AddDate(1, 0, 0)}
	for i := range 20 {
		later := laterToken
		later.Name, later.Hash = fmt.Sprint("later", i), plan.Digest{9, byte(i)}
		o.does("ann", later)
	}
	o.does("ann", RevokeMachines{[]string{node}})
	_, atHQ := commit(t, o.State, Ratify{Node: node, Key: "new", Token: joinToken.Hash}).Revoked["new"]
	if inPlant := o.Revocations("p1").Spent.For(node)[joinToken.Hash]; !inPlant || !atHQ {
		t.Errorf("its token is refused in the plant: %v, and at HQ: %v", inPlant, atHQ)
	}
}
