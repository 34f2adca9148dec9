package rollout

import (
	"errors"
	"strings"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/plan"
)

var allowORT = AllowRunner{Name: "ort", Digest: plan.Digest{7}}

func withRunner(v plan.Version) PublishChecked {
	return PublishChecked{Publish: publish(v), Needs: api.ModelNeeds{Bundled: api.BundledRunner{Digest: allowORT.Digest}}}
}

func wantError(t *testing.T, s *State, c Command, kind error, words string) {
	t.Helper()
	if _, _, err := s.Decide(request(c)); !errors.Is(err, kind) || !strings.Contains(err.Error(), words) {
		t.Errorf("%+v gives %v", c, err)
	}
}

func TestOnlyAnAllowedRunnerEntersANewVersion(t *testing.T) {
	s := founded(t, grid(1, 1))
	wantError(t, s, withRunner("v3"), ErrRefused, "kestrel runner allow")
	s = commit(t, s, allowORT, withRunner("v3"), start(t, "version: v3"))
	if runners := s.Plan("p1").Runners["v3"]; s.Level != 1 || len(runners) != 1 || runners[0].Name != "ort" {
		t.Errorf("the fleet is at level %d, and the plan has the runners %v", s.Level, runners)
	}
	wantError(t, s, AllowRunner{Name: "ort", Digest: plan.Digest{8}}, ErrBadInput, "new name")
	wantError(t, s, AllowRunner{Name: "other", Digest: allowORT.Digest}, ErrBadInput, "already the runner ort")
	wantError(t, s, ForbidRunner{"other"}, ErrBadInput, "no runner")

	s = commit(t, s, ForbidRunner{"ort"})
	wantError(t, s, withRunner("v4"), ErrRefused, "has forbidden")
	wantError(t, s, Republish{From: "v3", Version: "v4"}, ErrRefused, "has forbidden")
	if s.IsWithdrawn("v3") || !s.Rollouts["v3"].Phase.Active() {
		t.Error("forbidding has stopped a version")
	}
	commit(t, s, Cancel{"v3"}, DeleteModel{"v3"}, withRunner("v3"))
}

func TestItTakesTwoToAllowARunnerAndOneToForbidIt(t *testing.T) {
	o := newOffice(t)
	for range 2 {
		o.mayNot("bob", allowORT)
		ask, _ := o.AskFor(Request{ID: o.now.String(), By: "ann", Time: o.now, Reason: "a reason", Command: allowORT})
		o.State, _, _ = o.Enact(ask)
		o.mayNot("ann", allowORT)
		if o.does("bob", allowORT); !o.Runners["ort"].Allowed {
			t.Fatal("two people have not allowed it")
		}
		o.does("bob", ForbidRunner{"ort"})
		o.now = o.now.Add(time.Hour)
	}
}

func TestARestoreLosesAnAllowanceButNoBan(t *testing.T) {
	before := founded(t, grid(1, 1))
	allowed := commit(t, before, allowORT, withRunner("v3"))
	restored := restoreOver(t, before, allowed)
	wantError(t, restored, withRunner("v4"), ErrRefused, "not allowed")
	commit(t, restored, withRunner("v3"), start(t, "version: v3"))

	wantError(t, restoreOver(t, allowed, commit(t, allowed, ForbidRunner{"ort"})), withRunner("v4"), ErrRefused, "has forbidden")
}
