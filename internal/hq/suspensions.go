package hq

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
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
	pathOrders = "/peer/v1/orders"
	// pathUnissued takes the id of a refused request, and says whether this replica has issued no order for it and never will.
	pathUnissued = "/peer/v1/unissued"
	ordersFormat = 1
	// reportPace is the time between a replica's reports of its orders. An ordinary rollback is committed before the first.
	reportPace = 250 * time.Millisecond
)

// suspensions has the stop orders that this replica has issued or heard of, until its own state settles them.
type suspensions struct {
	path string
	// changes counts the orders that have been added.
	changes watch.Value[int]
	// issuing is held from looking at the state to adding the order.
	issuing sync.Mutex

	mu     sync.Mutex
	orders plan.Orders
	// reached has the plants whose agents have taken each order from this replica.
	reached map[plan.OrderID]map[fleet.PlantID]bool

	saving sync.Mutex
	saved  []plan.OrderID
}

func loadSuspensions(path string) (*suspensions, error) {
	s := &suspensions{path: path, reached: map[plan.OrderID]map[fleet.PlantID]bool{}}
	var orders plan.Orders
	err := durable.Load(path, ordersFormat, &orders)
	if errors.Is(err, durable.ErrDamaged) {
		slog.Warn("starting without the stop orders; plants that have them report them", "error", err)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	s.add(orders...)
	s.saved = orders.IDs()
	return s, nil
}

func (s *suspensions) add(orders ...plan.Order) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, o := range orders {
		if !s.orders.Has(o.ID) {
			s.orders = append(slices.Clip(s.orders), o)
			s.reached[o.ID] = map[fleet.PlantID]bool{}
			n, _ := s.changes.Get()
			s.changes.Set(n + 1)
		}
	}
}

// standing drops the orders that the state settles, and returns the rest.
func (s *suspensions) standing(state *rollout.State) plan.Orders {
	s.mu.Lock()
	defer s.mu.Unlock()
	var standing plan.Orders
	for _, o := range s.orders {
		if state.Settles(o.Decision) {
			delete(s.reached, o.ID)
		} else {
			standing = append(standing, o)
		}
	}
	s.orders = standing
	return standing
}

func (s *suspensions) noteReached(plant fleet.PlantID, ids []plan.OrderID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, id := range ids {
		if plants := s.reached[id]; plants != nil {
			plants[plant] = true
		}
	}
}

func (s *suspensions) hasReached(plant fleet.PlantID, id plan.OrderID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.reached[id][plant]
}

// save writes the orders that stand, unless the disk has just those.
func (s *suspensions) save(state *rollout.State) error {
	s.saving.Lock()
	defer s.saving.Unlock()
	orders := s.standing(state)
	if slices.Equal(orders.IDs(), s.saved) {
		return nil
	}
	err := durable.Save(s.path, ordersFormat, orders)
	if err == nil {
		s.saved = orders.IDs()
	}
	return err
}

// anticipate suspends the version of a rollback that this replica's own state would accept, and returns the order.
// It returns nil for any other request, which the leader then answers alone.
func (s *server) anticipate(r *http.Request, body []byte) *plan.Order {
	var in api.RollbackRequest
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	// What the leader would refuse unread must not be anticipated, and no plain rollback is long.
	const longest = 8 * plan.MaxReason
	if len(body) > longest || r.URL.RawQuery != "" || len(body) > 0 && (!json.Valid(body) || decoder.Decode(&in) != nil) {
		return nil
	}
	s.suspensions.issuing.Lock()
	defer s.suspensions.issuing.Unlock()
	now, id := s.machine.current.Load(), r.Header.Get(api.HeaderRequestID)
	name, err := authorize(now.State, r, plan.Operator)
	// The disk of a replica that is booting may be of any age.
	if err != nil || s.log.Status().Booting || now.Drill() || s.endings.known.Load().Ends(now.State, name) || now.answerTo(id) != nil {
		return nil
	}
	command := rollbackOf(plan.Version(r.PathValue("version")), &in)
	d, ok := now.Anticipate(rollout.Request{ID: id, By: name, Time: time.Now(), Expect: in.Expect, Reason: in.Reason, Command: command})
	if !ok {
		return nil
	}
	order, err := s.identity.SignOrder(d)
	if err != nil {
		slog.Error("cannot sign a stop order", "error", err)
		return nil
	}
	s.suspensions.add(order)
	return &order
}

// unsaved returns the answer to a rollback that this replica has anticipated, and that no majority has committed.
func (s *server) unsaved(order *plan.Order) error {
	state := s.machine.state()
	var reached, missed []fleet.PlantID
	for _, plant := range state.Fleet.Plants {
		if s.suspensions.hasReached(plant.ID, order.ID) {
			reached = append(reached, plant.ID)
		} else {
			missed = append(missed, plant.ID)
		}
	}
	message := fmt.Sprintf("the rollback is not saved, but %s is suspended wherever a line has another good version. ", order.Version)
	if len(reached) > 0 {
		message += fmt.Sprintf("Obeying the order: %s. ", prose.Some(reached))
	}
	if len(missed) > 0 {
		message += fmt.Sprintf("Not reached from this replica: %s. ", prose.Some(missed))
	}
	if err := s.suspensions.save(state); err != nil {
		message += fmt.Sprintf("This replica cannot write the order to its disk (%v). ", err)
	}
	return rpc.Errorf(http.StatusGatewayTimeout, "%sHQ will decide it once it has a majority: %s", message, s.trouble())
}

// hearOrders takes the suspensions that a plant or another replica reports.
func (s *server) hearOrders(orders plan.Orders) {
	state := s.machine.state()
	for _, o := range orders.Without(s.suspensions.standing(state).IDs()) {
		if !state.Settles(o.Decision) && s.identity.CheckOrder(o) == nil {
			s.suspensions.add(o)
		}
	}
}

func (s *server) serveOrders(_ context.Context, _ pki.Name, orders plan.Orders) (struct{}, error) {
	s.hearOrders(orders)
	return struct{}{}, nil
}

// settleOrders saves the orders that stand and reports them to the other replicas, and decides them when this one leads.
func (s *server) settleOrders(ctx context.Context) error {
	for clock.Sleep(ctx, reportPace) {
		if err := s.suspensions.save(s.machine.state()); err != nil {
			slog.Debug("cannot save the stop orders", "error", err)
		}
		orders := s.suspensions.standing(s.machine.state())
		if t, _ := s.leading(); t != nil {
			for _, o := range orders {
				s.settle(ctx, o)
			}
		} else if len(orders) > 0 {
			bounded, cancel := context.WithTimeout(ctx, stalePatience)
			askAll(bounded, s, pathOrders, s.serveOrders, orders, func([]peerAnswer[struct{}]) bool { return false })
			cancel()
		}
	}
	return nil
}

func (s *server) settle(ctx context.Context, o plan.Order) {
	ctx, cancel := context.WithTimeout(ctx, api.Patience)
	defer cancel()
	now, refusal := s.machine.current.Load(), ""
	if first := now.answerTo(o.Request); first != nil {
		refusal = cmp.Or(first.Refusal, "its request id was used for another request")
	}
	req, due := now.Settle(o.Decision, refusal)
	if !due {
		return
	}
	if _, err := s.commit(ctx, proposal{Request: req, basis: now}); err != nil {
		slog.Debug("a stop order is not decided yet", "version", o.Version, "error", err)
	}
}

// rollBack commits a rollback. Before it refuses a plain one, it makes sure that no replica's order outlasts the refusal.
func (s *server) rollBack(ctx context.Context, p proposal, v plan.Version) (api.Result, error) {
	result, refusal := s.commit(ctx, p)
	if !p.Plain() || statusOf(refusal) != http.StatusConflict {
		return result, refusal
	}
	asking, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	doubt := func(answers []peerAnswer[bool]) bool {
		return slices.ContainsFunc(answers, func(a peerAnswer[bool]) bool { return !a.value })
	}
	if doubt(askAll(asking, s, pathUnissued, s.serveUnissued, p.ID, doubt)) {
		refuse := rollout.Request{By: p.By, Reason: p.Reason, Command: rollout.Refuse{Version: v, Why: refusal.Error()}}
		if _, err := s.commit(ctx, proposal{Request: refuse}); err != nil {
			return result, err
		}
	}
	return result, refusal
}

// serveUnissued first waits until this replica has applied the refusal, after which it issues nothing for the request.
func (s *server) serveUnissued(ctx context.Context, _ pki.Name, request string) (bool, error) {
	for now := s.machine.current.Load(); now.answerTo(request) == nil; now = s.machine.current.Load() {
		select {
		case <-now.replaced:
		case <-ctx.Done():
			return false, ctx.Err()
		}
	}
	s.suspensions.issuing.Lock()
	defer s.suspensions.issuing.Unlock()
	return !slices.ContainsFunc(s.suspensions.standing(s.machine.state()), func(o plan.Order) bool { return o.Request == request }), nil
}
