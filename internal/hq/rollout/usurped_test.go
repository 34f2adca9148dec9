package rollout

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/plan"
)

// later lets a second pass before each command, as entries of release 4 are known only by their times.
func (o *office) later(by string, commands ...Command) {
	o.Helper()
	for _, c := range commands {
		o.now = o.now.Add(time.Second)
		o.does(by, c)
	}
}

// parted returns two histories that follow a state. The first goes on in its run, and the second has opened anew.
func parted(t *testing.T, shared *State) (lost, present *office) {
	t.Helper()
	now := request(nil).Time
	lost, present = &office{t, shared, now}, &office{t, shared, now.Add(time.Hour)}
	present.later(api.ByGate, Open{Run: 20})
	return lost, present
}

// runsOpened keeps any two openings from sharing a run.
var runsOpened atomic.Uint32

// findings returns the state after each way in which HQ can find a lost history.
func findings(t *testing.T, s, lost *State) map[string]*State {
	t.Helper()
	inCopy, inPlan := Bury{Plant: "p1", Copy: lost}, Diverge{Divergence{Plant: "p1", Plan: lost.Plan("p1"), Points: []plan.Point{lost.Point()}}}
	run := plan.RunID(1000 + runsOpened.Add(1))
	restored, err := s.Restore(lost, RescueStep{What: fmt.Sprint("restored for run ", run)}, true)
	if err != nil {
		t.Fatal(err)
	}
	inList := Relearn{Plant: "p1", Lists: []plan.Revocations{lost.Revocations("p1")}}
	return map[string]*State{
		"a list": commit(t, s, inList), "a list at a start": commit(t, s, Open{Run: run, Shown: []Relearn{inList}}),
		"a copy": commit(t, s, inCopy), "a plan": commit(t, s, inPlan), "a plan and a copy": commit(t, s, inPlan, inCopy, inPlan),
		"a start": commit(t, s, Open{Run: run, Copies: []*State{lost}}), "a restore": commit(t, restored, Open{Run: run}),
	}
}

func wantTokens(t *testing.T, found map[string]*State, want map[string]bool) {
	t.Helper()
	for way, s := range found {
		for name, inForce := range want {
			if _, works := s.Authenticate(token(name, plan.Admin).Hash); works != inForce {
				t.Errorf("after %s, %s works: %t", way, name, works)
			}
		}
	}
}

func TestNoClockDecidesWhatARevokedTokenHasMade(t *testing.T) {
	for _, skew := range []time.Duration{-48 * time.Hour, 0, 48 * time.Hour} {
		for _, restarts := range []bool{false, true} {
			shared := &office{t, commit(t, founded(t, grid(1, 1)), token("eve", plan.Admin), Open{Run: 2}), request(nil).Time.Add(-time.Hour)}
			shared.later("eve", token("before", plan.Admin))
			lost, o := parted(t, shared.State)
			o.later("eve", token("after", plan.Admin), webhookTo("eve.invalid"))
			if lost.now = lost.now.Add(skew); restarts {
				lost.later(api.ByGate, Open{Run: 3})
				o.later(api.ByGate, Open{Run: 21})
			}
			lost.later(FirstAdmin, Rollback{Version: "v2"}, RevokeToken{"eve"})
			found := findings(t, o.State, lost.State)
			wantTokens(t, found, map[string]bool{"before": true, "after": false})
			for way, s := range found {
				if len(s.LiveWebhooks()) > 0 {
					t.Errorf("after %s, her webhook stays", way)
				}
			}
		}
	}
}

func TestWhatARevokedTokenMadeUnderRelease4EndsToo(t *testing.T) {
	lost, o := parted(t, commit(t, founded(t, grid(1, 1)), token("eve", plan.Admin)))
	lost.later(FirstAdmin, RevokeToken{"eve"})
	o.later("eve", token("heir", plan.Admin))
	o.later("heir", token("friend", plan.Admin))
	o.later(FirstAdmin, token("bob", plan.Admin))
	for _, e := range o.History {
		e.Token = ""
	}
	wantTokens(t, findings(t, o.State, lost.State), map[string]bool{"heir": false, "friend": false, "bob": true})
}

func TestARevokedAdminWhoRevokesEveryOtherKeepsNoToken(t *testing.T) {
	for _, revoker := range []string{FirstAdmin, "eve"} {
		lost, o := parted(t, commit(t, founded(t, grid(1, 1)), token("eve", plan.Admin)))
		lost.later(revoker, RevokeToken{"eve"})
		o.later("eve", token("heir", plan.Admin))
		o.later("heir", RevokeToken{"eve"}, RevokeToken{FirstAdmin})
		found := findings(t, o.State, lost.State)
		wantTokens(t, found, map[string]bool{"heir": false})
		if said := strings.Join(found["a plan"].latest(api.ActionDiverge, "").Details, "\n"); !strings.Contains(said, "hq admin-token") {
			t.Errorf("the history names no way back in: %s", said)
		}
	}
}

func TestARevokedAdminDoesNotPassForTheLastOneWhenTheOthersHaveNewTokens(t *testing.T) {
	lost, o := parted(t, commit(t, founded(t, grid(1, 1)), token("eve", plan.Admin)))
	lost.later(FirstAdmin, RevokeToken{"eve"}, token("ann", plan.Admin), RevokeToken{FirstAdmin})
	o.later("eve", token("heir", plan.Admin), RevokeToken{"eve"})
	wantTokens(t, findings(t, o.State, lost.State), map[string]bool{"heir": false})
}

func TestAdminsWhoAllRepeatALostReplacementLoseTheirTokens(t *testing.T) {
	lost, o := parted(t, commit(t, founded(t, grid(1, 1)), token("bob", plan.Admin), token("leaver", plan.Admin)))
	for suffix, history := range map[string]*office{"-1": lost, "-2": o} {
		history.later("bob", token("bob"+suffix, plan.Admin), RevokeToken{"bob"})
		history.later(FirstAdmin, RevokeToken{"leaver"}, token("ann"+suffix, plan.Admin), RevokeToken{FirstAdmin})
	}
	found := findings(t, o.State, lost.State)
	delete(found, "a restore") // which brings their first replacements back
	wantTokens(t, found, map[string]bool{"ann-2": false, "bob-2": false})
}

func TestARevocationSparesWhatALostHistoryHadMadeBeforeIt(t *testing.T) {
	for _, restarted := range []string{"the lost history", "HQ"} {
		lost, o := parted(t, commit(t, founded(t, grid(1, 1)), token("eve", plan.Admin)))
		o.now = o.now.Add(-48 * time.Hour)
		o.later(FirstAdmin, RevokeToken{"eve"}, RevokeToken{dana.name})
		map[string]*office{"the lost history": lost, "HQ": o}[restarted].later(api.ByGate, Open{Run: 21})
		lost.later("eve", labelToken("eves", "p1"))
		lost.later(dana.name, labelToken("danas", "p1"))
		buried := commit(t, o.State, Bury{Plant: "p1", Copy: lost.State}, Open{Run: 22})
		for way, s := range map[string]*State{"a restore": o.State, "a copy and a restore": buried} {
			restored, err := s.Restore(lost.State, RescueStep{What: "restored", Interrupts: s.Runs.Current}, true)
			if err != nil {
				t.Fatal(err)
			}
			ended, _ := Ended{}.With(s)
			list := Relearn{Plant: "p1", Lists: []plan.Revocations{s.Revocations("p1")}} // which the diverged plant has got
			opened := commit(t, restored, Open{Run: 23, Ended: ended})
			wantTokens(t, map[string]*State{
				way: opened, way + " and HQ's list": commit(t, opened, list),
				way + " with HQ's list": commit(t, restored, Open{Run: 23, Ended: ended, Shown: []Relearn{list}}),
			}, map[string]bool{"eves": true, "danas": true})
		}
	}
}

func TestALostEndOfSessionsVoidsOnlyWhatAnEarlierSessionHasMade(t *testing.T) {
	for _, endedAgain := range []bool{false, true} {
		lost, o := parted(t, commit(t, founded(t, grid(1, 1)), Open{Run: 2}))
		lost.later(FirstAdmin, RevokeToken{dana.name})
		for name, run := range map[string]plan.RunID{"earlier": 2, "later": o.Runs.Current} {
			req := Request{By: dana.name, Login: api.Login{Subject: "u1@provider", Run: run}, Time: o.now.Add(time.Duration(run)), Command: token(name, plan.Admin)}
			var err error
			if o.State, _, err = o.Enact(req); err != nil {
				t.Fatal(err)
			}
		}
		if endedAgain {
			o.later(FirstAdmin, RevokeToken{dana.name})
		}
		wantTokens(t, findings(t, o.State, lost.State), map[string]bool{"earlier": false, "later": true})
	}
}

func TestARevocationThatHQHasOnlyFoundVoidsNothingInABackupFromBeforeIt(t *testing.T) {
	old := founded(t, grid(1, 1))
	lost, _ := parted(t, old)
	lost.later(api.ByGate, Open{Run: 2})
	lost.later(FirstAdmin, token("ann", plan.Admin))
	backup := lost.State
	lost.later("ann", RevokeToken{FirstAdmin})
	ended, _ := Ended{}.With(lost.State)
	onOldDisks := commit(t, old, Open{Run: 3, Ended: ended})
	wantTokens(t, findings(t, restoreOver(t, backup, onOldDisks), onOldDisks), map[string]bool{"ann": true})
}

func TestALockedOutAdminKeepsTheTokenThatSheMakesAtAReplica(t *testing.T) {
	lost, o := parted(t, founded(t, grid(1, 1)))
	lost.later(FirstAdmin, token("ann-1", plan.Admin), RevokeToken{FirstAdmin})
	o.later(FirstAdmin, token("ann-2", plan.Admin), RevokeToken{FirstAdmin})
	o.State = findings(t, o.State, lost.State)["a list"]
	o.later(api.ByIdentity, token("bob", plan.Admin))
	wantTokens(t, findings(t, o.State, lost.State), map[string]bool{"ann-2": false, "bob": true})
}

func TestARevocationThatIsLostTwiceStillVoidsWhatTheOpenRunHasMade(t *testing.T) {
	old := commit(t, founded(t, grid(1, 1)), token("eve", plan.Admin))
	lost, o := parted(t, old)
	lost.later(FirstAdmin, RevokeToken{"eve"})
	o.later("eve", token("heir", plan.Admin))
	found := findings(t, o.State, restoreOver(t, commit(t, old, Open{Run: 2}), lost.State))
	wantTokens(t, map[string]*State{"a copy": found["a copy"], "a plan": found["a plan"], "a list": found["a list"]}, map[string]bool{"heir": false})
}

// A plant keeps the list that proves a lost revocation, and shows it to every later leader.
func TestALostHistorysListThatIsShownAgainChangesNothing(t *testing.T) {
	lost, o := parted(t, commit(t, founded(t, grid(1, 1)), token("eve", plan.Admin), Open{Run: 2}))
	lost.later("eve", token("before", plan.Admin))
	lost.later(FirstAdmin, RevokeToken{"eve"}, RevokeToken{dana.name})
	o.later("eve", token("heir", plan.Admin))
	o.later(FirstAdmin, RevokeToken{"eve"}, RevokeToken{dana.name})
	list := Relearn{Plant: "p1", Lists: []plan.Revocations{lost.Revocations("p1")}}
	for way, s := range findings(t, o.State, lost.State) {
		o.State = s
		for run := range plan.RunID(3) {
			login := api.Login{Subject: "u1@provider", Ending: o.SignedOut[dana.name], Run: 29 + run}
			var err error
			o.State, _, err = o.Enact(Request{By: dana.name, Login: login, Time: o.now.Add(time.Millisecond), Command: token(fmt.Sprint("danas-", run), plan.Admin)})
			if err != nil {
				t.Fatal(err)
			}
			if _, result, err := o.Enact(request(list)); err != nil || result.Changed {
				t.Errorf("after %s and %d starts, the list gives %+v, %v", way, run, result, err)
			}
			o.later(api.ByGate, Open{Run: 40 + run})
		}
	}
}
