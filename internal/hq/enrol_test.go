package hq

import (
	"context"
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/pki"
	"kestrel/internal/pki/enrol"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

// apply asks with a new key until HQ decides.
func (c *cluster) apply(client *http.Client, name pki.Name, token string, hosts ...string) (pki.Grant, error) {
	return c.submit(client, rpc.Enrolment{Application: must(pki.Apply(must(pki.TrialKey(c.dir, name)), name, hosts)), Token: token})
}

func (c *cluster) submit(client *http.Client, e rpc.Enrolment) (pki.Grant, error) {
	ctx, cancel := context.WithTimeout(c.Context(), 3*time.Minute)
	defer cancel()
	for backoff := (clock.Backoff{}); ; {
		grant, err := enrol.Upstream{Role: pki.HQ, Addrs: c.addrs}.Ask(ctx, client, e)
		if err == nil || enrol.Refused(err) || !backoff.Wait(ctx) {
			return grant, err
		}
	}
}

func (c *cluster) joinToken() string {
	token, _, err := c.admin.CreateJoinToken(c.Context(), "nodes", plan.JoinNode, "p01", time.Hour, api.Options{})
	return must(token, err)
}

func TestThousandsEnrolWithoutAnEpoch(t *testing.T) {
	const lines, each = 600, 5
	c := newCluster(t)
	var text strings.Builder
	text.WriteString("plants:\n  - id: p01\n    lines:\n")
	for line := range lines {
		fmt.Fprintf(&text, "      - {id: l%d, nodes: %d}\n", line, each)
	}
	must(c.admin.ApplyFleet(t.Context(), api.FleetRequest{File: api.File{Name: "fleet.yaml", Text: text.String()}}))
	token, agent, began := c.joinToken(), c.agent("p01"), time.Now()
	before := must(c.admin.History(t.Context(), api.HistoryQuery{Limit: 1}))[0]
	var nodes errgroup.Group
	nodes.SetLimit(200)
	for i := range lines * each {
		nodes.Go(func() error {
			_, err := c.apply(agent.http, pki.NodeName(fleet.NodeID(fmt.Sprintf("p01/l%d/n%d", i/each, i%each+1))), token)
			return err
		})
	}
	must(0, nodes.Wait())
	last := must(c.admin.History(t.Context(), api.HistoryQuery{Limit: 1}))[0]
	t.Logf("%d nodes enrolled in %s; the history has %d entries", lines*each, time.Since(began), last.Seq)
	if listed := len(must(c.admin.Machines(t.Context(), "*"))); listed != lines*each || last.Epoch != before.Epoch {
		t.Errorf("HQ lists %d machines, and went from epoch %d to %d", listed, before.Epoch, last.Epoch)
	}
}

func TestOfManyWhoAskForANameOneGetsIt(t *testing.T) {
	c := newFleet(t)
	token, agent := c.joinToken(), c.agent("p01")
	var granted atomic.Int32
	var rivals errgroup.Group
	for range 20 {
		rivals.Go(func() error {
			_, err := c.apply(agent.http, pki.NodeName("p01/l01/n1"), token)
			if err == nil {
				granted.Add(1)
			} else if enrol.Refused(err) {
				return nil
			}
			return err
		})
	}
	if err := rivals.Wait(); err != nil || granted.Load() != 1 {
		t.Errorf("%d got the name: %v", granted.Load(), err)
	}
}

func TestNoCertificateOfAPlantNamesHQsHost(t *testing.T) {
	s := server{replicas: []string{"hq1.example:7400", "10.0.0.2:7400"}}
	for host, want := range map[string]string{
		"Site1.example.": "site1.example", "HQ1.example.": "", "10.0.0.2": "", "::ffff:10.0.0.2": "", "*.example": "", pki.NodeHost: "", "a\nb": "",
	} {
		if got := s.vouchFor(pki.Claim{Name: pki.AgentName("p01", 1), Hosts: []string{host}}); got != want {
			t.Errorf("an agent that asks for %s gets %q", host, got)
		}
	}
	c := newFleet(t)
	grant := must(c.apply(c.agent("p01").http, pki.NodeName("p01/l01/n1"), c.joinToken(), "hq1.example"))
	if got := must(x509.ParseCertificate(grant.Certificate)).DNSNames; !slices.Equal(got, []string{pki.NodeHost}) {
		t.Errorf("a node gets %q", got)
	}
}

func TestAnAgentsHostIsFixedAtEnrolmentAndIsNoOtherPlants(t *testing.T) {
	c := newCluster(t)
	text := "plants:\n  - {id: p01, lines: [{id: l01, nodes: 2}]}\n  - {id: p02, lines: [{id: l01, nodes: 2}]}\n"
	must(c.admin.ApplyFleet(t.Context(), api.FleetRequest{File: api.File{Name: "fleet.yaml", Text: text}}))
	// ask applies as the agent, always with the same key, and returns the names in the certificate.
	keys, held := map[pki.Name]crypto.Signer{}, map[pki.Name][]byte{}
	ask := func(name pki.Name, host string, showHeld bool) string {
		secret, _, err := c.admin.CreateJoinToken(t.Context(), "t"+strings.ToLower(rand.Text()[:8]), plan.JoinSite, name.Plant(), time.Hour, api.Options{},
			"site.example", "bank.example")
		client := rpc.NewClient(must(pki.ParseJoinToken(must(secret, err))).TLS(name, pki.HQ), nil)
		defer client.CloseIdleConnections()
		if keys[name] == nil {
			keys[name] = must(pki.TrialKey(c.dir, name))
		}
		application := must(pki.Apply(keys[name], name, []string{host}))
		if showHeld {
			application.Held = held[name]
		}
		held[name] = must(c.submit(client, rpc.Enrolment{Application: application, Token: secret})).Certificate
		return strings.Join(must(x509.ParseCertificate(held[name])).DNSNames, " ")
	}
	for i, step := range []struct {
		name        pki.Name
		asks, wants string
		showHeld    bool
	}{
		{pki.AgentName("p01", 1), "site.example", "site.example", false},
		{pki.AgentName("p01", 1), "bank.example", "site.example", true},
		{pki.AgentName("p01", 1), "bank.example", "site.example", false},
		{pki.AgentName("p02", 1), "SITE.example.", "", false},
		{pki.AgentName("p02", 1), "bank.example", "", true},
		{pki.AgentName("p01", 2), "localhost", "localhost", false},
		{pki.AgentName("p02", 2), "localhost", "localhost", false},
	} {
		if got := ask(step.name, step.asks, step.showHeld); got != step.wants {
			t.Errorf("step %d: %s asks for %s and gets %q", i, step.name, step.asks, got)
		}
	}
	if first := must(c.admin.Machines(t.Context(), "p01"))[0]; first.Host != "site.example" {
		t.Errorf("HQ lists %+v", first)
	}
	history := string(must(json.Marshal(must(c.admin.History(t.Context(), api.HistoryQuery{})))))
	if !strings.Contains(history, "for the host site.example") || !strings.Contains(history, "which p01/site/1 has") {
		t.Errorf("the history says %s", history)
	}
}

func TestAMachineThatEnrolledSinceTheBackupCanBeRevoked(t *testing.T) {
	c, ctx, name := newFleet(t), t.Context(), pki.NodeName("p01/l01/n1")
	enrol := func(token string) (*pki.Identity, error) {
		dir := t.TempDir()
		application := must(pki.Apply(must(pki.OwnKey(dir, name)), name, nil))
		grant, err := c.submit(c.agent("p01").http, rpc.Enrolment{Application: application, Token: token})
		if err != nil {
			return nil, err
		}
		must(0, pki.Install(dir, grant))
		return pki.Load(dir)
	}
	oldToken := c.joinToken()
	backup := c.backup()
	stolen := must(enrol(oldToken))
	c.wipe(1, 2, 3)
	c.start(1, 2, 3)
	c.leader()
	must(c.restore(backup, false))
	leader, _, _ := c.leader()
	seen := rpc.Spare{Holders: map[fleet.NodeID][]plan.KeyID{fleet.NodeID(name.ID): {stolen.KeyID()}}}
	c.wantRefusal(second(rpc.Call[struct{}](ctx, c.agent("p02").http, c.addrs[leader-1], rpc.PathRatify, seen)), http.StatusForbidden, "its plant")
	must(rpc.Call[struct{}](ctx, c.agent("p01").http, c.addrs[leader-1], rpc.PathRatify, seen))
	must(c.admin.RevokeMachines(ctx, []string{name.ID}, api.Options{Reason: "stolen"}))

	_, err := c.submit(c.agent("p01").http, rpc.Enrolment{Application: must(stolen.Reapply(nil))})
	c.wantRefusal(err, http.StatusForbidden, "revoked")
	c.wantRefusal(second(enrol(oldToken)), http.StatusForbidden, "make a new one")
	token, _, err := c.admin.CreateJoinToken(ctx, "later", plan.JoinNode, "p01", time.Hour, api.Options{})
	replacement := must(enrol(must(token, err)))

	a := c.agent("p01")
	a.catchUp(leader)
	a.identity.Revoke(a.plan.Revoked...)
	spare := must(a.identity.Sponsor(replacement.Claim()))
	for cert, trusted := range map[*x509.Certificate]bool{stolen.Certificate(): false, replacement.Certificate(): true, must(x509.ParseCertificate(spare.Certificate)): true} {
		call, end := a.identity.WhileTrusted(ctx, &tls.ConnectionState{PeerCertificates: []*x509.Certificate{cert}})
		if (call.Err() == nil) != trusted {
			t.Errorf("%s from %s: %v", cert.Subject, cert.Issuer, call.Err())
		}
		end()
	}
}

func TestAFollowerEnrolsAMachine(t *testing.T) {
	c, name := newFleet(t), pki.NodeName("p01/l01/n1")
	_, follower, _ := c.leader()
	e := rpc.Enrolment{Application: must(pki.Apply(must(pki.OwnKey(t.TempDir(), name)), name, nil)), Token: c.joinToken()}
	if _, err := rpc.Call[pki.Grant](t.Context(), c.agent("p01").http, c.addrs[follower-1], rpc.PathEnrol, e); err != nil {
		t.Error(err)
	}
}

func TestAJoinTokenBuysNoCertificateForAHostOfItsHoldersChoice(t *testing.T) {
	c := newFleet(t)
	for i, hosts := range [][]string{nil, {"Site2.example."}} {
		name := pki.AgentName("p01", i+1)
		secret, _, err := c.admin.CreateJoinToken(t.Context(), fmt.Sprint("agents", i), plan.JoinSite, "p01", time.Hour, api.Options{}, hosts...)
		client := rpc.NewClient(must(pki.ParseJoinToken(must(secret, err))).TLS(name, pki.HQ), nil)
		defer client.CloseIdleConnections()
		if got := must(x509.ParseCertificate(must(c.apply(client, name, secret, "login.example")).Certificate)).DNSNames; len(got) > 0 {
			t.Errorf("a token for %q gives a certificate for %q", hosts, got)
		}
	}
	_, _, err := c.admin.CreateJoinToken(t.Context(), "port", plan.JoinSite, "p01", time.Hour, api.Options{}, "site1:7401")
	c.wantRefusal(err, http.StatusBadRequest, "without a port")
}

func TestAnAgentsWordOnKeysFoundsNoEmptyHQ(t *testing.T) {
	c := newCluster(t)
	leader, _, _ := c.leader()
	seen := rpc.Spare{Holders: map[fleet.NodeID][]plan.KeyID{"p01/l01/n1": {"key"}}}
	if _, err := rpc.Call[struct{}](t.Context(), c.agent("p01").http, c.addrs[leader-1], rpc.PathRatify, seen); err == nil || enrol.Refused(err) {
		t.Errorf("the agent must ask again later, and got %v", err)
	}
}
