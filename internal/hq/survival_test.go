package hq

import (
	"context"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/config"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

func TestAPagesPortThatCannotServeEndsNoReplica(t *testing.T) {
	taken := must(net.Listen("tcp", "127.0.0.1:0"))
	defer taken.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	for _, listen := range []string{"127.0.0.1:0", taken.Addr().String()} {
		pages := config.Pages{Listen: listen, Certificate: "no such file", Key: "no such file"}
		if err := serveCompanyPort(ctx, pages, http.NotFoundHandler()); err != nil {
			t.Errorf("on %s: %v", listen, err)
		}
	}
}

func TestACertificateFromAWrongClockIsReplacedWhileTheReplicaRuns(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	addrs := []string{"127.0.0.1:1"} // never dialled
	must(Init(dir, addrs))
	folder := filepath.Join(dir, "hq1")
	s := &server{identity: must(pki.Load(folder)), authority: must(pki.LoadAuthority(folder)), number: 1, replicas: addrs}
	soon := time.Now().Add(time.Hour)
	must(0, s.identity.Renew(must(s.authority.Grant(s.identity.Claim(), soon, 0)).Certificate))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var renewing sync.WaitGroup
	defer renewing.Wait()
	defer cancel()
	renewing.Go(func() { _ = s.renewSelf(ctx) })
	for !s.identity.Expires().After(soon) {
		if !clock.Sleep(ctx, 20*time.Millisecond) {
			t.Fatal("the certificate still ends in an hour")
		}
	}
}

func TestAnAgentGetsNoPlanFromARestoredHQUntilItHasHeardHalfOfItsNodes(t *testing.T) {
	c, ctx := newFleet(t), t.Context()
	a := c.agent("p01")
	apply := func(nodes string) {
		text := strings.Replace(testFleet, "nodes: 2", "nodes: "+nodes, 1)
		must(c.admin.ApplyFleet(ctx, api.FleetRequest{File: api.File{Name: "fleet.yaml", Text: text}}))
	}
	apply("3")
	join := c.joinToken()
	for _, node := range []fleet.NodeID{"p01/l01/n1", "p01/l01/n2", "p01/l01/n3"} {
		must(c.apply(a.http, pki.NodeName(node), join))
	}
	must(c.restore(c.backup(), true))
	c.leader()
	must(c.admin.Rollback(ctx, "v2", "", api.Options{}))
	leader, _, _ := c.leader()
	ask := func(a *agent, req rpc.PlanRequest) rpc.PlanAnswer {
		answer, _ := rpc.Call[rpc.PlanAnswer](ctx, a.http, c.addrs[leader-1], rpc.PathPlan, req)
		return answer
	}
	for nodes := range 2 {
		if got := ask(a, rpc.PlanRequest{Abreast: &nodes, Versions: []plan.Version{"v2"}}); got.Plan != nil || len(got.Withdrawn) != 1 {
			t.Errorf("having heard %d of 3, it gets a plan: %v, and the withdrawals %v", nodes, got.Plan != nil, got.Withdrawn)
		}
	}
	if ask(a, rpc.PlanRequest{Abreast: new(2)}).Plan == nil {
		t.Error("it gets no plan after it has heard two")
	}
	if ask(a, rpc.PlanRequest{}).Plan == nil {
		t.Error("an agent of release 2 gets no plan")
	}
	if ask(c.agent("p02"), rpc.PlanRequest{Abreast: new(0)}).Plan == nil {
		t.Error("a plant without nodes gets no plan")
	}
	apply("[{id: n1}, {id: n2, maintenance: true}, {id: n3, maintenance: true}]")
	if ask(a, rpc.PlanRequest{Abreast: new(1)}).Plan == nil {
		t.Error("it waits for a node in maintenance")
	}
}

func TestAFollowerPassesAnExchangeOnWhenAsked(t *testing.T) {
	c, ctx := newFleet(t), t.Context()
	_, follower, _ := c.leader()
	a := c.agent("p01")
	a.catchUp(follower)
	exchange := rpc.Exchange{Nonce: 7, Report: health.Report{Agent: health.Agent{Epoch: a.plan.Epoch}}}
	if _, err := rpc.Call[health.Confirmation](ctx, a.http, c.addrs[follower-1], rpc.PathExchange, exchange); err == nil {
		t.Error("a follower took an exchange unasked, so agents would never find the leader")
	}
	again := map[string]any{"nonce": exchange.Nonce, "report": exchange.Report, "relay": true}
	c.await("the leader's answer through the follower", func() bool {
		got, _ := rpc.Call[health.Confirmation](ctx, a.http, c.addrs[follower-1], rpc.PathExchange, again)
		return got.Nonce == exchange.Nonce && got.Epoch == a.plan.Epoch
	})
}

func TestAFreezeIsRefusedWhileAReplicaWouldIgnoreIt(t *testing.T) {
	c, ctx := newFleet(t), t.Context()
	leader, old, _ := c.leader()
	c.stop(old)
	if status, text := c.raw(leader, http.MethodPut, "/v1/freeze", "", jsonBody(api.Options{Reason: "audit"})); status != http.StatusOK {
		t.Errorf("with a replica down, %d: %s", status, text)
	}

	// Release 1 knows no call about stop orders.
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	c.fronts[old-1].pointAt(listener.Addr().String())
	go func() {
		_ = rpc.Serve(ctx, listener, must(pki.Load(c.identity(old))).ServerTLS(), http.HandlerFunc(noSuchCall))
	}()
	admin := c.client(c.token, leader)
	if status, text := c.raw(leader, http.MethodPut, "/v1/freeze", "", jsonBody(api.Options{Reason: "audit"})); !strings.Contains(text, "upgrade") {
		t.Errorf("%d: %s", status, text)
	}
	file := api.File{Name: "fleet.yaml", Text: "settings: {two_people: true}\n" + testFleet}
	c.wantRefusal(second(admin.ApplyFleet(ctx, api.FleetRequest{File: file})), http.StatusConflict, "upgrade")
}

func TestAReplicaGivesUpAConnectionToTheLeaderThatHasGoneSilent(t *testing.T) {
	c := newCluster(t)
	leader, other, _ := c.leader()
	s := must(open(config.Machine{Name: pki.ReplicaName(other).ID, Identity: c.identity(other), Data: t.TempDir(), Replicas: c.addrs}))
	defer s.peers.CloseIdleConnections()
	ask := func(ctx context.Context) error {
		return second(rpc.Call[bool](ctx, s.peers, c.addrs[leader-1], pathRevoked, plan.Digest{}))
	}
	must(0, ask(t.Context()))
	c.fronts[leader-1].firewalls.Add(1)
	// A forwarded request gets no longer than this, and must have time for another try.
	ctx, cancel := context.WithTimeout(t.Context(), api.Patience)
	defer cancel()
	if err := ask(ctx); ctx.Err() != nil {
		t.Errorf("the call waited on the dead connection to its end: %v", err)
	}
}

func TestALeaderThatHasLostItsFollowersDecidesNothingForLater(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	c.newAdmin("second")
	c.stop(1, 2, 3)
	// These replicas take no step by themselves.
	var servers [3]*server
	for i := range servers {
		listener := must(net.Listen("tcp", "127.0.0.1:0"))
		c.fronts[i].pointAt(listener.Addr().String())
		s := must(open(config.Machine{Name: pki.ReplicaName(i + 1).ID, Identity: c.identity(i + 1), Data: c.data(i + 1), Replicas: c.addrs}))
		life, end := context.WithCancel(ctx)
		var running sync.WaitGroup
		running.Go(func() { _ = s.log.Run(life) })
		running.Go(func() { _ = rpc.Serve(life, listener, s.identity.ServerTLS(), s.handler(c.data(i+1))) })
		servers[i], c.stops[i] = s, func() { end(); running.Wait() }
	}
	leader, a, b := c.leader()
	s := servers[leader-1]
	tenure, over := s.leading()
	due := rollout.Ended{Tokens: map[plan.Digest]api.Token{}}
	due.Tokens[s.machine.state().Tokens["second"].Hash] = s.machine.state().Tokens["second"]
	s.endings.known.Store(&ended{Ended: due})

	c.stop(a, b)
	spell, cancel := clock.Until(ctx, over)
	defer cancel()
	s.step(spell, tenure)
	c.start(a, b)
	c.leader()
	if history := c.history(); slices.Contains(history, "token second is revoked") {
		t.Errorf("the decision was committed after the outage: %q", history)
	}
}
