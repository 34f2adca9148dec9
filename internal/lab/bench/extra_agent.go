package bench

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/internal/health"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/watch"
	"kestrel/internal/rpc"
	"kestrel/internal/site/relay"
)

const (
	retryPause = 200 * time.Millisecond
	callLimit  = rpc.MaxPollWait + 5*time.Second
)

// extraAgent talks to HQ as a site agent does: it holds a poll on each replica, and a real agent's rules make and pace its reports.
type extraAgent struct {
	plant    *extra
	identity *pki.Identity
	link     *http.Client
	replicas []string
	// sparse leaves out all but the first line and ignores HQ's pace, so that years of rollouts pass in minutes.
	sparse *atomic.Bool
	// news has room for the word that a plan has come.
	news  chan struct{}
	epoch watch.Value[plan.Epoch]

	mu     sync.Mutex
	plan   *plan.Plan
	signed *plan.Signed
}

func newExtraAgent(plant *extra, identity *pki.Identity, replicas []string, sparse *atomic.Bool) *extraAgent {
	link := rpc.NewAgentClient(identity.ClientTLS(pki.HQ), nil)
	return &extraAgent{plant: plant, identity: identity, link: link, replicas: replicas, sparse: sparse, news: make(chan struct{}, 1)}
}

// run begins no poll while it cannot get the lock.
func (a *extraAgent) run(ctx context.Context, mayPoll sync.Locker) {
	defer a.link.CloseIdleConnections()
	// Real agents do not start in the same instant.
	clock.Sleep(ctx, rand.N(3*time.Second))
	var polls sync.WaitGroup
	for _, replica := range a.replicas {
		polls.Go(func() { a.pollPlans(ctx, replica, mayPoll) })
	}
	a.report(ctx)
	polls.Wait()
}

func (a *extraAgent) newest() (*plan.Plan, *plan.Signed) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.plan, a.signed
}

// call waits a moment after a failure.
func call[Out any](ctx context.Context, a *extraAgent, replica, path string, in any) (Out, error) {
	bounded, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	out, err := rpc.Call[Out](bounded, a.link, replica, path, in)
	if err != nil {
		clock.Sleep(ctx, retryPause)
	}
	return out, err
}

func (a *extraAgent) pollPlans(ctx context.Context, replica string, mayPoll sync.Locker) {
	var request rpc.PlanRequest
	var withdrawn []plan.Version
	for ctx.Err() == nil {
		mayPoll.Lock()
		_, noNewPlan := a.epoch.Get()
		mayPoll.Unlock()
		p, base := a.newest()
		request.InSections, request.Sections = true, base.Inventory()
		if p != nil {
			request.After, request.Has = p.Epoch, p.Point()
			request.Versions = p.Versions()[len(p.Withdrawn):]
			request.Versions = slices.DeleteFunc(request.Versions, func(v plan.Version) bool {
				return slices.Contains(p.Withdrawn, v) || slices.Contains(withdrawn, v)
			})
		}
		poll, cancel := clock.Until(ctx, noNewPlan.Done())
		answer, _ := call[rpc.PlanAnswer](poll, a, replica, rpc.PathPlan, request)
		cancel()
		for _, order := range answer.Orders {
			a.plant.note(a.plant.stopped, order.Version)
			request.Orders = answer.Orders.IDs()
		}
		withdrawn = append(withdrawn, answer.Withdrawn...)
		a.plant.note(a.plant.stopped, answer.Withdrawn...)
		if answer.Plan != nil && a.take(answer.Plan, base) != nil {
			clock.Sleep(ctx, retryPause) // a plant that gets no plan shows as behind, which ends the benchmark
		}
	}
}

func (a *extraAgent) take(signed, base *plan.Signed) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.signed != nil && slices.Equal(signed.Body, a.signed.Body) {
		return nil
	}
	signed, err := signed.Complete(base)
	if err != nil {
		return err
	}
	p, err := a.identity.OpenPlan(signed, a.identity.Name.Plant())
	if err != nil || a.plan != nil && p.Epoch <= a.plan.Epoch {
		return err
	}
	a.plan, a.signed = p, signed
	a.epoch.Set(p.Epoch)
	a.plant.note(a.plant.stopped, p.Withdrawn...)
	a.plant.note(a.plant.withdrawn, p.Withdrawn...)
	select {
	case a.news <- struct{}{}:
	default:
	}
	return nil
}

func (a *extraAgent) report(ctx context.Context) {
	rules := relay.New(clock.Now(), a.identity.Name.Number(), agentsPerPlant, rand.Uint64()|1, relay.Memory{})
	var nodes extraNodes
	var last health.Confirmation
	hear := func(now time.Duration) {
		sparse := a.sparse.Load()
		if p, signed := a.newest(); p != nodes.plan || p != nil && sparse != nodes.sparse {
			rules.Take(now, p, signed)
			nodes.obey(now, p, sparse)
		}
		nodes.poll(now, rules, last)
	}
	// turn is when the last exchange in turn began.
	var turn time.Duration
	for leader, inTurn := 0, true; ctx.Err() == nil; {
		began := clock.Now()
		if inTurn {
			turn = began
		}
		hear(began)
		e := rules.Begin(began, maps.Clone(nodes.counted), nodes.tallies(began))
		e.Report.Agent.ClockUnix, e.Report.Agent.Lifts = time.Now().Unix(), allHolds(nodes.plan)
		_, urgent := rules.News()
		// An extra admits no spare, so it has no keys to tell.
		exchange := rpc.Exchange{Nonce: rand.Uint64(), Report: e.Report, Plan: e.Plan, KeysTold: nodes.plan.Point().Run}
		answer, err := call[health.Confirmation](ctx, a, a.replicas[leader], rpc.PathExchange, exchange)
		if err != nil {
			leader = (leader + 1) % len(a.replicas)
			continue
		}
		if nodes.sparse {
			answer.Gap, answer.Rush = 0, 0
		}
		rules.Confirmed(clock.Now(), e, answer)
		last = answer

		gap, pace := rules.Pace()
		due := turn + pace
		if _, now := rules.News(); now != urgent || nodes.changing(began) {
			due = turn + gap
		}
		for inTurn = true; a.awaitPlan(ctx, due); {
			hear(clock.Now())
			due = min(due, turn+gap)
			if early := clock.Now(); rules.Complete() != 0 && early < due {
				due, inTurn = early, false
			}
		}
	}
}

// allHolds returns the holds of a plan, which may be nil. An extra's counts clear them all.
func allHolds(p *plan.Plan) (holds []plan.Hold) {
	for _, h := range cmp.Or(p, &plan.Plan{}).Holds {
		holds = append(holds, h.Hold)
	}
	return holds
}

// awaitPlan reports whether a new plan has come before the deadline.
func (a *extraAgent) awaitPlan(ctx context.Context, deadline time.Duration) bool {
	select {
	case <-a.news:
		return true
	case <-time.After(deadline - clock.Now()):
	case <-ctx.Done():
	}
	return false
}
