package hq

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/catchup"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/tracker"
	"kestrel/internal/pki"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

// errBooting keeps a replica whose disk may be old from giving a plan, which an agent that has lost its own would take for the newest.
var errBooting = errors.New("this replica has not caught up since it started")

// servePlan holds an agent's poll until its plant has a newer plan, or a version must stop without one.
// Every replica does, from what it has applied.
func (s *server) servePlan(ctx context.Context, from pki.Name, req rpc.PlanRequest) (rpc.PlanAnswer, error) {
	s.hearOrders(from, req.Obeyed, req.Ranked...)
	s.suspensions.noteReached(from.Plant(), req)
	ctx, cancel := context.WithTimeout(ctx, rpc.MaxPollWait)
	defer cancel()
	for {
		booting := s.log.Status().Booting // read before the state, which a boot replaces
		_, noNewOrder := s.suspensions.changes.Get()
		now := s.machine.current.Load()
		// Orders go first, or one would wait for as long as other rollbacks keep bringing new plans.
		stops := s.stops(now.State, from.Plant(), req)
		if len(stops.Standing) > 0 {
			return stops, nil
		}
		var turn <-chan time.Time
		if !booting && !s.closed(now) && rollout.PlanEpoch(now.State, from.Plant()) > req.After && now.GivesPlan(from.Plant(), append(req.Strays, req.Has)) {
			if wait := s.planTurn(now, from.Plant()) - clock.Now(); wait > 0 {
				turn = time.After(wait)
			} else if signed, err := s.signedPlan(ctx, now, from.Plant(), req); signed != nil || err != nil {
				return rpc.PlanAnswer{Plan: signed, Entries: s.entriesWithPlan(now, from.Plant(), req.Copy), Revocations: s.revocations(now, from.Plant(), req.Revocations)}, err
			}
		}
		if len(stops.Withdrawn) > 0 {
			return stops, nil
		}
		if booting {
			return rpc.PlanAnswer{}, errBooting
		}
		select {
		case <-now.replaced:
		case <-noNewOrder.Done():
		case <-turn:
		case <-ctx.Done():
			return rpc.PlanAnswer{}, nil
		}
	}
}

// stops returns the orders and withdrawals that an agent lacks. Any disk will do for a withdrawal, which stays true.
func (s *server) stops(state *rollout.State, plant fleet.PlantID, req rpc.PlanRequest) (answer rpc.PlanAnswer) {
	if state.Drill() || len(req.Versions) == 0 {
		return answer
	}
	if orders := s.suspensions.standing(state); len(orders.Without(req.Orders)) > 0 || s.suspensions.awaitsObedience(plant, orders) {
		if answer.Standing, answer.Orders = orders.IDs(), orders; req.ByID {
			answer.Orders = orders.Without(slices.Concat(req.Orders, req.Ranked))
		}
	}
	for _, v := range req.Versions {
		if state.IsWithdrawn(v) {
			answer.Withdrawn = append(answer.Withdrawn, v)
		}
	}
	return answer
}

// pathRelayed takes a relayedExchange from a follower, and gives a health.Confirmation.
const pathRelayed = "/peer/v1/exchange"

type relayedExchange struct {
	Agent       string       `json:"agent"`
	Exchange    rpc.Exchange `json:"exchange"`
	Certificate []byte       `json:"certificate,omitempty"`
}

// serveExchange answers an agent, or passes its exchange on to the leader if it asks for that.
func (s *server) serveExchange(ctx context.Context, from pki.Name, in rpc.Exchange) (health.Confirmation, error) {
	if err := s.hearGeneration(s.sealer.openGeneration(in.Generation)); err != nil {
		return health.Confirmation{}, err
	}
	if leadership, changed := s.log.Leader(); in.Relay && leadership.Leader != 0 && leadership.Leader != s.number {
		ctx, cancel := clock.Until(ctx, changed)
		defer cancel()
		return callPeer[health.Confirmation](ctx, s, leadership.Leader, pathRelayed, relayedExchange{from.ID, in, certificateOf(ctx)})
	}
	return s.exchangeOnce(ctx, from, in)
}

func (s *server) serveRelayed(ctx context.Context, _ pki.Name, in relayedExchange) (health.Confirmation, error) {
	agent, err := pki.ParseName(in.Agent)
	if err != nil {
		return health.Confirmation{}, err
	}
	ctx, release := s.onBehalfOf(ctx, in.Certificate)
	defer release()
	return s.exchangeOnce(ctx, agent, in.Exchange)
}

// exchangeOnce lets the copies of an exchange share the work, or a leader that is slow would get each through every replica.
func (s *server) exchangeOnce(ctx context.Context, from pki.Name, in rpc.Exchange) (health.Confirmation, error) {
	answer, err, _ := s.copies.Do(fmt.Sprint(from.ID, " ", in.Nonce), func() (any, error) {
		answer, err := s.exchange(ctx, from, in)
		if err == nil {
			s.addRevocations(&answer, from.Plant(), in.Revocations)
		}
		if in.WantTerms && answer.Epoch != 0 {
			if p := s.machine.current.Load().Plan(from.Plant()); p != nil {
				answer.Terms = p.Terms()
			}
		}
		return answer, err
	})
	return answer.(health.Confirmation), err
}

// exchange takes in an agent's report and confirms the current epoch.
func (s *server) exchange(ctx context.Context, from pki.Name, in rpc.Exchange) (health.Confirmation, error) {
	t, _ := s.leading()
	if t == nil {
		return health.Confirmation{}, errNotLeader
	}
	if s.machine.state().Drill() {
		return health.Confirmation{}, errDrill
	}
	s.hearOrders(from, in.Orders, in.Ranked...)
	arrival := tracker.Arrival{Plant: from.Plant(), Agent: from.Number(), Report: in.Report, Wall: time.Now()}
	if in.Plan != nil {
		var err error
		if arrival.Plan, err = s.identity.OpenPastPlan(in.Plan, from.Plant()); err != nil {
			return health.Confirmation{}, rpc.Errorf(http.StatusBadRequest, "%v", err)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, api.Patience)
	defer cancel()
	ctx, cancel = clock.Until(ctx, t.ended)
	defer cancel()
	awaitBatch(ctx, s.machine.state())
	if err := s.trustedBarrier(ctx); err != nil {
		return health.Confirmation{}, err
	}
	// A follower passes the barrier too, but its tracker would be that of a tenure that is over.
	if still, _ := s.leading(); still != t {
		return health.Confirmation{}, errNotLeader
	}
	earlierTotals, err := s.takeSerial(ctx, t, from, &in)
	if err != nil {
		return health.Confirmation{}, err
	}

	t.mu.Lock()
	defer t.mu.Unlock()
	now, agent := s.machine.current.Load(), catchup.Agent{Plant: from.Plant(), Number: from.Number()}
	state, closed := now.State, s.closed(now)
	t.called.Store(true)
	t.roll.Hear(agent, in.Report.Agent)
	wantEndings := closed && s.hearEndings(t, now, agent.Plant, in)
	if wantEndings {
		t.roll.AwaitLists(agent)
	}
	wantCopy := t.roll.Wants(state, now.entries, closed, agent) || t.borrowers[agent] != nil
	if closed {
		nudge(t.urgent)
		answer := t.roll.Answer(state, agent.Plant)
		answer.Nonce, answer.WantCopy, answer.WantEndings = in.Nonce, wantCopy, wantEndings
		return answer, nil
	}
	t.keysTold[agent.Plant] = t.keysTold[agent.Plant] || in.KeysTold == state.Point().Run
	answer := t.tracker.Exchange(state, arrival, clock.Now())
	answer.Nonce, answer.WantCopy = in.Nonce, wantCopy
	answer.EarlierTotals = earlierTotals
	answer.Gap = exchangeGap(state)
	answer.Rush = t.rush.gap(agent, len(in.Report.Groups) > 0 || in.Report.NewMisses, clock.Now())
	if in.Report.NewMisses {
		nudge(t.misses)
	}
	answer.Witnessed = s.hearWitness(t, arrival.Plant, in.Report.Agent.Witness)
	if len(in.Report.Nodes)+len(in.Report.Groups)+len(in.Report.Renewals)+len(in.Report.Tallies) > 0 {
		t.reports++
		close(t.news)
		t.news = make(chan struct{})
	}
	if arrival.Plan != nil || state.Unreached(arrival.Plant) || len(state.Unheard(arrival.Plant, in.Report.Locals)) > 0 {
		nudge(t.urgent)
	}
	return answer, nil
}
