package site

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/config"
	"kestrel/internal/pki"
	"kestrel/internal/pki/enrol"
	"kestrel/internal/plan"
	"kestrel/internal/plant/host"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
	"kestrel/internal/site/relay"
	"kestrel/internal/site/spare"
)

func TestASpareWaitsForThePlanWithItsJoinToken(t *testing.T) {
	const node, secret, taken = "p01/l01/n1", "secret", api.NameTaken + " p01/l01/n1"
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ca, err := pki.NewAuthority()
	check(err)
	key, err := pki.TrialKey(t.TempDir(), pki.NodeName(node))
	check(err)
	application, err := pki.Apply(key, pki.NodeName(node), []string{pki.NodeHost})
	check(err)
	e := rpc.Enrolment{Application: application, Token: secret}
	listing := func(life time.Duration) *plan.Plan {
		return &plan.Plan{Joins: []plan.Join{{Hash: pki.HashToken(secret), Expires: time.Now().Add(life)}}}
	}
	for name, c := range map[string]struct {
		plan    *plan.Plan
		ordered bool
		refusal string
		waits   bool
	}{
		"the token is new":           {&plan.Plan{}, true, taken, true},
		"the agent has no plan":      {nil, true, taken, true},
		"nobody has ordered a spare": {&plan.Plan{}, false, taken, false},
		"HQ refuses the token":       {&plan.Plan{}, true, "the join token is unknown or revoked", false},
		"the plan refuses the token": {listing(-time.Hour), true, taken, false},
	} {
		dir := t.TempDir()
		check(ca.Issue(dir, pki.AgentName("p01", 1)))
		s := &site{Machine: &host.Machine{}, plan: c.plan, rules: relay.New(clock.Now()-time.Hour, 1, 1, 1, relay.Memory{})}
		s.Identity, err = pki.Load(dir)
		check(err)
		s.spares, err = openSpares(s.Identity)
		check(err)
		if c.ordered {
			check(s.spares.change(func(b spare.Book) spare.Book { return b.Opening(spare.Order{Node: node}) }))
		}
		hq := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			s.mu.Lock()
			s.plan = listing(24 * time.Hour) // the plan overtakes HQ's answer
			s.mu.Unlock()
			rpc.WriteError(w, rpc.Errorf(http.StatusForbidden, "%s", c.refusal))
		}))
		t.Cleanup(hq.Close)
		s.link, s.Config = hq.Client(), config.Machine{Replicas: []string{hq.Listener.Addr().String()}}

		if _, err := s.relayEnrolment(t.Context(), pki.Name{}, e); err == nil || enrol.Refused(err) == c.waits {
			t.Errorf("if %s, the answer is %d: %v", name, rpc.StatusOf(err), err)
		}
		if c.waits {
			_, err := s.relayEnrolment(t.Context(), pki.Name{}, e)
			check(err)
		}
	}
}
