package rollout

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

func TestABackupRevivesNoTokenThatHQKnowsOnlyAsRevokedInAPlan(t *testing.T) {
	old, former := founded(t, grid(1, 1)), token("former", plan.Admin)
	backup := commit(t, old, former)
	s := divergedFrom(t, old, commit(t, backup, RevokeToken{former.Name}))
	restored, err := s.Restore(backup, RescueStep{What: "restored"}, true)
	if err != nil {
		t.Fatal(err)
	}
	if _, works := commit(t, restored, Open{Run: 3}).Authenticate(former.Hash); works {
		t.Error("the token works again")
	}
}

func TestARevokedTokensOrderDoesNotPassForItsNamesakes(t *testing.T) {
	old, namesake := ship(t, founded(t, grid(1, 1)), "v2", "p1"), token("ann", plan.Operator)
	stale := commit(t, old, namesake)
	namesake.Hash[0]++
	o := &office{t, commit(t, old, Open{Run: 2}), request(nil).Time.Add(time.Hour)}
	o.does(FirstAdmin, namesake)
	o.does(api.ByGate, Bury{Plant: "p1", Copy: commit(t, stale, RevokeToken{"ann"})})
	for issuer, stands := range map[*State]bool{stale: false, o.State: true} {
		order, _ := issuer.anticipate(request(Rollback{Version: "v2"}), nil)
		decision, _ := o.Settle(order, "")
		if _, rollsBack := decision.Command.(Rollback); rollsBack != stands {
			t.Errorf("the order of a token that is in force: %v, is settled by %T", stands, decision.Command)
		}
	}
}

func TestWhatALostRevocationWouldHaveKeptFromBeingMadeIsRevoked(t *testing.T) {
	old := commit(t, founded(t, grid(1, 1)), token("ann", plan.Admin))
	earlier := &office{t, old, request(nil).Time.Add(-time.Hour)}
	earlier.does(FirstAdmin, token("earlier", plan.Admin))
	lost := commit(t, earlier.State, RevokeToken{FirstAdmin}, RevokeToken{dana.name})

	o := &office{t, commit(t, earlier.State, Open{Run: 2}), request(nil).Time.Add(time.Hour)}
	for _, made := range [][2]string{{FirstAdmin, "relay"}, {"relay", "thief"}, {dana.name, "danas"}, {erik.name, "eriks"}, {"ann", "role"}} {
		o.does(made[0], token(made[1], plan.Admin))
	}
	o.now = o.now.Add(time.Hour)
	o.does("thief", RevokeToken{"relay"})
	o.does("ann", RevokeToken{FirstAdmin})
	for way, s := range map[string]*State{
		"a copy": commit(t, o.State, Bury{Plant: "p1", Copy: lost}),
		"a plan": commit(t, o.State, Diverge{Divergence{Plant: "p1", Plan: lost.Plan("p1"), Points: []plan.Point{lost.Point()}}}),
	} {
		for name, want := range map[string]bool{"earlier": true, "eriks": true, "role": true, "thief": false, "danas": false} {
			if inForce := s.Tokens[name].Revoked.IsZero(); inForce != want {
				t.Errorf("after %s, %s is in force: %v", way, name, inForce)
			}
		}
	}
}

func TestAClockThatStepsBackCostsNoAdminTheirNextToken(t *testing.T) {
	old := founded(t, grid(1, 1))
	o := &office{t, old, request(nil).Time}
	o.does(FirstAdmin, token("next", plan.Admin))
	o.now = o.now.Add(-time.Hour)
	o.does("next", RevokeToken{FirstAdmin})
	ended, _ := Ended{}.With(o.State)
	if s := commit(t, o.State, Bury{Plant: "p1", Copy: commit(t, old, Open{Run: 2, Ended: ended})}); !s.Tokens["next"].Revoked.IsZero() {
		t.Error("the token is revoked, although it was made before its maker was")
	}
}

func TestANewMachineTakesNoPlanKeyOlderThanItsPlantCanHave(t *testing.T) {
	rotated, opens := commit(t, founded(t, grid(1, 1)), RotatePlanKey{}), Open{Run: 2, Plants: []fleet.PlantID{"p1"}}
	lost := commit(t, rotated, joinToken)
	diverged := commit(t, divergedFrom(t, rotated, lost), RotatePlanKey{})
	shown := Divergence{Plant: "p1", Plan: lost.Plan("p1"), Points: []plan.Point{lost.Point()}}
	for name, c := range map[string]struct {
		*State
		want int
	}{
		"unheard since a start":           {commit(t, rotated, opens), 1},
		"unheard since before a rotation": {commit(t, rotated, opens, RotatePlanKey{}, opens), 1},
		"diverged":                        {diverged, 1},
		"rejoined":                        {commit(t, diverged, Rejoin{Divergence: shown}), 2},
	} {
		if got := c.PlanKeyFor("p1"); got != c.want {
			t.Errorf("%s: the key is %d, not %d", name, got, c.want)
		}
	}
}

// A thief with her old token leaves the same entries.
func TestAnAdminWhoRepeatsALostReplacementOfHerTokenLosesTheNewOne(t *testing.T) {
	old := founded(t, grid(1, 1))
	first := &office{t, old, request(nil).Time}
	first.later(FirstAdmin, token("ann-1", plan.Admin))
	first.later("ann-1", RevokeToken{FirstAdmin})
	lost := first.State
	o := &office{t, commit(t, old, Open{Run: 2}), request(nil).Time.Add(time.Hour)}
	o.does(FirstAdmin, token("ann-2", plan.Admin))
	o.does("ann-2", RevokeToken{FirstAdmin})
	o.does("ann-2", token("omar", plan.Operator))
	for _, way := range []Command{Bury{Plant: "p1", Copy: lost}, Diverge{Divergence{Plant: "p1", Plan: lost.Plan("p1"), Points: []plan.Point{lost.Point()}}}} {
		s := commit(t, o.State, way)
		if s.Tokens["ann-2"].Revoked.IsZero() || s.Tokens["omar"].Revoked.IsZero() {
			t.Errorf("%T has left them in force", way)
		}
		if !slices.ContainsFunc(s.Beyond(o.State), func(e *api.Entry) bool { return strings.Contains(strings.Join(e.Details, "\n"), "hq admin-token") }) {
			t.Errorf("after %T, the history names no way back in", way)
		}
	}
}

// worksOnceFound reports whether the admin token works once HQ has found the lost history in a copy of the log, or in a plan.
func worksOnceFound(t *testing.T, s, lost *State, name string) (afterCopy, afterPlan bool) {
	t.Helper()
	hash := token(name, plan.Admin).Hash
	shown := Divergence{Plant: "p1", Plan: lost.Plan("p1"), Points: []plan.Point{lost.Point()}}
	_, afterCopy = commit(t, s, Bury{Plant: "p1", Copy: lost}).Authenticate(hash)
	_, afterPlan = commit(t, s, Diverge{shown}).Authenticate(hash)
	return afterCopy, afterPlan
}

func TestALostRevocationUnderAFastClockEndsWhatTheTokenMadeSince(t *testing.T) {
	old, now := commit(t, founded(t, grid(1, 1)), token("eve", plan.Admin)), request(nil).Time
	works := func(fastBy time.Duration) (afterCopy, afterPlan bool) {
		lost := &office{t, old, now.Add(fastBy)}
		lost.does(FirstAdmin, RevokeToken{"eve"})
		o := &office{t, commit(t, old, Open{Run: 2, Absent: []fleet.PlantID{"p1"}}), now.Add(time.Hour)}
		o.does("eve", token("eve-2", plan.Admin))
		return worksOnceFound(t, o.State, lost.State, "eve-2")
	}
	if afterCopy, afterPlan := works(0); afterCopy || afterPlan {
		t.Fatalf("with a right clock, eve-2 works after a copy: %t, and after a plan: %t", afterCopy, afterPlan)
	}
	afterCopy, afterPlan := works(2 * time.Hour)
	if afterCopy || afterPlan {
		t.Errorf("eve-2 works after a copy: %t, and after a plan: %t", afterCopy, afterPlan)
	}
}

func TestAThiefWhoReplacesAStolenTokenLosesTheNewOne(t *testing.T) {
	old := commit(t, founded(t, grid(1, 1)), token("stolen", plan.Admin))
	lost := commit(t, old, RevokeToken{"stolen"})
	o := &office{t, commit(t, old, Open{Run: 2, Absent: []fleet.PlantID{"p1"}}), request(nil).Time.Add(time.Hour)}
	o.does("stolen", token("thief", plan.Admin))
	if afterCopy, afterPlan := worksOnceFound(t, o.State, lost, "thief"); afterCopy || afterPlan {
		t.Fatalf("with the stolen token left in force, the new one works after a copy: %t, and after a plan: %t", afterCopy, afterPlan)
	}
	o.does("thief", RevokeToken{"stolen"})
	afterCopy, afterPlan := worksOnceFound(t, o.State, lost, "thief")
	if afterCopy || afterPlan {
		t.Errorf("the thief's token works after a copy: %t, and after a plan: %t", afterCopy, afterPlan)
	}
}

func TestALostRevocationInAPlanEndsWhatTheTokenMadeBeforeHQsNextEpoch(t *testing.T) {
	old := commit(t, founded(t, grid(1, 1)), token("eve", plan.Admin))
	o := &office{t, commit(t, old, Open{Run: 2}), request(nil).Time.Add(time.Hour)}
	o.does("eve", token("eve-2", plan.Admin))
	afterCopy, afterPlan := worksOnceFound(t, o.State, commit(t, old, RevokeToken{"eve"}), "eve-2")
	if afterCopy || afterPlan {
		t.Errorf("eve-2 works after a copy: %t, and after a plan: %t", afterCopy, afterPlan)
	}
}

// Each patch copies all tokens, so one for each would keep HQ from opening in time.
func TestHQTakesAListsTokensInOnePatch(t *testing.T) {
	list := plan.Revocations{Plant: "p1"}
	for i := range 200 {
		list.AtHQ.Tokens = append(list.AtHQ.Tokens, plan.EndedToken{Hash: plan.Digest{9, byte(i)}})
	}
	change, _, err := founded(t, grid(1, 1)).Decide(request(Relearn{Plant: "p1", Lists: []plan.Revocations{list, list}}))
	if err != nil {
		t.Fatal(err)
	}
	if len(change.Patches) != 1 || len(change.Patches[0].Tokens) != 200 {
		t.Errorf("there are %d patches", len(change.Patches))
	}
}
