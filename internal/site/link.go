package site

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
	"kestrel/internal/platform/build"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
	"kestrel/internal/site/relay"
	"kestrel/internal/timing"
)

const (
	// exchangeTimeout is when an exchange is given up and made anew, with newer reports.
	exchangeTimeout = timing.Exchange
	// leaderPatience is how long the last leader has an exchange to itself, beyond the usual round trip.
	leaderPatience = 500 * time.Millisecond
	// bootLook is how often an agent that has just booted looks whether it has heard its plant.
	bootLook = 20 * time.Millisecond
)

// pollPlans holds a long poll on one replica. There is one for each, so a dead or frozen replica costs no time.
func (s *site) pollPlans(ctx context.Context, replica string) {
	var backoff clock.Backoff
	var orders replicaOrders
	for ctx.Err() == nil {
		_, noNewPlan := s.offered.Get()
		asking := s.nextAsking(ctx)
		call, cancel := context.WithTimeout(ctx, rpc.MaxPollWait+exchangeTimeout)
		// Once one replica has given the plan, the others need neither sign nor send it.
		stop := context.AfterFunc(noNewPlan, cancel)
		request := rpc.PlanRequest{After: asking.After, Has: asking.Has, Strays: asking.Strays, Versions: asking.Versions, Void: s.void(orders.given)}
		request.Revocations, request.InSections, request.Sections = s.Identity.ListIDs(), asking.InSections, asking.Base.Inventory()
		orders.ask(&request, asking.Orders)
		// The entries that come with a plan must continue the snapshot that the agent then has.
		_, sameSnapshot := s.logCopy.snapshots.Get()
		stopForCopy := context.AfterFunc(sameSnapshot, cancel)
		copied := s.logCopy.get()
		request.Copy = copied.At
		answer, err := rpc.Call[rpc.PlanAnswer](call, s.link, replica, rpc.PathPlan, request)
		stop()
		stopForCopy()
		cancel()
		if err != nil && (noNewPlan.Err() != nil || sameSnapshot.Err() != nil) {
			continue
		}
		orders.answered(&answer, asking.Orders)
		s.logCopy.offer(copied, answer.Entries)
		s.hearRevocations(&poll.Revocations{Lists: answer.Revocations})
		if len(answer.Standing)+len(answer.Orders)+len(answer.Withdrawn) > 0 && err == nil {
			s.obey(answer.Orders)
			s.update(func(time.Duration) { s.rules.Withdraw(answer.Withdrawn) })
			continue
		}
		if err == nil {
			accept := func(now time.Duration, p *plan.Plan, signed *plan.Signed) { s.rules.Answered(now, asking, p, signed) }
			if answer.Plan, err = answer.Plan.Complete(asking.Base); err == nil {
				err = s.open(answer.Plan, accept)
			}
			if err != nil {
				slog.Error("refused a plan", "replica", replica, "error", err)
			}
		}
		if err == nil {
			backoff.Reset()
		}
		if offered, _ := s.offered.Get(); err != nil || offered == asking.After {
			backoff.Wait(ctx)
		}
	}
}

// void returns those of a replica's orders that a refusal in the plan lifts, which a replica that is behind cannot know.
func (s *site) void(orders plan.Orders) (ids []plan.OrderID) {
	for _, o := range orders {
		if p := s.currentPlan(); p != nil && p.Settles(o.Decision) && !slices.Contains(p.Withdrawn, o.Version) {
			ids = append(ids, o.ID)
		}
	}
	return ids
}

// nextAsking waits until the agent may poll HQ for a plan.
func (s *site) nextAsking(ctx context.Context) (asking relay.Asking) {
	_ = s.await(ctx, func(now time.Duration) time.Duration { // once ctx has ended, so does the poll
		var ready bool
		if asking, ready = s.rules.Ask(now); ready {
			return now
		}
		return now + bootLook
	})
	return asking
}

// exchange reports to HQ at once when something has changed, and otherwise at the rules' pace.
func (s *site) exchange(ctx context.Context) {
	var totals sync.WaitGroup
	defer totals.Wait()
	totals.Go(func() { s.ledger.Told.Published.Follow(ctx, s.noteTotals) })
	cutOff, _ := s.cutOff.Get()
	failing := !cutOff.IsZero()
	// An agent that starts during a silence has yet to log its cause.
	logged := ""
	if !failing {
		logged = linkState(nil)
	}
	for ctx.Err() == nil {
		_, current := s.urgent.Get()
		began := clock.Now()
		err := s.exchangeOnce(ctx)
		if (err != nil) != failing && ctx.Err() == nil {
			failing = err != nil
			s.noteLink(!failing)
		}
		if state := linkState(err); state != logged && ctx.Err() == nil {
			logged = state
			if failing {
				slog.Warn(state, "error", err)
			} else {
				slog.Info(state)
			}
		}
		s.mu.Lock()
		gap, pace := s.rules.Pace()
		s.mu.Unlock()
		timer := time.NewTimer(began + pace - clock.Now())
		select {
		case <-timer.C:
		case <-current.Done():
			clock.Sleep(ctx, began+gap-clock.Now())
		case <-ctx.Done():
		}
		timer.Stop()
	}
}

// noteTotals lets the rules see whether the ledger's new totals are worth an exchange at once.
func (s *site) noteTotals(context.Context, uint64) {
	tallies := s.ledger.Tallies()
	s.update(func(time.Duration) { s.rules.NoteTallies(tallies) })
}

// linkState words the outcome of an exchange. HQ refuses a revoked key in the handshake, where TLS gives no cause, and
// crypto/tls exports no error for that alert.
func linkState(err error) string {
	switch {
	case err == nil:
		return "HQ answers again"
	case strings.Contains(err.Error(), "remote error: tls: bad certificate"):
		return "no answer from HQ, which refuses this agent's certificate, as it does once a key is revoked: see 'kestrel machine list'"
	}
	return "no answer from HQ"
}

// exchangeOutOfTurn tells HQ that every node has the plan, without waiting for the exchange that is under way.
func (s *site) exchangeOutOfTurn(ctx context.Context, complete plan.Epoch) {
	if complete != 0 {
		_ = s.exchangeOnce(ctx) // the next in turn says the same
	}
}

func (s *site) exchangeOnce(ctx context.Context) error {
	counted := map[fleet.NodeID]health.Beacon{}
	for id := range s.nodeAddrs() {
		counted[id] = s.ledger.Counted(id)
	}
	tallies, references := s.ledger.Tallies(), s.referenceCounts()
	var e relay.Exchange
	var leader int
	var headStart time.Duration
	s.update(func(now time.Duration) {
		e, leader = s.rules.Begin(now, counted, tallies), s.leader
		s.rules.AddReferences(&e, references)
		headStart = leaderPatience + s.rules.RoundTrip()
	})
	e.Report.Agent.ClockUnix, e.Report.Agent.Build = time.Now().Unix(), health.Build(build.Version())
	e.Report.Agent.Level = build.Level
	e.Report.Agent.Ledger, e.Report.Agent.Witness = s.ledgerStatus(), s.ledger.Witness()
	reported := clock.Now()
	s.reportAlarms(&e.Report.Agent)
	totalsChecked := s.ledger.Told.Checked()
	e.Report.Agent.Lifts, e.Report.Agent.TotalsSerial = s.ledger.Lifts(), s.ledger.Told.Serial()
	e.Report.Agent.Suspects, e.Report.Agent.Variants = s.ledger.Suspects(), s.ledger.Variants()
	e.Report.Agent.Copy = &s.logCopy.get().At

	exchange := rpc.Exchange{Nonce: rand.Uint64(), Report: e.Report, Plan: e.Plan, WantTerms: e.WantTerms, KeysTold: plan.RunID(s.spares.toldRun.Load())}
	exchange.Revocations, exchange.TotalsChecked = s.Identity.ListIDs(), totalsChecked
	if s.endingsWanted.Load() {
		exchange.Endings = s.Identity.Endings()
	}
	s.leaderOrders.tell(&exchange, e.Orders)
	exchange.Generation = s.logCopy.get().Generation
	sent := clock.Now()
	confirmation, leader, err := s.callLeader(ctx, leader, headStart, exchange)
	if err != nil {
		return err
	}
	s.leaderOrders.confirmed(&exchange, confirmation.Tenure)
	s.hearRevocations(&poll.Revocations{Lists: confirmation.Revocations})
	s.Identity.End(plan.Revocations{Keys: plan.SetOf(confirmation.RevokedKeys...), Tokens: plan.SetOf(confirmation.RevokedTokens...)})
	s.endingsWanted.Store(confirmation.WantEndings)
	if confirmation.WantCopy {
		s.logCopy.ask()
	}
	s.ledger.Witnessed(confirmation.Witnessed, confirmation.Epoch)
	s.ledger.Told.HQAnswered(&confirmation, sent)
	if confirmation.Record != nil {
		s.watcher.Recall(reported, confirmation.Alarms)
	}
	if confirmation.ClockUnix != 0 {
		s.hqTime.set(time.Unix(confirmation.ClockUnix, 0))
	}
	s.update(func(now time.Duration) {
		s.leader = leader
		s.rules.Confirmed(now, e, confirmation)
	})
	return nil
}

// callLeader sends the exchange to the last leader, and to every other replica as soon as that one fails or is slow.
func (s *site) callLeader(ctx context.Context, last int, headStart time.Duration, e rpc.Exchange) (answer health.Confirmation, leader int, err error) {
	ctx, finish := context.WithTimeout(ctx, exchangeTimeout)
	defer finish()
	alone, widen := context.WithTimeout(ctx, headStart)
	defer widen()
	var wg sync.WaitGroup
	var won sync.Once
	leader = -1
	errs := make([]error, len(s.Config.Replicas))
	for i, replica := range s.Config.Replicas {
		wg.Go(func() {
			if i != last {
				<-alone.Done()
			}
			e := e
			for backoff := (clock.Backoff{}); ctx.Err() == nil; backoff.Wait(ctx) {
				c, err := rpc.Call[health.Confirmation](ctx, s.link, replica, rpc.PathExchange, e)
				e.Relay = true // only from the second try on, so that a leader within reach answers first
				if err == nil && c.Nonce != e.Nonce {
					err = errors.New("the answer is to an earlier exchange")
				}
				if err == nil {
					won.Do(func() { answer, leader = c, i })
					finish()
				} else if errs[i] == nil || ctx.Err() == nil {
					errs[i] = err
				}
				widen()
			}
		})
	}
	wg.Wait()
	if leader < 0 {
		return answer, last, errors.Join(append(errs, ctx.Err())...)
	}
	return answer, leader, nil
}
