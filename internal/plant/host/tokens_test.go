package host

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

func TestAnEmptySecretIsNoToken(t *testing.T) {
	p := &plan.Plan{Tokens: []plan.Token{
		{Name: "empty", Role: plan.PlantOperator, Hash: pki.HashToken("")},
		{Name: "sound", Role: plan.PlantOperator, Hash: pki.HashToken("secret")},
	}}
	for header, want := range map[string]string{"": "", "Bearer ": "", "Basic secret": "", "Bearer secret": "sound"} {
		r := httptest.NewRequest(http.MethodGet, "/", nil)
		r.Header.Set("Authorization", header)
		if name, err := (&Machine{Identity: &pki.Identity{}}).Authorize(p, r, plan.PlantOperator); name != want || (err == nil) != (want != "") {
			t.Errorf("%q is taken for %q: %v", header, name, err)
		}
	}
}

func TestATokenEndsWithAnyPlanOrListThatRevokesItAndStaysSoAfterARestart(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	hq, err := pki.NewAuthority()
	check(err)
	hash := pki.HashToken("secret")
	inForce := &plan.Plan{Plant: "p01", Tokens: []plan.Token{{Name: "shift", Role: plan.PlantOperator, Hash: hash}}}
	setAside, err := hq.Sign(plan.Plan{Plant: "p01", Ended: plan.Ended{Tokens: []plan.EndedToken{{Hash: hash, Plant: "p01"}}}})
	check(err)
	list, err := hq.SignRevocations(plan.Revocations{Plant: "p01", Tokens: plan.SetOf(hash)})
	check(err)
	for name, hear := range map[string]func(*Machine){
		"a plan that is set aside": func(m *Machine) { _, _ = m.OpenPlan(setAside) },
		"a list":                   func(m *Machine) { m.HearRevocations(&poll.Revocations{Lists: []plan.Signed{list}}) },
	} {
		dir := t.TempDir()
		check(hq.Issue(dir, pki.AgentName("p01", 1)))
		for _, restarted := range []bool{false, true} {
			m := &Machine{}
			m.Identity, err = pki.Load(dir)
			check(err)
			ctx, stop := context.WithCancel(t.Context())
			var saver sync.WaitGroup
			saver.Go(func() { m.keepTrustSaved(ctx) })
			if !restarted {
				hear(m)
			}
			r := httptest.NewRequest(http.MethodGet, "/", nil)
			r.Header.Set("Authorization", "Bearer secret")
			if _, err := m.Authorize(inForce, r, plan.PlantOperator); err == nil {
				t.Errorf("after %s, the token works; restarted: %v", name, restarted)
			}
			stop()
			saver.Wait()
		}
	}
}
