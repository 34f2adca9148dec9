package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/trust"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
)

// replica keeps one replica's stop orders as package hq does. Its state is a place in the one log.
type replica struct {
	process
	disk  disk[replicaDisk]
	rules *rollout.ReplicaOrders
	// applied is its place in hq.states.
	applied int
	booting bool
	// Until apartUntil it reaches no majority, and until aloneUntil no plant either.
	apartUntil, aloneUntil time.Duration
	saving, reporting      bool
	// owed is the orders that it has had in this boot, and has not been seen to drop.
	owed plan.Orders
}

type replicaDisk struct {
	orders  plan.Orders
	applied int
}

func (w *world) foundReplicas() {
	for number := 1; number <= 3; number++ {
		r := &replica{process: process{w: w, name: fmt.Sprint("hq/", number), up: true}, rules: rollout.NewReplicaOrders(nil)}
		w.replicas = append(w.replicas, r)
	}
}

// inTouch reports whether the replica and the leader hear each other.
func (r *replica) inTouch() bool { return r.up && !r.booting && r.w.hq.up && r.w.now >= r.apartUntil }

// state returns what the replica has applied. One that is in touch is a moment behind at most.
func (r *replica) state() *rollout.State {
	h := r.w.hq
	for r.inTouch() && r.applied+1 < len(h.states) && h.since[r.applied+1] <= r.w.now-lag {
		r.applied++
	}
	return h.states[r.applied]
}

// lag is how long a follower takes to apply what the leader has committed.
const lag = 30 * time.Millisecond

func (r *replica) hasAnswer(req *rollbackRequest) bool {
	r.state()
	return req.answer != 0 && req.answer <= r.applied
}

// setApart leaves a replica with the state that it has, while the others go on.
func (r *replica) setApart(d time.Duration) {
	r.state()
	r.apartUntil = r.w.now + d
	if r.w.chance(0.3) {
		r.aloneUntil = r.apartUntil
	}
	r.w.trace("%s: apart from the majority for %s", r.name, d)
}

// restart crashes a replica. It comes back with its own disk, or an old or empty one.
func (r *replica) restart(down time.Duration, oldDisk bool) {
	w := r.w
	if !r.up {
		return
	}
	r.state()
	r.up, r.disk.memory.applied = false, r.applied
	if oldDisk {
		r.disk.rewind(w)
		r.disk.memory.applied = max(0, r.applied-1-w.IntN(3))
	}
	w.trace("%s: killed (disk lost: %v)", r.name, oldDisk)
	w.after(down, func() {
		r.powerOn()
		r.rules, r.applied = rollout.NewReplicaOrders(r.disk.memory.orders), r.disk.memory.applied
		r.booting, r.saving, r.reporting = true, false, false
		r.owed = slices.Clone(r.disk.memory.orders)
		r.after(w.between(100*time.Millisecond, time.Second), r.endBoot)
	})
}

func (r *replica) endBoot() {
	if !r.w.hq.up || r.w.now < r.apartUntil {
		r.after(time.Second, r.endBoot)
		return
	}
	r.booting, r.applied = false, len(r.w.hq.states)-1
	r.keepReporting()
}

// receive takes one copy of a request, and returns the order that the replica issues for it.
func (r *replica) receive(req *rollbackRequest) *plan.Order {
	w, s := r.w, r.state()
	if t, known := s.Tokens[req.By]; !known || !t.Revoked.IsZero() {
		return nil
	}
	order, _ := r.rules.Issue(s, req.Request, r.hasAnswer(req), identity(pki.ReplicaName(1), 0).SignOrder) // it has its key
	if order == nil {
		return nil
	}
	w.trace("%s at epoch %d suspends %s for %s", r.name, s.Epoch, order.Version, req.By)
	w.seen["suspension"]++
	if s.Epoch < w.hq.state().Epoch {
		w.seen["stale replica's order"]++
	}
	if order.Set != nil {
		w.seen["suspension of a set"]++
		set := slices.DeleteFunc(slices.Clone(r.rules.Standing(s)), func(o plan.Order) bool { return !o.InSetWith(&order.Decision) })
		req.sets = append(req.sets, set)
	}
	r.owed = append(r.owed, w.setOf(*order)...)
	r.tellPlants(*order)
	r.keepReporting()
	return order
}

func (r *replica) tellPlants(o plan.Order) {
	w := r.w
	if w.now < r.aloneUntil {
		return
	}
	late := pick(w, []time.Duration{0, 0, 8 * time.Second})
	for _, p := range w.plants {
		for _, a := range p.agents {
			if w.chance(0.7) {
				w.after(late, func() { r.send(&a.process, func() { a.obey(w.setOf(o)); a.update() }) })
			}
		}
	}
}

// keepReporting saves the replica's orders, and repeats them to the leader, until they are settled.
func (r *replica) keepReporting() {
	if r.reporting {
		return
	}
	r.reporting = true
	r.after(250*time.Millisecond, func() {
		r.save()
		before := r.rules.Standing(r.state())
		r.checkDropped(before)
		r.reporting = false
		for _, o := range before {
			if r.inTouch() {
				r.w.settle(o)
			}
		}
		if len(before) > 0 {
			r.keepReporting()
		}
	})
}

// checkDropped requires that HQ has decided each order that no longer stands.
func (r *replica) checkDropped(standing plan.Orders) {
	for _, o := range r.owed {
		if !slices.Contains(standing.IDs(), o.ID) && !r.w.decided(o) {
			r.w.fail("%s has dropped the suspension of %s, which HQ has not decided", r.name, o.Version)
		}
	}
	r.owed = slices.Clone(standing)
}

func (r *replica) save() {
	orders, due := r.rules.Unsaved(r.state())
	if !due || r.saving {
		return
	}
	r.saving = true
	r.after(r.w.syncTime(), func() {
		r.disk.write(replicaDisk{orders: orders})
		r.saving = false
		r.rules.Saved(orders)
	})
}

// exit3 tells the operator that the rollback is not saved, and will be decided. The replica may die at that very moment.
func (r *replica) exit3(req *rollbackRequest, o plan.Order) {
	if !r.rules.WillBeDecided(r.state(), o) {
		r.save()
		r.after(10*time.Millisecond, func() { r.exit3(req, o) })
		return
	}
	r.w.seen["exit 3"]++
	req.promises = append(req.promises, promise{order: o, by: r, rewinds: r.disk.rewinds})
	if r.w.stormy && r.w.chance(0.5) {
		r.restart(r.w.outage(), r.w.chance(0.3))
	}
}

// commitAnswer commits an entry that changes nothing, and returns its place.
func (h *hq) commitAnswer() int {
	h.states, h.since = append(h.states, h.state()), append(h.since, h.w.now)
	return len(h.states) - 1
}

// TestReplicas has only replicas fail, and many more rollbacks meet them than in a schedule of the whole fleet.
func TestReplicas(t *testing.T) {
	for seed := range *schedules {
		w := &world{Rand: rand.New(rand.NewPCG(seed, 1)), seen: map[string]int{}}
		w.foundOn("plants: [{id: p1, lines: [{id: l1, nodes: 1}]}]")
		w.runFor(10 * time.Second)
		w.stormy = true
		for range 40 {
			r := pick(w, w.replicas)
			pick(w, []func(){
				func() { r.setApart(w.between(0, 3*time.Second)) },
				func() { r.restart(w.between(0, time.Second), w.chance(0.3)) },
				func() { w.useRevokedToken(r) },
				w.askReplica,
				w.rollBackFresh,
				w.rollBackFresh,
				w.rollBackFresh,
			})()
			w.runFor(w.between(0, 3*time.Second))
			if !w.hq.up {
				w.hq.start()
			}
		}
		w.heal()
		w.converge()
		if w.breach != "" {
			t.Fatalf("breach in schedule %d: %s", seed, w.breach)
		}
	}
}

// rollBackFresh asks for the rollback of a version that no replica can have known in an earlier boot.
func (w *world) rollBackFresh() {
	v := w.hq.publish()
	w.runFor(2 * lag)
	w.sendRollback(rollout.FirstAdmin, v)
}

// useRevokedToken sends a rollback with a token whose revocation the replica has missed.
func (w *world) useRevokedToken(r *replica) {
	v := w.hq.publish()
	name := "leaver-" + string(v)
	w.hq.command(rollout.Trust(trust.CreateToken{Name: name, Role: plan.Operator, Hash: plan.Digest{2, byte(w.hq.versions)}}))
	w.runFor(2 * lag)
	r.setApart(3 * time.Second)
	w.hq.command(rollout.Trust(trust.RevokeToken{Name: name}))
	w.sendRollback(name, v)
	if w.chance(0.5) {
		w.sendRollback(rollout.FirstAdmin, v)
	}
}
