package rollout

import (
	"testing"
	"time"

	"kestrel/internal/api"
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
