package hq

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

// undecided returns the orders that the leader has yet to decide, in their sequence, and then those that it has yet to note.
func (s *server) undecided(state *rollout.State) plan.Orders {
	return slices.Concat(s.suspensions.standing(state), slices.DeleteFunc(s.suspensions.overtaken(state), s.outlivesSession))
}

// settleBefore decides the orders that a rollback of these versions must come after, since they may have left a line nothing
// else. One that stands among others is decided with them all, and its request then finds its answer in the history.
func (s *server) settleBefore(ctx context.Context, p proposal, versions []plan.Version) {
	state := s.machine.state()
	standing := s.suspensions.standing(state)
	if len(standing) > 1 && p.veto == nil && slices.ContainsFunc(standing, func(o plan.Order) bool { return o.Request == p.ID }) {
		s.settle(ctx, func(state *rollout.State) plan.Orders {
			if state.MadeBy(p.ID) != nil {
				return nil
			}
			return s.suspensions.standing(state)
		})
		return
	}
	models, own := map[fleet.ModelName]bool{}, map[plan.Version]bool{}
	for _, v := range versions {
		if models[state.NameOf(v)] = true; !state.IsWithdrawn(v) {
			own[v] = true
		}
	}
	var earlier plan.Orders
	for _, rollback := range standing.Rollbacks() {
		if len(rollback) == len(own) && !slices.ContainsFunc(rollback, func(o plan.Order) bool { return !own[o.Version] }) {
			break
		}
		if slices.ContainsFunc(rollback, func(o plan.Order) bool { return models[o.Model] }) {
			earlier = append(earlier, rollback...)
		}
	}
	s.settle(ctx, func(*rollout.State) plan.Orders { return earlier })
}

// settle decides orders in their sequence, many to an entry of the log. It asks for them anew whenever it has the leader's
// turn, so that all which have come during one commit share the next.
func (s *server) settle(ctx context.Context, orders func(*rollout.State) plan.Orders) {
	ctx, cancel := context.WithTimeout(ctx, api.Patience)
	defer cancel()
	var withdrawn []plan.Version
	for more := true; more && len(orders(s.machine.state())) > 0; {
		batch, err := s.settleSome(ctx, orders)
		if err != nil && !errors.Is(err, rollout.ErrStale) {
			slog.Debug("some stop orders are not decided yet", "error", err)
			break
		}
		if more = err != nil || batch.Full(); err != nil || batch.Change == nil {
			continue
		}
		for _, e := range append([]*api.Entry{batch.Change.Entry}, batch.Change.Notes...) {
			slog.Info("change committed", "by", e.By, "epoch", e.Epoch, "summary", e.Summary)
			if e.Action == api.ActionRollback {
				withdrawn = append(append(withdrawn, e.Version), e.Versions...)
			}
		}
	}
	if len(withdrawn) > 0 {
		s.saveProof(ctx, withdrawn...)
	}
}

// settleSome commits one batch.
func (s *server) settleSome(ctx context.Context, orders func(*rollout.State) plan.Orders) (batch rollout.Batch, _ error) {
	select {
	case s.turn <- struct{}{}:
		defer func() { <-s.turn }()
	case <-ctx.Done():
		return batch, ctx.Err()
	}
	now := s.machine.current.Load()
	if s.closed(now) {
		return batch, errClosed
	}
	batch.State = now.State
	standing := slices.Clone(s.suspensions.standing(now.State))
	for _, rollback := range orders(now.State).Rollbacks() {
		for _, o := range rollback {
			if batch.Full() {
				break
			}
			if req, due := s.decisionOn(now, batch.State, o, rollback); due {
				standing = slices.DeleteFunc(standing, func(o plan.Order) bool { return batch.State.Settles(o.Decision) })
				req.Suspensions = standing
				batch.Add(req)
			}
		}
	}
	if batch.Change == nil {
		return batch, nil
	}
	change, err := batch.Change.Encode()
	if err != nil {
		return batch, err
	}
	return batch, s.propose(ctx, &entry{Seq: now.Seq, Epoch: now.Epoch, ID: batch.Change.Entry.Request, Change: change})
}

// decisionOn returns the request that decides an order against a batch's state, if that is due. set has those of its rollback.
func (s *server) decisionOn(now *committed, state *rollout.State, o plan.Order, set plan.Orders) (req rollout.Request, due bool) {
	refusal := ""
	if first := now.answerTo(o.Asked()); first != nil {
		refusal = cmp.Or(first.Refusal, "its request id was used for another request")
	}
	if s.outlivesSession(o) {
		refusal = "the session has been ended"
	}
	req, due = state.Settle(o.Decision, refusal, set...)
	if !due && state.Overtook(o.Decision) {
		req, due = rollout.Request{By: o.By, Command: rollout.NoteOrder{Order: o.Decision}}, !s.outlivesSession(o)
	}
	if c, isRollback := req.Command.(rollout.Rollback); isRollback {
		if t, _ := s.leading(); t != nil {
			c.Evidence = t.tracker.LatestEvidence(c.Version)
		}
		req.Command, req.Login = c, s.suspensions.loginFor(o.ID)
	}
	req.Time, req.SignOn, req.LastEnding = time.Now(), s.signOn != nil, s.lastEnding()
	return req, due
}
