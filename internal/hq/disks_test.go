package hq

import (
	"context"
	"errors"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/health"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/platform/durable"
	"kestrel/internal/rpc"
	"kestrel/internal/ui"
)

// hang takes a lock that is held over the disk, as a write that hangs does.
func (c *cluster) hang(lock sync.Locker) {
	lock.Lock()
	c.Cleanup(lock.Unlock)
}

func (a *agent) revoke() {
	status, text := a.raw(1, http.MethodPost, "/v1/machines/revoke", "", jsonBody(api.RevokeRequest{Options: api.Options{Reason: "stolen"}, Names: []string{a.identity.Name.ID}}))
	if status != http.StatusOK {
		a.Fatalf("the revocation gave %d %s", status, text)
	}
}

func (a *agent) awaitRefusal(n int) {
	a.await("a refusal of the agent", func() bool { return a.servers[n].identity.IsRevoked(a.identity.KeyID()) })
	if _, err := rpc.Call[rpc.PlanAnswer](a.Context(), a.http, a.addrs[n-1], rpc.PathPlan, rpc.PlanRequest{}); err == nil {
		a.Error("a revoked agent got an answer")
	}
}

// cutPower stops the replicas at once, and starts them again.
func (c *cluster) cutPower(numbers ...int) {
	var cut sync.WaitGroup
	for _, n := range numbers {
		cut.Go(c.stops[n-1])
	}
	cut.Wait()
	c.start(numbers...)
}

func TestASignOutAndARotationOutlastAPowerCutAtTheirAcknowledgement(t *testing.T) {
	session := ui.Session{Name: "ann", Expires: 1}
	for name, change := range map[string]func(c *cluster, leader int) error{
		"sign-out": func(c *cluster, leader int) error { return c.servers[leader].SignOut(c.Context(), session) },
		"rotation": func(c *cluster, _ int) error {
			return second(c.admin.RotatePlanKey(c.Context(), api.Options{Reason: "leaked"}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newFleet(t)
			leader, other, dead := c.leader()
			c.stop(dead)
			must(0, change(c, leader))
			c.cutPower(leader, other)
			for _, n := range []int{leader, other} {
				if now := c.servers[n].machine.current.Load(); now.PlanKey == 0 && !now.signOuts.Has(session) {
					t.Errorf("hq/%d has not applied it", n)
				}
			}
		})
	}
}

func (c *cluster) loseLogs(numbers ...int) {
	c.stop(numbers...)
	for _, n := range numbers {
		must(0, os.RemoveAll(filepath.Join(c.data(n), "log")))
	}
}

func TestAReplicaThatHasLostItsLogChecksItsModelsOnceItHasAnother(t *testing.T) {
	c := newFleet(t)
	model := c.model("v2").Model
	for n := 1; n <= 3; n++ {
		c.await("a copy", func() bool { return c.servers[n].shelf.store.Has(model.Digest) })
	}
	c.loseLogs(3)
	c.flipBit(3, model)
	c.start(3)
	c.await("the repair", func() bool { return c.hasOnDisk(3, model) })
}

func TestAnHQThatTakesItselfForNewRemovesNoModel(t *testing.T) {
	c := newFleet(t)
	model := c.model("v2").Model
	c.await("a copy", func() bool { return c.servers[1].shelf.store.Has(model.Digest) })
	c.loseLogs(1, 2, 3)
	for n := 1; n <= 3; n++ {
		must(0, MarkNew(c.data(n)))
	}
	c.start(1, 2, 3)
	c.leader()
	if c.servers[1].sweepOnce(t.Context()); !c.hasOnDisk(1, model) {
		t.Error("the files are gone")
	}
}

func TestHQAwaitsNoPlantThatWasShutWhileItsLeaderWasDown(t *testing.T) {
	c := newFleet(t)
	a := c.enrolAgent()
	c.await("the plant to be noted", func() bool { return len(c.servers[1].ended().Plants) > 0 })
	before := c.servers[1].ended()
	a.revoke()
	c.stop(1, 2, 3)
	for n := 1; n <= 3; n++ { // any of them may come to lead
		must(0, durable.Save(filepath.Join(c.identity(n), endedFile), endedFormat, before))
	}
	c.start(1, 2, 3)
	c.leader()
	c.publish("v3")
}

func TestARollbackReachesAPlantAfterAPowerCutAtItsAcknowledgement(t *testing.T) {
	c := newFleet(t)
	leader, other, dead := c.leader()
	a := c.agent("p01")
	c.stop(dead)
	must(c.admin.Rollback(t.Context(), "v2", "", api.Options{}))
	c.cutPower(leader, other)
	for _, n := range []int{leader, other} {
		request := rpc.PlanRequest{After: math.MaxUint32, Versions: []plan.Version{"v2"}}
		if answer, err := rpc.Call[rpc.PlanAnswer](t.Context(), a.http, c.addrs[n-1], rpc.PathPlan, request); !slices.Contains(answer.Withdrawn, "v2") {
			t.Errorf("hq/%d gives %+v and %v", n, answer, err)
		}
	}
}

func TestAReplicaOnAHungDiskRefusesARevokedAgent(t *testing.T) {
	c := newFleet(t)
	c.hang(&c.servers[2].endings.saving)
	a := c.enrolAgent()
	a.revoke()
	a.awaitRefusal(2)
}

func TestTheLeaderRefusesARevokedAgentThatAFollowerHasLetIn(t *testing.T) {
	c := newFleet(t)
	a := c.enrolAgent()
	a.fetchCopy()
	a.revoke()
	for path, relayed := range map[string]map[string]any{
		pathRelayed: {"agent": a.identity.Name.ID},
		pathShown:   {"plant": a.plant, "agent": 1, "copy": a.copy},
	} {
		relayed["certificate"] = a.identity.Certificate().Raw
		var err error
		c.await("the leader's answer", func() bool {
			leader, follower, _ := c.leader()
			_, err = rpc.Call[health.Confirmation](t.Context(), c.servers[follower].peers, c.addrs[leader-1], path, relayed)
			return rpc.StatusOf(err) != http.StatusServiceUnavailable
		})
		c.wantRefusal(err, http.StatusForbidden, "revoked")
	}
}

func TestAReplicaWithoutALeaderLearnsRevocationsFromItsPeers(t *testing.T) {
	c := newFleet(t)
	a := c.enrolAgent()
	c.stop(3)
	a.revoke()
	a.awaitRefusal(1)
	c.stop(2)
	c.start(3)
	a.awaitRefusal(3)
}

func TestARevokedTokenSuspendsNothingAtAReplicaThatHasLostItsLeader(t *testing.T) {
	c := newFleet(t)
	leader, lagging, restarted := c.leader()
	c.agent("p01").catchUp(lagging)
	c.await("the follower to know v2", func() bool { return len(c.servers[lagging].machine.state().Models) == 2 })
	c.stop(leader, restarted)
	c.await("the loss of the leader", func() bool { return !c.servers[lagging].knowsLeader() })
	known := c.servers[restarted].ended()
	known.Tokens = map[plan.Digest]api.Token{pki.HashToken(c.token): {}}
	must(0, durable.Save(filepath.Join(c.identity(restarted), endedFile), endedFormat, known))
	c.start(restarted)
	c.await("the two to reach each other", func() bool {
		revoked, _ := rpc.Call[bool](t.Context(), c.servers[lagging].peers, c.addrs[restarted-1], pathRevoked, pki.HashToken(c.token))
		return revoked
	})
	if _, text := c.raw(lagging, http.MethodPut, "/v1/rollbacks/v2", "", nil); strings.Contains(text, "suspended") {
		t.Error(text)
	}
}

func TestALeaderOnAHungDiskHoldsUpNoPublish(t *testing.T) {
	c := newCluster(t)
	leader, a, b := c.leader()
	c.hang(&c.servers[leader].shelf.receiving)
	if _, err := c.client(c.token, a, b).PublishAs(t.Context(), "v1", c.model("v1"), api.PublishRequest{}, nil); err != nil {
		t.Error(err)
	}
}

func TestStopOrdersWaitForNoDisk(t *testing.T) {
	c := newFleet(t)
	leader, a, b := c.leader()
	c.hang(&c.servers[leader].suspensions.saving)
	c.stop(a, b)
	ctx, cancel := context.WithTimeout(t.Context(), 3*api.Patience)
	defer cancel()
	_, err := c.admin.Rollback(ctx, "v2", "", api.Options{})
	if !errors.Is(err, hqclient.ErrOutcomeUnknown) || !strings.Contains(err.Error(), "Not reached from this replica") || !strings.Contains(err.Error(), "cannot write the order") {
		t.Errorf("rollback: %v", err)
	}
	c.start(a, b)
	c.leader()
	c.awaitHistory("rolled back v2")
}

func (c *cluster) damageIdentity(n int, file string) {
	path := filepath.Join(c.identity(n), file)
	data := must(os.ReadFile(path))
	data[len(data)/2] ^= 1
	must(0, os.WriteFile(path, data, 0o600))
}

func TestAReplicaMendsItsListsOfRevocations(t *testing.T) {
	c, ctx := newFleet(t), t.Context()
	a := c.enrolAgent()
	a.revoke()
	c.admin = c.newAdmin("next")
	must(c.admin.RevokeToken(ctx, "admin", api.Options{}))
	c.stop(1, 2, 3)
	c.wipe(1)
	for n := 1; n <= 3; n++ {
		c.damageIdentity(n, endedFile)
		c.damageIdentity(n, "trust.json")
	}
	for range 2 {
		c.start(1)
		if status, text := c.raw(1, http.MethodGet, "/v1/status", "", nil); status != http.StatusServiceUnavailable {
			t.Errorf("with no list and no log, a revoked token gets %d %s", status, text)
		}
		c.stop(1)
	}
	c.start(1, 2, 3)
	c.leader()
	a.awaitRefusal(1)
	c.wantRefusal(second(c.client(c.token, 1).Status(ctx, "*")), http.StatusUnauthorized, "revoked")
	c.await("a sound folder", func() bool { return VerifyIdentity(c.identity(1), a.identity.Cluster()) == nil })
}

func TestVerifyReadsTheNumberOfReplicas(t *testing.T) {
	c := &cluster{T: t, dir: t.TempDir()}
	must(Init(c.dir, []string{"127.0.0.1:1"})) // never dialled
	c.damageIdentity(1, sizeFile)
	if err := VerifyIdentity(c.identity(1), must(pki.Load(c.identity(1))).Cluster()); !errors.Is(err, durable.ErrDamaged) {
		t.Errorf("got %v", err)
	}
}
