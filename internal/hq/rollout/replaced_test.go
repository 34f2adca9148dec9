package rollout

import (
	"strings"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/hq/trust"
	"kestrel/internal/plan"
)

func webhookTo(host string) Command {
	return Trust(trust.AddWebhook{Name: "chat", URL: "https://" + host, Secret: api.SecretPrefix + strings.Repeat("A", 32)})
}

func TestARestoreKeepsTheVersionsAndTokensThatOnlyHQHad(t *testing.T) {
	shared, ci := founded(t, grid(1, 1)), token("ci", plan.Publisher)
	s := commit(t, shared, publish("v9"), ci, webhookTo("chat.invalid"))
	for run := range plan.RunID(2) {
		s = restoreOver(t, commit(t, shared, Open{Run: 100 + run}, publish(plan.Version(rune('a'+run)))), s)
		_, token := s.Authenticate(ci.Hash)
		if err := s.available("v9"); err != nil || !token || len(s.LiveWebhooks()) != 1 {
			t.Fatalf("after restore %d, the version gives %v, the token works: %t, and the webhooks are %v", run+1, err, token, s.LiveWebhooks())
		}
		if said := strings.Join(s.latest(api.ActionRestore, "").Details, "\n"); strings.Count(said, "HQ keeps these") != 3 {
			t.Errorf("the answer is %q", said)
		}
	}
}

func TestARestoreSaysWhichNamesBothHistoriesHaveGiven(t *testing.T) {
	shared, other, otherCI := founded(t, grid(1, 1)), publish("other"), token("other", plan.Viewer)
	other.Version, otherCI.Name = "v9", "ci"
	s := restoreOver(t, commit(t, shared, other, otherCI, webhookTo("other.invalid")), commit(t, shared, publish("v9"), token("ci", plan.Publisher)))
	said := strings.Join(s.latest(api.ActionRestore, "").Details, "\n")
	if s.Models["v9"].Digest != other.Model.Digest || s.Tokens["ci"].Hash != otherCI.Hash || strings.Count(said, " dropped, since") != 1 {
		t.Errorf("it has %+v and %+v, and says %q", s.Models["v9"], s.Tokens["ci"], said)
	}
	if kept := s.nameFor("v9", plan.Files{Digest: publish("v9").Model.Digest}); s.available(kept) != nil || !strings.Contains(said, "are now "+string(kept)) {
		t.Errorf("HQ's own files give %v, and it says %q", s.available(kept), said)
	}
}

func TestAVersionThatARestoreKeepsFallsUnderTheBackupsRollback(t *testing.T) {
	shared, twin := founded(t, grid(1, 1)), publish("v2")
	twin.Version = "twin"
	if s := restoreOver(t, commit(t, shared, Rollback{Version: "v2"}), commit(t, shared, twin)); !s.IsWithdrawn("twin") {
		t.Error("the files are back under another name")
	}
}

func TestARestoreKeepsNothingThatARevokedTokenHasMade(t *testing.T) {
	o := newOffice(t)
	shared := o.State
	o.does("ann", RevokeToken{"bob"})
	backup := o.State
	o.State, o.now = shared, o.now.Add(time.Minute)
	o.does("bob", token("heir", plan.Admin))
	for _, c := range []Command{token("ci", plan.Publisher), publish("v9"), webhookTo("chat.invalid")} {
		o.does("heir", c)
	}
	s := restoreOver(t, backup, o.State)
	for name, kept := range s.Tokens {
		if name != "ann" && kept.Revoked.IsZero() {
			t.Errorf("token %s works", name)
		}
	}
	if len(s.Models) != len(backup.Models) || len(s.Webhooks) > 0 {
		t.Errorf("it has the versions %v and the webhooks %v", s.Models, s.Webhooks)
	}
}

func TestATokenThatARestoreKeepsIsNoSecondPerson(t *testing.T) {
	shared := commit(t, founded(t, grid(2, 2)), token("ann", plan.Admin), token("bob", plan.Admin))
	if s := restoreOver(t, newOffice(t).State, commit(t, shared, token("double", plan.Admin))); s.Tokens["double"].Person != "ann" {
		t.Errorf("a token from before two_people is %+v", s.Tokens["double"])
	}
}

func TestARestoreKeepsWhatATokenHasMadeThatLosesOnlyItsName(t *testing.T) {
	o, shared, reissued := newOffice(t), founded(t, grid(1, 1)), token("other", plan.Admin)
	reissued.Name = "alice"
	o.State, o.now = commit(t, shared, reissued), o.now.Add(time.Minute)
	for _, c := range []Command{token("ci", plan.Publisher), publish("v9"), webhookTo("chat.invalid")} {
		o.does("alice", c)
	}
	s := restoreOver(t, commit(t, shared, token("alice", plan.Admin)), o.State)
	if _, kept := s.Tokens["ci"]; !kept || s.available("v9") != nil || len(s.LiveWebhooks()) != 1 {
		t.Errorf("the answer is %q", s.latest(api.ActionRestore, "").Details)
	}
}

func TestARestoreKeepsDeletedFilesThatHQHasPublishedAgain(t *testing.T) {
	s, shown := lostV9(t)
	shared := commit(t, s, Diverge{shown})
	again := request(publish("v9"))
	again.Time = again.Time.Add(time.Minute)
	ours, _, err := shared.Enact(again)
	if err != nil {
		t.Fatal(err)
	}
	if err := restoreOver(t, commit(t, shared, publish("other")), ours).available("v9"); err != nil {
		t.Error(err)
	}
}
