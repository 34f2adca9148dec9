package site

import (
	"slices"
	"testing"

	"kestrel/internal/plan"
	"kestrel/internal/rpc"
)

func suspensions(versions ...plan.Version) (orders plan.Orders) {
	for _, v := range versions {
		orders = append(orders, plan.NewOrder(plan.Decision{Local: plan.Local{Kind: plan.Suspension, Version: v}}))
	}
	return orders
}

func TestAReplicaIsShownAnOrderUntilItHasAnsweredAndAgainAfterAFailure(t *testing.T) {
	var link replicaOrders
	held := suspensions("v2", "v3", "v4")
	for _, step := range []struct {
		when   string
		whole  plan.Orders
		answer rpc.PlanAnswer
	}{
		{"at first", held, rpc.PlanAnswer{Standing: held[:1].IDs()}},
		{"after its answer", nil, rpc.PlanAnswer{}},
		{"after a failure", held[1:], rpc.PlanAnswer{}},
	} {
		var request rpc.PlanRequest
		link.ask(&request, held)
		if !slices.Equal(request.Obeyed.IDs(), step.whole.IDs()) || !slices.Equal(request.Ranked, held.IDs()) {
			t.Errorf("%s, the poll has %v whole, and ranks %v", step.when, request.Obeyed.IDs(), request.Ranked)
		}
		link.answered(&step.answer, held)
	}
}

func TestEachLeaderGetsEveryOrderWholeOnce(t *testing.T) {
	var link leaderOrders
	orders := suspensions("v2", "v3")
	for i, step := range []struct {
		held, whole plan.Orders
		tenure      uint64
	}{{orders[:1], orders[:1], 1}, {orders[:1], nil, 1}, {orders, orders[1:], 2}, {orders, orders[:1], 2}, {orders, nil, 2}} {
		var exchange rpc.Exchange
		if link.tell(&exchange, step.held); !slices.Equal(exchange.Orders.IDs(), step.whole.IDs()) {
			t.Errorf("exchange %d has %v whole, want %v", i, exchange.Orders.IDs(), step.whole.IDs())
		}
		link.confirmed(&exchange, step.tenure)
	}
}
