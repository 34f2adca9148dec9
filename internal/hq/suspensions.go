package hq

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/signon"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/durable"
	"kestrel/internal/platform/prose"
	"kestrel/internal/platform/watch"
	"kestrel/internal/rpc"
)

const (
	// pathOrders takes another replica's plan.Orders.
	pathOrders   = "/peer/v1/orders"
	ordersFormat = 1
	// reportPace is the time between a replica's reports of its orders. An ordinary rollback is committed before the first.
	reportPace = 250 * time.Millisecond
	// saveTimeout is how long the answer to a rollback waits for its order to reach the disk.
	saveTimeout = time.Second
)

// suspensions keeps this replica's stop orders for its handlers, and on its disk.
type suspensions struct {
	path string
	// changes counts the orders that have been added.
	changes watch.Value[int]

	mu    sync.Mutex
	rules *rollout.ReplicaOrders
	// obeyed says, for the plants whose agents have had an order from this replica, whether they obey it.
	obeyed map[plan.OrderID]map[fleet.PlantID]obedience
	// logins has the sign-ons behind the orders that this replica has issued. No order carries one, since orders reach the plants.
	logins map[plan.OrderID]api.Login

	saving sync.Mutex
}

func loadSuspensions(path string) (*suspensions, error) {
	var orders plan.Orders
	err := durable.Load(path, ordersFormat, &orders)
	if errors.Is(err, durable.ErrDamaged) {
		slog.Warn("starting without the stop orders; plants that have them report them", "error", err)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return &suspensions{
		path: path, rules: rollout.NewReplicaOrders(orders),
		obeyed: map[plan.OrderID]map[fleet.PlantID]obedience{}, logins: map[plan.OrderID]api.Login{},
	}, nil
}

// announce wakes the polls that wait for an order. It needs s.mu.
func (s *suspensions) announce() {
	n, _ := s.changes.Get()
	s.changes.Set(n + 1)
}

func (s *suspensions) standing(state *rollout.State) plan.Orders {
	s.mu.Lock()
	defer s.mu.Unlock()
	orders := s.rules.Standing(state)
	if len(s.obeyed)+len(s.logins) > 0 {
		stands := plan.SetOf(orders.IDs()...)
		maps.DeleteFunc(s.obeyed, func(id plan.OrderID, _ map[fleet.PlantID]obedience) bool { return !stands[id] })
		maps.DeleteFunc(s.logins, func(id plan.OrderID, _ api.Login) bool { return !stands[id] })
	}
	return orders
}

func (s *suspensions) loginFor(id plan.OrderID) api.Login {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.logins[id]
}

func (s *suspensions) overtaken(state *rollout.State) plan.Orders {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.rules.Overtaken(state)
}

// obedience is an agent's word on an order.
type obedience struct{ void bool }

// noteReached takes an agent's word on the orders that it has had.
func (s *suspensions) noteReached(plant fleet.PlantID, req rpc.PlanRequest) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, id := range req.Orders {
		if s.obeyed[id] == nil {
			s.obeyed[id] = map[fleet.PlantID]obedience{}
		}
		s.obeyed[id][plant] = obedience{void: slices.Contains(req.Void, id)}
	}
}

// awaitsObedience reports whether the plant has yet to say that it obeys one of the orders, or does not.
func (s *suspensions) awaitsObedience(plant fleet.PlantID, orders plan.Orders) bool {
	if len(orders) == 0 {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(orders, func(o plan.Order) bool {
		_, said := s.obeyed[o.ID][plant]
		return !said
	})
}

// save writes the orders that stand or are overtaken, unless the disk has just those.
func (s *suspensions) save(state *rollout.State) error {
	s.saving.Lock()
	defer s.saving.Unlock()
	s.mu.Lock()
	orders, due := s.rules.Unsaved(state)
	s.mu.Unlock()
	if !due {
		return nil
	}
	if err := durable.Save(s.path, ordersFormat, orders); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rules.Saved(orders)
	return nil
}

// anticipate suspends the version of a rollback that this replica's own state would accept, and returns the order.
// It returns nil for any other request, which the leader then answers alone. The API's own handler reads the request,
// so that nothing is anticipated which the leader would refuse unread.
func (s *server) anticipate(r *http.Request, body []byte, handler http.HandlerFunc) (order *plan.Order) {
	const longest = 8*plan.MaxReason + 128*api.MaxRollbackSet // no plain rollback is long
	// A replica that follows no leader may have missed any number of revocations.
	name, err := s.identify(r, rollingBack.role, !s.hasWholeLog())
	if err != nil || s.machine.state().Drill() || len(body) > longest {
		return nil
	}
	person, _ := s.signOn.Open(pki.BearerToken(r.Header))
	c := caller{name: name, anticipate: func(req rollout.Request) { order = s.issue(req, person) }}
	c.enter(&reply{header: http.Header{}}, withBody(r.Context(), r, body), handler)
	return order
}

// issue takes the zero Person for a token.
func (s *server) issue(req rollout.Request, person signon.Person) *plan.Order {
	sign := func(d plan.Decision) (plan.Order, error) {
		d.Claimed, d.Ending = person.Claimed, person.Epoch
		return s.identity.SignOrder(d)
	}
	s.suspensions.mu.Lock()
	defer s.suspensions.mu.Unlock()
	now := s.machine.current.Load()
	req.Time = time.Now()
	order, err := s.suspensions.rules.Issue(now.State, req, now.answerTo(req.ID) != nil, sign)
	if err != nil {
		slog.Error("cannot sign a stop order", "error", err)
	}
	if order != nil {
		// The plants are asked anew about an order that is repeated, since a refusal may have voided it meanwhile.
		delete(s.suspensions.obeyed, order.ID)
		if order.Asked() == req.ID {
			s.suspensions.logins[order.ID] = person.Login()
		}
		s.suspensions.announce()
	}
	return order
}

// reach sorts the plants by what their agents have told this replica of an order.
func (s *suspensions) reach(state *rollout.State, order plan.Order) (obeying, refusing, missed []fleet.PlantID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, plant := range state.Fleet.Plants {
		switch said, reached := s.obeyed[order.ID][plant.ID]; {
		case !reached:
			missed = append(missed, plant.ID)
		case said.void:
			refusing = append(refusing, plant.ID)
		default:
			obeying = append(obeying, plant.ID)
		}
	}
	return obeying, refusing, missed
}

func (s *suspensions) willBeDecided(state *rollout.State, order plan.Order) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.rules.WillBeDecided(state, order)
}

// unsaved returns the answer to a rollback that this replica has anticipated, and that no majority has committed.
func (s *server) unsaved(order plan.Order) error {
	state := s.machine.state()
	saved := make(chan error, 1)
	go func() { saved <- s.suspensions.save(state) }()
	var saveErr error
	select {
	case saveErr = <-saved:
	case <-time.After(saveTimeout):
		saveErr = errors.New("the write has not finished")
	}
	obeying, refusing, missed := s.suspensions.reach(state, order)
	what := string(order.Version)
	if order.Set != nil {
		what = "the set of " + prose.Count(order.Set.Size, "version")
	}
	if len(refusing) > 0 {
		return rpc.Errorf(http.StatusGatewayTimeout, "the rollback is not saved, and %s stays in service: this replica is behind %s, where its order is void "+
			"because HQ has refused this token's rollback of %[1]s. Try another token: %[3]s", what, prose.Some(refusing), s.trouble())
	}
	message := fmt.Sprintf("the rollback is not saved, but %s is suspended wherever a line has another good version. ", what)
	if len(obeying) > 0 {
		message += fmt.Sprintf("Obeying the order: %s. ", prose.Some(obeying))
	}
	if len(missed) > 0 {
		message += fmt.Sprintf("Not reached from this replica: %s. ", prose.Some(missed))
	}
	if !s.suspensions.willBeDecided(state, order) {
		message += fmt.Sprintf("This replica cannot write the order to its disk (%v). ", saveErr)
	}
	once := "has a majority"
	if s.whyClosed() != "" {
		once = "opens"
	}
	return rpc.Errorf(http.StatusGatewayTimeout, "%sHQ will decide it once it %s: %s", message, once, s.trouble())
}

// hearOrders takes the suspensions that a plant or another replica reports. ranked, if given, has their sequence, with the
// ids of those that it has sent before.
func (s *server) hearOrders(from pki.Name, orders plan.Orders, ranked ...plan.OrderID) {
	state := s.machine.state()
	if len(orders)+len(ranked) == 0 || state.Drill() {
		return
	}
	standing := s.suspensions.standing(state)
	place := make(map[plan.OrderID]int, len(standing))
	for i := range standing {
		place[standing[i].ID] = i
	}
	var verified plan.Orders
	for _, o := range orders {
		if i, stands := place[o.ID]; stands {
			verified = append(verified, standing[i])
		} else if (!state.Settles(o.Decision) || state.Overtook(o.Decision)) && s.identity.CheckOrder(o) == nil {
			verified = append(verified, o)
		}
	}
	if len(ranked) > 0 {
		verified = append(verified, standing...).Pick(ranked)
	}
	s.suspensions.mu.Lock()
	defer s.suspensions.mu.Unlock()
	hear := s.suspensions.rules.HearObeyed
	if from.Role == pki.HQ {
		hear = s.suspensions.rules.Hear
	}
	if hear(state, verified...) {
		s.suspensions.announce()
	}
}

func (s *server) serveOrders(_ context.Context, from pki.Name, orders plan.Orders) (struct{}, error) {
	s.hearOrders(from, orders)
	return struct{}{}, nil
}

// saveOrders keeps the orders that stand on the disk. Nothing else that is done with them waits for it.
func (s *server) saveOrders(ctx context.Context) error {
	for clock.Sleep(ctx, reportPace) {
		if err := s.suspensions.save(s.machine.state()); err != nil {
			slog.Debug("cannot save the stop orders", "error", err)
		}
	}
	return nil
}

// settleOrders reports the orders that stand to the other replicas, and decides them when this one leads.
func (s *server) settleOrders(ctx context.Context) error {
	for clock.Sleep(ctx, reportPace) {
		if t, _ := s.leading(); t != nil {
			s.settle(ctx, s.undecided)
		} else if orders := s.undecided(s.machine.state()); len(orders) > 0 {
			bounded, cancel := context.WithTimeout(ctx, stalePatience)
			askAll(bounded, s, pathOrders, s.serveOrders, orders, nil)
			cancel()
		}
	}
	return nil
}

// outlivesSession reports whether the sessions of the order's author have been ended since. A sign-out does not count: a
// person may well roll back and then log out.
func (s *server) outlivesSession(o plan.Order) bool {
	ending := cmp.Or(o.Ending, min(o.Epoch, s.lastEnding(o.By, o.Claimed)))
	return s.sessionsEnded(signon.Person{Name: o.By, Claimed: o.Claimed, Epoch: ending})
}

// rollBack commits a rollback. Before it refuses a plain one, it lifts any order that a replica has issued for it.
func (s *server) rollBack(ctx context.Context, p proposal) (api.Result, error) {
	p.veto = cmp.Or(callerOf(ctx).refusal, p.veto)
	members := p.Command.(rollout.Rollback).Members(s.machine.state())
	s.settleBefore(ctx, p, members)
	result, refusal := s.commit(ctx, p)
	if refusal == nil || statusOf(refusal) >= http.StatusInternalServerError {
		return result, refusal
	}
	// Input that is bad here is bad at every replica, so only these two refusals can have an order.
	if status := statusOf(refusal); p.Plain() && (status == http.StatusConflict || status == http.StatusUnauthorized) && len(members) > 0 {
		// A session that is signed out must write no history. If a replica has missed that, settle lifts its order by the answer.
		person, _ := s.signOn.Open(pki.BearerToken(callerOf(ctx).request.Header))
		if p.veto != nil && s.machine.current.Load().signOuts.Has(signOnOf(person)) {
			return result, p.veto
		}
		// The id makes one entry of all the copies of the request.
		id := pki.HashToken("refusal of " + p.ID).String()
		refuse := rollout.Request{ID: id, By: p.By, Reason: p.Reason, Command: rollout.Refuse{Version: members[0], Also: members[1:], Why: refusal.Error()}}
		if _, err := s.commit(ctx, proposal{Request: refuse}); err != nil {
			return result, err
		}
	}
	return result, cmp.Or(p.veto, refusal)
}
