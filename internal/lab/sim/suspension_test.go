package sim

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/node/swap"
	"kestrel/internal/plan"
)

// rollbackRequest is an operator's rollback that was sent to a replica, which may be behind, deposed or alone.
type rollbackRequest struct {
	rollout.Request
	order *plan.Order
	// kept says that the replica's disk survives, so that exit 3 promises a decision. refused says that the command exited 1.
	kept, refused bool
}

// changeTokens gives an operator a token, or revokes one.
func (w *world) changeTokens() {
	name := fmt.Sprintf("operator-%d", w.IntN(3))
	if _, exists := w.hq.state().Tokens[name]; exists {
		w.hq.command(rollout.RevokeToken{Name: name})
		return
	}
	w.hq.command(rollout.CreateToken{Name: name, Role: plan.Operator, Hash: plan.Digest{1, name[len(name)-1]}})
}

// askReplica sends a rollback to a replica, and perhaps to the leader too.
func (w *world) askReplica() {
	h := w.hq
	s := h.stateAt(max(time.Second, w.now-w.between(0, pick(w, []time.Duration{0, 20 * time.Second, 2 * time.Minute}))))
	tokens := slices.DeleteFunc(slices.Sorted(maps.Keys(s.Tokens)), func(name string) bool { return !s.Tokens[name].Revoked.IsZero() })
	v := pick(w, w.nodes()).serving()
	if v == "" || w.chance(0.3) {
		v = pick(w, slices.Sorted(maps.Keys(s.Models)))
	}
	if len(w.requests) > 0 && w.chance(0.3) {
		v = w.requests[len(w.requests)-1].Command.(rollout.Rollback).Version
	}
	w.rollBackAt(s, pick(w, tokens), v)
}

func (w *world) rollBackAt(s *rollout.State, token string, v plan.Version) {
	r := &rollbackRequest{Request: rollout.Request{ID: fmt.Sprint("request-", len(w.requests)), By: token, Command: rollout.Rollback{Version: v}}}
	if w.chance(0.2) {
		r.Expect = &s.Epoch
	}
	w.requests = append(w.requests, r)
	if d, ok := s.Anticipate(r.Request); ok {
		r.order, r.kept = new(plan.NewOrder(d)), w.chance(0.7)
		w.trace("a replica at epoch %d suspends %s for %s", s.Epoch, v, r.By)
		w.seen["suspension"]++
		w.sendOrder(*r.order)
		if r.kept {
			w.after(w.outage(), func() { w.report(*r.order) })
		}
	}
	if w.hq.up && w.chance(0.5) {
		w.answerRollback(r, v)
	}
}

func (w *world) sendOrder(o plan.Order) {
	for _, p := range w.plants {
		for _, a := range p.agents {
			if w.chance(0.7) {
				w.hq.send(&a.process, func() { a.rules.Obey(o); a.update() })
			}
		}
	}
}

// answerRollback is the leader's answer to the request itself.
func (w *world) answerRollback(r *rollbackRequest, v plan.Version) {
	s := w.hq.state()
	if !s.Tokens[r.By].Revoked.IsZero() {
		r.refused = true
		return
	}
	_, _, err := s.Decide(r.Request)
	// The leader may refuse for any reason. A reason that has passed by the time the order arrives is the hard case.
	if err == nil && !s.IsWithdrawn(v) && w.chance(0.4) {
		err = rollout.ErrRefused
	}
	r.refused = err != nil
	if err == nil {
		w.commitNow(r.Request)
	} else if r.Plain() && errors.Is(err, rollout.ErrRefused) && r.order != nil {
		w.commitNow(rollout.Request{By: r.By, Command: rollout.Refuse{Version: v, Why: err.Error()}})
		// The operator tries again, or a colleague has tried at the same time.
		if w.stormy && w.chance(0.5) {
			w.rollBackAt(w.hq.state(), r.By, v)
		} else if w.stormy {
			w.rollBackAt(s, rollout.FirstAdmin, v)
		}
	}
}

// report repeats a replica's order to the leader until it is settled.
func (w *world) report(o plan.Order) {
	if w.hq.up {
		w.settle(o)
	}
	if !w.hq.state().Settles(o.Decision) {
		w.after(time.Second, func() { w.report(o) })
	} else if !w.decided(o) {
		w.fail("a replica has dropped the suspension of %s, which HQ has not decided", o.Version)
	}
}

// decided reports whether HQ has withdrawn the order's version, or has refused its token since it was issued.
func (w *world) decided(o plan.Order) bool {
	s := w.hq.state()
	return s.IsWithdrawn(o.Version) || slices.ContainsFunc(s.History, func(e *api.Entry) bool {
		return (e.Action == api.ActionRefuse || e.Action == api.ActionLift) && e.By == o.By && e.Version == o.Version && e.Epoch > o.Epoch
	})
}

// settle is the leader's decision on an order. It has forgotten its answers to requests, so only refusals bind it.
func (w *world) settle(o plan.Order) {
	if req, due := w.hq.state().Settle(o.Decision, ""); due {
		w.commitNow(req)
	}
}

func (w *world) commitNow(req rollout.Request) {
	change := w.hq.propose(req)
	if change == nil {
		return
	}
	if change.Entry.Action == api.ActionRollback {
		if !w.hq.state().Tokens[req.By].Revoked.IsZero() {
			w.fail("%s is withdrawn for %s, whose token is revoked", change.Entry.Version, req.By)
		}
		if slices.ContainsFunc(w.requests, func(r *rollbackRequest) bool { return r.ID == req.ID && r.refused }) {
			w.fail("%s is withdrawn for a request that was refused", change.Entry.Version)
		}
	}
	w.hq.commit(change)
}

// undecided returns what a fleet at peace still owes to its stop orders, or "".
func (w *world) undecided() string {
	s := w.hq.state()
	for _, r := range w.requests {
		if r.kept && !w.decided(*r.order) {
			return "the suspension of " + string(r.order.Version) + " was never decided"
		}
	}
	for _, p := range w.plants {
		for _, a := range p.agents {
			for _, o := range a.rules.Memory().Orders {
				if o.Kind != plan.OperatorRollback || s.IsWithdrawn(o.Version) {
					return fmt.Sprintf("%s still holds an order: %+v", a.name, o.Local)
				}
			}
		}
	}
	return ""
}

// checkSuspensions checks that a node leaves a suspended version if it has another, and that suspensions alone never
// leave it with nothing.
func (n *node) checkSuspensions(d swap.Duty, was plan.Version) {
	m := n.orders.Save.Memory.Memory
	if m.Plan == nil || m.Plan != n.witness.newest || len(m.Orders) == 0 {
		return
	}
	suspended := func(v plan.Version) bool {
		return slices.ContainsFunc(m.Orders, func(o plan.Order) bool { return o.Kind == plan.Suspension && o.Version == v })
	}
	var allowed, unsuspended int
	if line := m.Plan.Line(n.ID.Line()); line != nil {
		for _, r := range line.Good {
			if !slices.Contains(m.Withdrawn, r.Version) && !m.WithdrawnHere(r.Version) {
				// A notice of a later plan may take the version away too.
				if !n.w.hq.state().IsWithdrawn(r.Version) {
					allowed++
				}
				if !suspended(r.Version) {
					unsuspended++
				}
			}
		}
	}
	if unsuspended > 0 && suspended(d.Version) && !d.Reinspect {
		n.w.fail("%s stays on %s, which is suspended", n.ID, d.Version)
	}
	if allowed > 0 && d.Version == "" && was == "" && n.rules.Poll(n.clock(), 0).Poll.Report.Cause == health.NoGoodVersion {
		n.w.fail("suspensions leave %s with no version", n.ID)
	}
}

// checkDropped checks the orders that an agent held before it took a plan.
func (a *agent) checkDropped(before plan.Orders) {
	for _, o := range before.Without(a.rules.Memory().Orders.IDs()) {
		decided := slices.ContainsFunc(a.w.hq.states, func(s *rollout.State) bool { return s.Settles(o.Decision) })
		if o.Kind == plan.Suspension && !decided {
			a.w.fail("%s has dropped the suspension of %s, which HQ has not decided", a.name, o.Version)
		}
	}
}

// babble has a faulty node tell an agent that the version which it serves is stopped.
func (w *world) babble(n *node, a *agent) {
	v := n.serving()
	if v == "" || !a.up || a.pausedUntil > w.now {
		return
	}
	p, before := n.rules.Poll(n.clock(), a.number-1).Poll, a.rules.Memory()
	p.Addr, p.Withdrawn, p.Locals = string(n.ID), []plan.Version{v}, plan.Locals{{Kind: plan.CountsRollback, Version: v}}
	a.rules.Hear(a.clock(), p)
	a.update()
	if after := a.rules.Memory(); !stopped(before, v) && stopped(after, v) {
		w.fail("%s has stopped %s on the bare word of %s", a.name, v, n.ID)
	}
}

// loseEveryDisk has a plant roll a version back, and then come back empty while HQ hands out plans and answers no report.
func (w *world) loseEveryDisk() {
	w.runFor(3 * w.settings.HealthMaxAge)
	n := pick(w, w.nodes())
	p, v := n.plant, n.serving()
	if v == "" {
		return
	}
	w.seen["every disk lost"]++
	p.agents[0].rules.Decide(plan.Decision{Local: plan.Local{Kind: plan.OperatorRollback, Version: v}})
	p.agents[0].update()
	w.runFor(5 * time.Second)
	w.trace("%s: rolled back %s, and loses every disk", p.id, v)
	w.blackout(p, time.Second)
	p.acknowledged = nil
	for _, a := range p.agents {
		// The models are there again at once, as over a fast link.
		models := maps.Clone(a.disk.models)
		a.disk.empty(w)
		a.disk.models = models
	}
	for _, n := range p.nodes {
		n.disk.empty(w)
	}
	w.runFor(time.Second)
	p.cutUp = true
	for range 40 {
		w.runFor(500 * time.Millisecond)
		if i := slices.IndexFunc(p.nodes, func(n *node) bool { return n.serving() == v }); i >= 0 {
			w.fail("%s serves %s, which its plant had rolled back", p.nodes[i].ID, v)
		}
	}
	w.heal()
}
