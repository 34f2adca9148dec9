package hq

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/rpc"
)

// agent speaks for a plant of the test fleet.
type agent struct {
	*cluster
	plant    fleet.PlantID
	identity *pki.Identity
	http     *http.Client
	signed   *plan.Signed
	plan     *plan.Plan
	last     health.Confirmation
	seq      uint64
	copy     rpc.Copy
}

func (c *cluster) machine(name pki.Name) *agent {
	dir := c.TempDir()
	must(0, must(pki.LoadAuthority(filepath.Join(c.dir, "hq1"))).Issue(dir, name))
	identity := must(pki.Load(dir))
	a := &agent{cluster: c, plant: name.Plant(), identity: identity, http: rpc.NewClient(identity.ClientTLS(pki.HQ), nil), plan: &plan.Plan{}}
	c.Cleanup(a.http.CloseIdleConnections)
	return a
}

func (c *cluster) agent(plant fleet.PlantID) *agent { return c.machine(pki.AgentName(plant, 1)) }

// poll takes a newer plan from the replica, if one comes.
func (a *agent) poll(ctx context.Context, n int) error {
	answer, err := rpc.Call[rpc.PlanAnswer](ctx, a.http, a.addrs[n-1], rpc.PathPlan, rpc.PlanRequest{After: a.plan.Epoch, Has: a.plan.Point()})
	if err == nil && answer.Plan != nil {
		a.signed, a.plan = answer.Plan, must(a.identity.OpenPlan(answer.Plan, a.plant))
	}
	return err
}

func (a *agent) catchUp(n int) {
	status := must(a.admin.Status(a.Context(), "*"))
	epoch := status.Epoch
	if i := slices.IndexFunc(status.Plants, func(p api.PlantStatus) bool { return p.ID == a.plant }); i >= 0 {
		epoch = status.Plants[i].PlanEpoch
	}
	a.await("the newest plan", func() bool { return a.plan.Epoch >= epoch || a.poll(a.Context(), n) == nil && a.plan.Epoch >= epoch })
}

// report tells the leader that the named nodes serve v1.
func (a *agent) report(locals plan.Locals, nodes ...fleet.NodeID) {
	a.seq++
	exchange := rpc.Exchange{Report: health.Report{Agent: health.Agent{Beacon: a.last.Beacon, Epoch: a.plan.Epoch}, Locals: locals}, Generation: a.copy.Generation}
	exchange.Report.Agent.Mark, exchange.Report.Agent.Run, exchange.Report.Agent.Copy = a.plan.Point().Mark, a.plan.Run, &a.copy.At
	for _, id := range nodes {
		exchange.Report.Nodes = append(exchange.Report.Nodes, health.Node{
			ID: id, Boot: 1, Seq: a.seq, Beacon: a.last.Beacon, Withdrawn: a.plan.Withdrawn,
			Default: health.Track{Epoch: a.plan.Epoch, Serving: "v1", State: health.Current},
		})
	}
	if a.last.WantPlan {
		exchange.Plan = a.signed
	}
	for _, addr := range a.addrs {
		if answer, err := rpc.Call[health.Confirmation](a.Context(), a.http, addr, rpc.PathExchange, exchange); err == nil {
			a.last = answer
		}
	}
	if a.last.WantCopy {
		_, _ = rpc.Call[struct{}](a.Context(), a.http, a.addrs[0], rpc.PathShowCopy, a.copy) // HQ asks again
	}
}

// fetchCopy brings the agent's copy of the log up to date. HQ must have a change that it lacks.
func (a *agent) fetchCopy() {
	leader, _, _ := a.leader()
	news := must(rpc.Call[rpc.Copy](a.Context(), a.http, a.addrs[leader-1], rpc.PathCopy, rpc.CopyRequest{Has: a.copy.At}))
	if !news.Whole {
		news.Pieces = slices.Concat(a.copy.Pieces, news.Pieces)
	}
	a.copy = news
}

// reportUntilOpen reports until HQ vouches for the agent's plan.
func (a *agent) reportUntilOpen() {
	a.last = health.Confirmation{}
	a.await("HQ to open", func() bool {
		a.report(nil)
		return a.last.Epoch > 0
	})
}

func TestARollbackReachesPollsOnEveryReplicaAndIsConfirmed(t *testing.T) {
	c, ctx := newFleet(t), t.Context()
	c.startRollout()
	polled := make(chan *agent)
	for n := 1; n <= 3; n++ {
		a := c.agent("p01")
		a.catchUp(n)
		if a.plan.Lines[0].Candidate.Version != "v2" {
			t.Errorf("plan from hq/%d: %+v", n, a.plan)
		}
		go func() {
			for len(a.plan.Withdrawn) == 0 && a.poll(ctx, n) == nil {
				continue
			}
			polled <- a
		}()
	}
	result := must(c.admin.Rollback(ctx, "v2", "", api.Options{}))
	var a *agent
	for range 3 {
		if a = <-polled; a.plan.Epoch != result.Epoch || !slices.Equal(a.plan.Withdrawn, []plan.Version{"v2"}) {
			t.Errorf("plan after the rollback: %+v", a.plan)
		}
	}

	views := 0
	for progress, err := range c.admin.WatchRollback(ctx, "v2") {
		if must(progress, err).Done {
			break
		}
		views++
		a.report(nil, "p01/l01/n1", "p01/l01/n2")
	}
	if views == 0 || a.last.Epoch != result.Epoch {
		t.Errorf("done after %d views, with the confirmation %+v", views, a.last)
	}
}

func TestHQConfirmsTheTermsOfAPlanThatItHasSuperseded(t *testing.T) {
	c := newFleet(t)
	a := c.agent("p01")
	a.catchUp(1)
	terms := func() (answer health.Confirmation) {
		c.await("a confirmation", func() bool {
			leader, _, _ := c.leader()
			answer, _ = rpc.Call[health.Confirmation](t.Context(), a.http, c.addrs[leader-1], rpc.PathExchange, rpc.Exchange{WantTerms: true})
			return answer.Epoch != 0
		})
		return answer
	}
	c.startRollout()
	if answer := terms(); answer.Epoch <= a.plan.Epoch || answer.Terms != a.plan.Terms() {
		t.Errorf("after a rollout's start, HQ confirms %+v", answer)
	}
	if _, _, err := c.admin.CreateToken(t.Context(), "shift", plan.PlantOperator, "p01", api.Options{}); err != nil || terms().Terms == a.plan.Terms() {
		t.Errorf("a new token leaves the terms as they were: %v", err)
	}
}

func TestAPlantSpeaksOnlyForItself(t *testing.T) {
	c, ctx := newFleet(t), t.Context()
	a := c.agent("p01")
	a.catchUp(1)
	var nodes map[fleet.NodeID]health.State
	c.await("a fresh report", func() bool {
		a.report(nil, "p01/l01/n1", "p02/l01/n1")
		nodes = map[fleet.NodeID]health.State{}
		for _, n := range must(c.admin.Status(ctx, "*")).Nodes {
			nodes[n.ID] = n.State
		}
		return nodes["p01/l01/n1"] == health.Current
	})
	if nodes["p02/l01/n1"] != health.Unknown {
		t.Errorf("p01 reported for p02: %v", nodes)
	}
	c.wantRefusal(c.machine(pki.NodeName("p01/l01/n1")).poll(ctx, 1), http.StatusForbidden, "site")

	other := c.agent("p02")
	c.await("a refusal of another plant's plan", func() bool {
		leader, _, _ := c.leader()
		_, err := rpc.Call[health.Confirmation](ctx, other.http, c.addrs[leader-1], rpc.PathExchange, rpc.Exchange{Plan: a.signed})
		refusal, ok := errors.AsType[*rpc.Error](err)
		return ok && refusal.Status == http.StatusBadRequest
	})
}

func TestAPlantsProvenLossRollsBackTheFleet(t *testing.T) {
	c := newFleet(t)
	c.startRollout()
	a := c.agent("p01")
	for view, err := range c.admin.WatchRollout(t.Context(), "v2") {
		if must(view, err).State == api.RolledBack {
			break
		}
		a.report(plan.Locals{{Kind: plan.CountsRollback, Version: "v2"}})
	}
	other := c.agent("p02")
	if other.catchUp(2); !slices.Equal(other.plan.Withdrawn, []plan.Version{"v2"}) {
		t.Errorf("the other plant's plan: %+v", other.plan)
	}
}

func TestAPlanComesWithTheChangesBehindIt(t *testing.T) {
	planOutlivesHQsDisks(t, (*cluster).startRollout)
}

func TestAPlanComesWithALargeFleetFile(t *testing.T) {
	planOutlivesHQsDisks(t, func(c *cluster) {
		text := []string{strings.Replace(testFleet, "id: p01", "id: p01, link_cap: 1Gbps", 1)}
		for plant := 3; plant <= 26; plant++ {
			text = append(text, fmt.Sprintf("  - id: p%02d\n    lines:", plant))
			for line := range 50 {
				text = append(text, fmt.Sprintf("      - {id: l%02d, nodes: 4}", line))
			}
		}
		must(c.admin.ApplyFleet(t.Context(), api.FleetRequest{File: api.File{Name: "fleet.yaml", Text: strings.Join(text, "\n")}, Initial: "v1"}))
	})
}

func planOutlivesHQsDisks(t *testing.T, change func(*cluster)) {
	c := newFleet(t)
	a := c.enrolAgent()
	a.catchUp(1)
	a.fetchCopy()
	change(c)
	answer := must(rpc.Call[rpc.PlanAnswer](t.Context(), a.http, c.addrs[0], rpc.PathPlan, rpc.PlanRequest{After: a.plan.Epoch, Has: a.plan.Point(), Copy: a.copy.At}))
	if len(answer.Entries.Pieces) == 0 {
		t.Fatal("the plan has come alone")
	}
	a.signed, a.plan = answer.Plan, must(a.identity.OpenPlan(answer.Plan, a.plant))
	a.copy.At, a.copy.Pieces = answer.Entries.At, slices.Concat(a.copy.Pieces, answer.Entries.Pieces)
	c.loseDisks()
	if a.reportUntilOpen(); a.last.Epoch != a.plan.Epoch {
		t.Errorf("the plant is at epoch %d, and HQ at %d", a.plan.Epoch, a.last.Epoch)
	}
}
