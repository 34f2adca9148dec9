package hq

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/plan"
	"kestrel/internal/rpc"
)

func (c *cluster) awaitHistory(text string) {
	c.await("the history to say "+text, func() bool {
		return slices.ContainsFunc(c.history(), func(line string) bool { return strings.Contains(line, text) })
	})
}

func TestAnOrderOutlivesItsReplicasRestartAndIsDecided(t *testing.T) {
	c := newFleet(t)
	leader, a, b := c.leader()
	c.stop(a, b)
	_, err := c.client(c.token).Rollback(t.Context(), "v2", "", api.Options{})
	if !errors.Is(err, hqclient.ErrOutcomeUnknown) || !strings.Contains(err.Error(), "v2 is suspended") {
		t.Fatalf("rollback: %v", err)
	}
	c.stop(leader)
	c.start(1, 2, 3)
	c.leader()
	c.awaitHistory("rolled back v2")
}

func TestAReplicaThatWaitsToBootIssuesAnOrderThatIsDecidedLater(t *testing.T) {
	c := newFleet(t)
	c.reboot(1, 2, 3)
	c.stop(1, 2, 3)
	c.start(1)
	if _, err := c.client(c.token).Rollback(t.Context(), "v2", "", api.Options{}); !errors.Is(err, hqclient.ErrOutcomeUnknown) {
		t.Fatalf("rollback: %v", err)
	}
	if orders := c.agent("p01").orders(1); len(orders) != 1 || orders[0].Version != "v2" {
		t.Errorf("the plant is given the orders %+v", orders)
	}
	c.start(2, 3)
	c.leader()
	c.awaitHistory("rolled back v2")
}

// reboot restarts the replicas in turn. Each then holds on its disk all that was committed before.
func (c *cluster) reboot(numbers ...int) {
	for _, n := range numbers {
		c.stop(n)
		c.start(n)
		c.leader()
	}
}

// orders returns those that a replica has for the plant, if it has any within a second.
func (a *agent) orders(n int) plan.Orders {
	ctx, cancel := context.WithTimeout(a.Context(), time.Second)
	defer cancel()
	request := rpc.PlanRequest{After: math.MaxUint32, Versions: []plan.Version{"v1", "v2"}}
	answer, _ := rpc.Call[rpc.PlanAnswer](ctx, a.http, a.addrs[n-1], rpc.PathPlan, request)
	return answer.Orders
}

func TestEachRefusalOfAPlainRollbackIsRecordedOnce(t *testing.T) {
	c, ctx := newFleet(t), t.Context()
	before := must(c.admin.Status(ctx, "*")).Epoch
	for n := 1; n <= 3; n++ {
		if status, text := c.raw(n, http.MethodPut, "/v1/rollbacks/v1", "one request", nil); status != http.StatusConflict {
			t.Fatalf("%d: %s", status, text)
		}
	}
	if after := must(c.admin.Status(ctx, "*")).Epoch; after != before+1 {
		t.Errorf("the epoch went from %d to %d", before, after)
	}
	refuseAnother := func(when string, want plan.Epoch) {
		_, err := c.client(c.token).Rollback(ctx, "v1", "", api.Options{})
		c.wantRefusal(err, http.StatusConflict, "nothing was rolled back")
		if after := must(c.admin.Status(ctx, "*")).Epoch; after != want {
			t.Errorf("%s, the epoch is %d, want %d", when, after, want)
		}
	}
	_, a, _ := c.leader()
	c.stop(a)
	refuseAnother("with a replica silent", before+2)
	c.start(a)
	c.leader()
	refuseAnother("after its restart", before+3)
}

func TestARollbackThatTheAPICannotReadLeavesNoOrder(t *testing.T) {
	c := newFleet(t)
	leader, _, _ := c.leader()
	for i, body := range []string{`null`, `{"reason": 1}`, `{"other": 1}`, `[]`} {
		if status, text := c.raw(leader, http.MethodPut, "/v1/rollbacks/v2", fmt.Sprint(i), strings.NewReader(body)); status != http.StatusUnprocessableEntity {
			t.Errorf("%s gave %d: %s", body, status, text)
		}
	}
	if orders := c.agent("p01").orders(leader); len(orders) > 0 || must(c.admin.Model(t.Context(), "v2")).Withdrawn {
		t.Errorf("v2 is withdrawn, or has the orders %+v", orders)
	}
}

func TestManyStandingOrdersAreEachDecidedInAnEpochOfTheirOwn(t *testing.T) {
	c := newFleet(t)
	versions := []plan.Version{"v2", "v3", "v4", "v5", "v6", "v7"}
	for _, v := range versions[1:] {
		c.publish(v)
	}
	leader, a, b := c.leader()
	c.stop(a, b)
	var commands sync.WaitGroup
	for _, v := range versions {
		commands.Go(func() {
			if _, err := c.client(c.token, leader).Rollback(t.Context(), v, "", api.Options{}); !strings.Contains(fmt.Sprint(err), "is suspended") {
				t.Errorf("the rollback of %s gives %v", v, err)
			}
		})
	}
	commands.Wait()
	c.start(a, b)
	c.leader()
	epochs := map[plan.Epoch]bool{}
	for _, v := range versions {
		c.awaitHistory("rolled back " + string(v))
		epochs[must(c.admin.RollbackProgress(t.Context(), v)).Epoch] = true
	}
	if len(epochs) != len(versions) {
		t.Errorf("they have the epochs %v, and each must have its own", epochs)
	}
}

func TestAnAgentGetsNoOrderWholeThatItHasNamed(t *testing.T) {
	c := newFleet(t)
	c.publish("v3")
	leader, a, b := c.leader()
	c.stop(a, b)
	for _, v := range []plan.Version{"v2", "v3"} {
		_, _ = c.client(c.token, leader).Rollback(t.Context(), v, "", api.Options{})
	}
	agent := c.agent("p01")
	all := agent.orders(leader).IDs()
	if len(all) != 2 {
		t.Fatalf("an agent of release 5 gets %v", all)
	}
	// The agent also lacks a plan, and has the second order from another replica.
	request := rpc.PlanRequest{Versions: []plan.Version{"v1", "v2"}, ByID: true, Ranked: all[1:]}
	answer := must(rpc.Call[rpc.PlanAnswer](t.Context(), agent.http, c.addrs[leader-1], rpc.PathPlan, request))
	if !slices.Equal(answer.Standing, all) || !slices.Equal(answer.Orders.IDs(), all[:1]) {
		t.Errorf("the answer names %v, and has %v whole", answer.Standing, answer.Orders.IDs())
	}
	request.Ranked = []plan.OrderID{all[1], all[0]}
	answer = must(rpc.Call[rpc.PlanAnswer](t.Context(), agent.http, c.addrs[leader-1], rpc.PathPlan, request))
	if !slices.Equal(answer.Standing, request.Ranked) || len(answer.Orders) > 0 {
		t.Errorf("once the plant has ranked both, the answer names %v, and has %v whole", answer.Standing, answer.Orders.IDs())
	}
}
