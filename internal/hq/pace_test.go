package hq

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/rpc"
)

// With 1,000 plants, p01's turn for a plan from the leader comes seconds after the change.
func TestOnlyTheLeadersPlansWaitInALargeFleetAndNoWithdrawalDoes(t *testing.T) {
	c, ctx := newFleet(t), t.Context()
	text := "plants:\n"
	for p := 1; p <= 1000; p++ {
		text += fmt.Sprintf("  - {id: p%02d, lines: [{id: l01, nodes: 2}]}\n", p)
	}
	must(c.admin.ApplyFleet(ctx, api.FleetRequest{File: api.File{Name: "fleet.yaml", Text: text}, Initial: "v1", Retire: []fleet.Scope{fleet.Everything}}))
	leader, follower, _ := c.leader()
	a := c.agent("p01")
	a.catchUp(follower)
	request := rpc.PlanRequest{After: a.plan.Epoch, Versions: []plan.Version{"v2"}}
	ask := func(replica int) rpc.PlanAnswer {
		ctx, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		return must(rpc.Call[rpc.PlanAnswer](ctx, a.http, a.addrs[replica-1], rpc.PathPlan, request))
	}

	// An expected epoch rules out a stop order, as the gate's own rollbacks have none.
	must(c.admin.Rollback(ctx, "v2", "", api.Options{Expect: new(must(c.admin.Status(ctx, "p01")).Epoch)}))
	if answer := ask(leader); answer.Plan != nil || !slices.Equal(answer.Withdrawn, request.Versions) {
		t.Errorf("the leader answers %+v", answer)
	}
	request.Versions = nil
	for _, replica := range []int{follower, leader} {
		if p := must(a.identity.OpenPlan(ask(replica).Plan, "p01")); !slices.Contains(p.Withdrawn, "v2") {
			t.Errorf("the plan from hq/%d withdraws %v", replica, p.Withdrawn)
		}
	}
}
