package site

import (
	"slices"
	"sync"

	"kestrel/internal/plan"
	"kestrel/internal/rpc"
)

// A stop order crosses the link whole until the other side has answered a message that had it, and by its id from then on.

// replicaOrders is what the agent and one replica have had from each other in its polls.
type replicaOrders struct {
	// given has the orders that stood at the replica's last answer, and shown names those that the plant then held.
	given plan.Orders
	shown []plan.OrderID
}

// ask adds the plant's suspensions to a poll.
func (r *replicaOrders) ask(request *rpc.PlanRequest, held plan.Orders) {
	request.Orders, request.ByID = r.given.IDs(), true
	if ids := held.IDs(); !slices.Equal(ids, request.Orders) {
		request.Ranked, request.Obeyed = ids, held.Without(slices.Concat(request.Orders, r.shown))
	}
}

// answered takes the answer to that poll. After an empty one, or none, the replica may have restarted and lost what it was shown.
func (r *replicaOrders) answered(answer *rpc.PlanAnswer, held plan.Orders) {
	if r.shown = nil; answer.Plan != nil || len(answer.Standing) > 0 {
		r.shown = held.IDs()
	}
	if len(answer.Standing) > 0 {
		r.given = slices.Concat(answer.Orders, r.given, held).Pick(answer.Standing)
	} else if len(answer.Orders) > 0 {
		r.given = answer.Orders // from a replica of release 5
	}
}

// leaderOrders names the suspensions that HQ's leader has had in an exchange.
type leaderOrders struct {
	mu     sync.Mutex
	tenure uint64
	shown  []plan.OrderID
}

// tell adds the plant's suspensions to an exchange.
func (l *leaderOrders) tell(exchange *rpc.Exchange, held plan.Orders) {
	l.mu.Lock()
	defer l.mu.Unlock()
	exchange.Ranked, exchange.Orders = held.IDs(), held.Without(l.shown)
}

// confirmed takes the tenure of the leader that has answered. A new one has had only those that the exchange carried whole.
func (l *leaderOrders) confirmed(exchange *rpc.Exchange, tenure uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case tenure == 0:
		l.shown = nil
	case tenure != l.tenure:
		l.shown = exchange.Orders.IDs()
	default:
		had := plan.SetOf(slices.Concat(l.shown, exchange.Orders.IDs())...)
		l.shown = slices.DeleteFunc(slices.Clone(exchange.Ranked), func(id plan.OrderID) bool { return !had[id] })
	}
	l.tenure = tenure
}
