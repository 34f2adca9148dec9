package sim

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
	"kestrel/internal/platform/knownissue"
)

var epochSchedules = flag.Uint64("epoch-schedules", 20, "how many schedules with a busy neighbour to run")

// content returns what a plan says, apart from its place in history.
func content(p *plan.Plan) string {
	if p == nil {
		return ""
	}
	bare := *p
	bare.Epoch, bare.Mark = 0, nil
	return string(must(json.Marshal(bare)))
}

// checkPlanEpochs requires that a change gives the fleet's epoch to each plan that it alters, and lowers that of none.
func (h *hq) checkPlanEpochs(before, after *rollout.State) {
	for _, p := range h.w.plants {
		old, next := before.Plan(p.id), after.Plan(p.id)
		switch {
		case old == nil || next == nil:
		case next.Epoch < old.Epoch:
			h.w.fail("the epoch of %s falls from %d to %d", p.id, old.Epoch, next.Epoch)
		case next.Epoch == old.Epoch && (next.Point() != old.Point() || content(next) != content(old)):
			h.w.fail("the plan of %s changes within its epoch %d", p.id, old.Epoch)
		case next.Epoch < after.Epoch:
			h.w.seen["untouched plant"]++
		}
	}
}

// checkConfirmed requires that the plan which HQ confirms says just what HQ wants of the plant now.
func (h *hq) checkConfirmed(a *agent, c health.Confirmation) {
	s := h.state()
	signed := h.signed[planKey{a.plant.id, c.Epoch}]
	if signed == nil || h.checked[signed] == s || !s.Knows(a.plant.id, h.opened[signed].Point()) {
		return
	}
	h.checked[signed] = s
	if content(h.opened[signed]) != content(s.Plan(a.plant.id)) {
		h.w.fail("HQ confirms the plan of epoch %d to %s, which a change up to epoch %d has altered", c.Epoch, a.name, s.Epoch)
	}
}

// checkPacked requires that a replica which makes a plan from the last one that it gave has the same bytes as any other.
func (h *hq) checkPacked(s *rollout.State, p *plant, want *plan.Plan) {
	if h.w.seen["HQ put back"] > 0 {
		p.packing = nil // a replica reads such a state anew, and so keeps nothing
	}
	p.packing = rollout.Pack(s, p.id, p.packing)
	if !bytes.Equal(p.packing.Plan.Body, want.Split().Pack().Body) {
		h.w.fail("the sections of epoch %d for %s depend on the plan that a replica gave before", want.Epoch, p.id)
	}
}

// upgradedLately returns the state as a replica has it that ran release 5 until now, and so takes every plan for new.
func upgradedLately(s *rollout.State) *rollout.State {
	own := *s
	own.PlanEpochs = rollout.PlanEpochs{}
	return &own
}

// hasNewest reports whether an epoch is that of a plan which says what HQ wants of the plant now.
func (h *hq) hasNewest(p *plant, epoch plan.Epoch) bool {
	signed := h.signed[planKey{p.id, epoch}]
	return signed != nil && h.state().Knows(p.id, h.opened[signed].Point()) && content(h.opened[signed]) == content(h.state().Plan(p.id))
}

func endlessRollout(v plan.Version, on fleet.Scope) rollout.Command {
	text := fmt.Sprintf("{version: %s, waves: [{on: [%s]}], gate: {min_soak: 1h}}", v, on)
	return rollout.Start{Spec: must(rollout.ParseSpec("rollout.yaml", []byte(text)))}
}

// startAndCancel starts and cancels a rollout in turn, with the gap between two changes. It calls each after every change.
func (w *world) startAndCancel(v plan.Version, on fleet.Scope, gap, lasting time.Duration, each func()) {
	for end := w.now + lasting; w.now < end && w.breach == ""; w.runFor(gap) {
		c := endlessRollout(v, on)
		if w.hq.state().Targets[v] != nil {
			c = rollout.Cancel{Version: v}
		}
		change := w.hq.propose(rollout.Request{By: "operator", Reason: fmt.Sprint("at ", w.now), Command: c})
		if change == nil {
			w.fail("HQ refuses %T", c)
			return
		}
		w.hq.commit(change)
		each()
	}
}

// besideABusyPlant gives a distant plant a rollout, while others start and end in p1 several times in each round trip.
func besideABusyPlant(seed uint64, log func(string, ...any)) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 2)), log: log, seen: map[string]int{}}
	w.foundOn("settings: {health_max_age: 20s}\nplants: [{id: p1, lines: [{id: l1, nodes: 2}]}, {id: p2, lines: [{id: l1, nodes: 2}]}]")
	far := w.plants[1]
	far.delay = w.between(150*time.Millisecond, 750*time.Millisecond)
	w.runFor(20 * time.Second)
	other, own := w.hq.publish(), w.hq.publish()
	busy := func(d time.Duration, each func()) { w.startAndCancel(other, "p1", far.delay, d, each) }
	serving := func(v plan.Version) bool {
		return !slices.ContainsFunc(far.nodes, func(n *node) bool { return n.serving() != v })
	}
	w.hq.command(endlessRollout(own, "p2"))
	if seed%2 == 0 {
		busy(time.Second, func() {})
		w.hq.give(far.agents[0], upgradedLately(w.hq.state()))
		w.seen["plan of a higher epoch"]++
	}
	busy(15*time.Second, func() {})
	epoch := far.nodes[0].rules.Plan().Epoch
	busy(2*w.settings.HealthMaxAge, func() {
		if !serving(own) {
			w.fail("p2 does not serve its candidate while the epoch rises elsewhere")
		}
		if now := far.nodes[0].rules.Plan().Epoch; now != epoch {
			w.fail("p2 goes from epoch %d to %d, although no change has touched it", epoch, now)
		}
	})
	// Its plan is now out of date, and only a lease that never comes would keep the candidate.
	far.noPlans = true
	w.hq.command(rollout.Cancel{Version: own})
	busy(w.settings.HealthMaxAge+5*time.Second, func() {})
	if !serving("v1") {
		w.fail("p2 keeps a cancelled candidate on leases for its old plan")
	}
	return w
}

func TestANodeGetsALeaseWhileTheEpochOutrunsItsPlantsLink(t *testing.T) {
	playSchedules(t, *epochSchedules, besideABusyPlant)
}

func TestALineStartsItsVersionWhileOtherLinesKeepChangingItsPlantsPlan(t *testing.T) {
	w := &world{Rand: rand.New(rand.NewPCG(1, 2)), seen: map[string]int{}}
	w.foundOn("plants: [{id: p1, lines: [{id: l1, nodes: 2}, {id: l2, nodes: 2}]}]")
	far := w.plants[0]
	far.delay = 150 * time.Millisecond
	w.runFor(20 * time.Second)
	other, own := w.hq.publish(), w.hq.publish()
	serving := func() bool {
		return !slices.ContainsFunc(far.nodes, func(n *node) bool { return n.ID.Line() == "p1/l1" && n.serving() != own })
	}
	w.hq.command(endlessRollout(own, "p1/l1"))
	w.startAndCancel(other, "p1/l2", far.delay, time.Minute, func() {})
	servedMeanwhile := serving()
	if w.runFor(time.Minute); w.breach != "" || !serving() {
		t.Fatalf("the line does not serve its version once the changes have ended: %s", w.breach)
	}
	knownissue.Expect(t, servedMeanwhile, "the line gets no lease in a minute")
}
