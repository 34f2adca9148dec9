package sim

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/trust"
	"kestrel/internal/node/swap"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
)

// rollbackRequest is an operator's rollback, of which any replica may get a copy: one that is behind, deposed or alone too.
type rollbackRequest struct {
	rollout.Request
	// also has the rest of a set.
	version plan.Version
	also    []plan.Version
	// answer is the place in the log of the leader's refusal, or zero. refused says that the command has exited 1.
	answer   int
	refusal  string
	refused  bool
	promises []promise
	// sets has the orders that each replica has issued for a set.
	sets []plan.Orders
}

// promise is an exit 3. It holds for as long as the replica keeps its disk.
type promise struct {
	order   plan.Order
	by      *replica
	rewinds int
}

// changeTokens gives an operator a token, or revokes one.
func (w *world) changeTokens() {
	name := fmt.Sprintf("operator-%d", w.IntN(3))
	if _, exists := w.hq.state().Tokens[name]; exists {
		w.hq.command(rollout.Trust(trust.RevokeToken{Name: name}))
		return
	}
	w.hq.command(rollout.Trust(trust.CreateToken{Name: name, Role: plan.Operator, Hash: plan.Digest{1, name[len(name)-1]}}))
}

// askReplica sends a rollback to some of the replicas.
func (w *world) askReplica() {
	s := pick(w, w.replicas).state()
	tokens := slices.DeleteFunc(slices.Sorted(maps.Keys(s.Tokens)), func(name string) bool { return !s.Tokens[name].Revoked.IsZero() })
	v := pick(w, w.nodes()).serving()
	if v == "" || w.chance(0.3) {
		v = pick(w, slices.Sorted(maps.Keys(w.hq.state().Models)))
	}
	if len(w.requests) > 0 && w.chance(0.3) {
		v = w.requests[len(w.requests)-1].version
	}
	w.sendRollback(pick(w, tokens), v, w.setMates(v)...)
}

// setMates now and then draws versions that go back together with v. They are some line's newest, and so its fallbacks.
func (w *world) setMates(v plan.Version) (also []plan.Version) {
	if !w.chance(0.3) {
		return nil
	}
	good := w.hq.state().Releases(fleet.TrackID{Line: pick(w, w.nodes()).ID.Line()})
	for _, r := range good[:min(len(good), 1+w.IntN(2))] {
		if r.Version != v && !slices.Contains(also, r.Version) {
			also = append(also, r.Version)
		}
	}
	return also
}

func (w *world) sendRollback(token string, v plan.Version, also ...plan.Version) {
	req := &rollbackRequest{version: v, Request: rollout.Request{ID: fmt.Sprint("request-", len(w.requests)), By: token, Command: rollout.Rollback{Version: v}}}
	if len(also) > 0 {
		req.also, req.Command = also, rollout.Rollback{Versions: append([]plan.Version{v}, also...)}
	}
	if w.chance(0.2) {
		req.Expect = new(w.hq.state().Epoch)
	}
	w.requests = append(w.requests, req)
	if w.stormy && w.chance(0.15) {
		w.deposeLeader(req)
		return
	}
	for _, r := range w.replicas {
		if w.chance(0.4) {
			w.after(w.between(0, pick(w, []time.Duration{0, 0, 100 * time.Millisecond, 2 * time.Second})), func() { w.deliver(req, r) })
		}
	}
	if w.chance(0.5) {
		w.after(pick(w, []time.Duration{0, 0, 0, 1500 * time.Millisecond}), func() { w.answerRollback(req) })
	}
}

// deliver hands a copy of the request to a replica, which cannot pass it on in time.
func (w *world) deliver(req *rollbackRequest, r *replica) {
	if !r.up {
		return
	}
	order := r.receive(req)
	switch {
	case order == nil:
	case w.stormy && w.chance(0.25):
		r.restart(w.between(0, 300*time.Millisecond), false)
	default:
		r.after(w.between(0, 400*time.Millisecond), func() { r.exit3(req, *order) })
	}
}

// deposeLeader has the leader issue its order and propose the rollback, just as the others elect another. The proposal
// may still be committed, long after.
func (w *world) deposeLeader(req *rollbackRequest) {
	r := pick(w, w.replicas)
	if !r.inTouch() {
		return
	}
	r.setApart(w.outage())
	w.seen["deposed leader"]++
	w.deliver(req, r)
	if change := w.hq.propose(req.Request); change != nil && w.hq.state().Tokens[req.By].Revoked.IsZero() && w.chance(0.3) {
		w.after(w.between(0, 5*time.Second), func() { w.hq.commit(change) })
	}
	w.changeLeader()
}

// answerRollback is the leader's answer to the request itself.
func (w *world) answerRollback(req *rollbackRequest) {
	h, s := w.hq, w.hq.state()
	if !h.up || s.MadeBy(req.ID) != nil {
		return
	}
	if !s.Tokens[req.By].Revoked.IsZero() {
		req.refused = true
		return
	}
	_, _, err := s.Decide(req.Request)
	// The leader may refuse for any reason. A reason that has passed by the time an order arrives is the hard case.
	if err == nil && !s.IsWithdrawn(req.version) && w.chance(0.6) {
		err = rollout.ErrRefused
	}
	if err == nil {
		w.commitNow(req.Request)
		return
	}
	req.answer, req.refusal = h.commitAnswer(), err.Error()
	if req.Plain() && errors.Is(err, rollout.ErrRefused) {
		w.recordRefusal(req)
	} else {
		req.refused = true
	}
}

// recordRefusal lifts the request's orders, while copies of it may still arrive, and then lets the command exit 1.
func (w *world) recordRefusal(req *rollbackRequest) {
	for _, r := range w.replicas {
		if w.stormy && w.chance(0.1) {
			w.after(lag/2, func() { w.deliver(req, r) })
		}
	}
	w.hq.after(pick(w, []time.Duration{150 * time.Millisecond, time.Second}), func() {
		w.commitNow(rollout.Request{By: req.By, Command: rollout.Refuse{Version: req.version, Also: req.also, Why: req.refusal}})
		req.refused = true
		if w.stormy {
			w.afterRefusal(req)
		}
	})
}

// afterRefusal has the operator try again, or a colleague try too, or a late copy find a replica that may have forgotten.
func (w *world) afterRefusal(req *rollbackRequest) {
	r := pick(w, w.replicas)
	pick(w, []func(){
		func() { w.sendRollback(req.By, req.version) },
		func() { w.sendRollback(rollout.FirstAdmin, req.version) },
		func() { w.deliver(req, r) },
		func() {
			r.restart(0, true)
			w.after(50*time.Millisecond, func() { w.deliver(req, r) })
		},
	})()
}

// decided reports whether HQ has withdrawn the order's version, or has refused its token since it was issued.
func (w *world) decided(o plan.Order) bool {
	s := w.hq.state()
	return s.IsWithdrawn(o.Version) || slices.ContainsFunc(s.History, func(e *api.Entry) bool {
		return (e.Action == api.ActionRefuse || e.Action == api.ActionLift) && e.By == o.By && e.IsAbout(o.Version) && e.Epoch > o.Epoch
	})
}

// settle is the leader's decision on an order. It forgets its answer to a request as soon as the command has ended, so
// that only refusals bind it from then on.
func (w *world) settle(o plan.Order) {
	refusal := ""
	for _, req := range w.requests {
		if req.ID == o.Asked() && !req.refused {
			refusal = req.refusal
		}
	}
	if req, due := w.hq.state().Settle(o.Decision, refusal, w.setOf(o)...); due {
		w.commitNow(req)
	}
}

// setOf returns the orders that travel with one, which is among them.
func (w *world) setOf(o plan.Order) plan.Orders {
	for _, req := range w.requests {
		if i := slices.IndexFunc(req.sets, func(set plan.Orders) bool { return set.Has(o.ID) }); i >= 0 {
			return req.sets[i]
		}
	}
	return plan.Orders{o}
}

func (w *world) commitNow(req rollout.Request) {
	if w.hq.roll != nil {
		return // a closed HQ commits nothing
	}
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
		for _, p := range r.promises {
			if p.by.disk.rewinds == p.rewinds && !w.decided(p.order) {
				return "the suspension of " + string(r.version) + " was never decided"
			}
		}
	}
	for _, p := range w.plants {
		for _, a := range p.agents {
			for _, o := range a.rules.Memory().Orders {
				if o.Kind != plan.OperatorRollback && o.Kind != plan.Held || s.IsWithdrawn(o.Version) {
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
	n.checkSets(m, was, d.Version)
	var allowed, unsuspended int
	if line := m.Plan.Line(n.ID.Line()); line != nil {
		for _, r := range line.Good {
			if r.Taken() && !slices.Contains(m.Withdrawn, r.Version) && !m.WithdrawnHere(r.Version) {
				// A notice of a later plan may take the version away too.
				if !n.w.hq.state().IsWithdrawn(r.Version) {
					allowed++
				}
				// A node need not leave its version for one that is held.
				if !suspended(r.Version) && (was != d.Version || !held(m, line.ID, r)) {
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

// checkSets checks that a set's orders alone never move a node from one of its versions to another.
func (n *node) checkSets(m fence.Memory, was, is plan.Version) {
	for _, set := range m.Orders.Rollbacks() {
		has := func(v plan.Version) bool {
			return slices.ContainsFunc(set, func(o plan.Order) bool { return o.Version == v })
		}
		if was == is || !has(was) || !has(is) {
			continue
		}
		alone := !slices.ContainsFunc(m.Orders.Without(set.IDs()), func(o plan.Order) bool { return o.Kind == plan.Suspension })
		if line := m.Line(n.ID.Line()); alone && line.Suspended(was) && !line.Suspended(is) {
			n.w.fail("%s goes from %s to %s, which go back together", n.ID, was, is)
		}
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
	p.Addr, p.Withdrawn = string(n.ID), []plan.Version{v}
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
