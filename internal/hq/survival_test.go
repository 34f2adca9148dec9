package hq

import (
	"context"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/config"
	"kestrel/internal/health"
	"kestrel/internal/hq/tracker"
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
	c, ctx := newFleet(t), t.Context()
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
	c.await("HQ to open", func() bool { s.step(ctx, tenure); return !s.closed(s.machine.current.Load()) })
	tenure.tracker.Exchange(s.machine.state(), tracker.Arrival{Plant: "p01", Agent: 1, Report: health.Report{Locals: plan.Locals{{Kind: plan.CountsRollback, Version: "v2"}}}}, clock.Now())

	c.stop(a, b)
	spell, cancel := clock.Until(ctx, over)
	defer cancel()
	s.step(spell, tenure)
	c.start(a, b)
	c.leader()
	if history := c.history(); slices.Contains(history, "rolled back v2 everywhere") {
		t.Errorf("the decision was committed after the outage: %q", history)
	}
}
