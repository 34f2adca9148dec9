package sim

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/catchup"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/tracker"
	"kestrel/internal/plan"
	"kestrel/internal/site/relay"
)

// hq is the replicas as one: a log that loses nothing, and a leader that may forget all else at any time.
type hq struct {
	process
	// states has every committed state, and when each became current.
	states  []*rollout.State
	since   []time.Duration
	tracker *tracker.Tracker
	signed  map[planKey]*plan.Signed
	opened  map[*plan.Signed]*plan.Plan
	// checked has the state against which each plan was last confirmed.
	checked map[*plan.Signed]*rollout.State
	// roll is set while HQ is closed. copies has each plant's copy of the log.
	roll   *catchup.Roll
	copies map[fleet.PlantID]*rollout.State
	// transcript has the reports that renewals stand for.
	transcript health.Transcript
	// versions counts the models published.
	versions int
}

type planKey struct {
	plant fleet.PlantID
	epoch plan.Epoch
}

// wall begins at 08:00 UTC.
func (w *world) wall() time.Time { return time.Unix(1_800_000_000, 0).Add(w.now) }

func (h *hq) state() *rollout.State { return h.states[len(h.states)-1] }

// stateAt returns the state that was current at a time.
func (h *hq) stateAt(t time.Duration) *rollout.State {
	i := len(h.states) - 1
	for i > 0 && h.since[i] > t {
		i--
	}
	return h.states[i]
}

// start elects a leader.
func (h *hq) start() {
	h.powerOn()
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], h.w.Uint64())
	h.tracker = tracker.New(seed, h.clock())
	h.tracker.SetWall(h.w.wall(), h.clock())
	if h.roll != nil {
		h.roll = catchup.NewRoll()
	}
	h.decide()
}

func (h *hq) decide() {
	h.openIfDue()
	for _, request := range h.due() {
		change := h.propose(request)
		if change == nil {
			continue
		}
		if change.Entry != nil && change.Entry.Action == api.ActionPass {
			h.w.checkPass(h.state(), change.Entry.Version)
		}
		// A change can commit long after it was proposed, and under another leader.
		delay := h.w.between(0, 20*time.Millisecond)
		if h.w.stormy && h.w.chance(0.2) {
			delay = h.w.between(0, 2*h.w.settings.HealthMaxAge)
			h.pausedUntil = h.w.now + min(delay, 5*time.Second)
		}
		h.w.after(delay, func() { h.commit(change) })
	}
	h.after(time.Second, h.decide)
}

func (h *hq) due() []rollout.Request {
	if h.roll != nil {
		return nil
	}
	return h.tracker.Step(h.state(), h.clock())
}

func (h *hq) propose(request rollout.Request) *rollout.Change {
	if h.state().Blank() {
		request.Founds = h.newRun()
	}
	request.Time = h.w.wall()
	change, _, err := h.state().Decide(request)
	if err != nil && !errors.Is(err, rollout.ErrRefused) && !errors.Is(err, rollout.ErrBadInput) {
		h.w.fail("deciding %+v: %v", request.Command, err)
	}
	return change
}

func (h *hq) commit(change *rollout.Change) {
	next, err := h.state().Apply(change)
	if err != nil {
		return
	}
	if next.Epoch < h.state().Epoch {
		h.w.fail("HQ's epoch fell from %d to %d", h.state().Epoch, next.Epoch)
	}
	if next.Epoch != h.state().Epoch {
		h.checkPlanEpochs(h.state(), next)
	}
	if h.w.history != nil {
		h.w.history.checkCommit(h.state(), next)
	}
	if h.w.steering != nil && change.Entry != nil {
		h.w.steering.checkCommit(h.state(), change.Entry)
	}
	h.states, h.since = append(h.states, next), append(h.since, h.w.now)
	if change.Entry != nil {
		h.w.seen[string(change.Entry.Action)]++
		h.w.trace("epoch %d: %s", next.Epoch, change.Entry.Summary)
	}
	for _, p := range h.w.plants {
		for _, a := range p.agents {
			h.offerPlan(a)
		}
	}
}

// command is an operator's command. It reports whether it changed anything.
func (h *hq) command(c rollout.Command) bool {
	change := h.propose(rollout.Request{By: "operator", Reason: "simulated", Command: c})
	if change != nil {
		h.commit(change)
	}
	return change != nil
}

func (h *hq) publish() plan.Version {
	h.versions++
	v := plan.Version(fmt.Sprintf("v%d", h.versions))
	h.command(h.withVariants(rollout.Publish{Version: v, Model: plan.Model{Digest: plan.Digest{byte(h.versions)}, Index: plan.Digest{1}, Size: 1}}))
	return v
}

// offerPlan answers an agent's long poll, from a replica that may lag.
func (h *hq) offerPlan(a *agent) {
	s := h.state()
	if h.w.stormy && h.w.chance(0.3) {
		s = h.stateAt(h.w.now - h.w.between(0, 30*time.Second))
	}
	if h.w.stormy && s.Epoch%7 == 0 {
		s = upgradedLately(s)
	}
	h.give(a, s)
}

// give answers an agent's long poll from a replica with that state.
func (h *hq) give(a *agent, s *rollout.State) {
	if !h.up || !a.up || h.roll != nil || a.plant.noPlans {
		return
	}
	asking, ready := a.rules.Ask(a.clock())
	plans := append(slices.Clip(asking.Strays), asking.Has)
	h.offerCopy(a, plans)
	if !ready || !s.GivesPlan(a.plant.id, plans) {
		return
	}
	// A poll that was made before the agent got its plan elsewhere can still be answered.
	epoch := rollout.PlanEpoch(s, a.plant.id)
	if epoch <= asking.After && (!h.w.stormy || !h.w.chance(0.05)) {
		return
	}
	key := planKey{a.plant.id, epoch}
	p := s.Plan(a.plant.id)
	if p == nil {
		return
	}
	if earlier := h.opened[h.signed[key]]; earlier.Point() != p.Point() { // a lost history may have had the epoch
		h.signed[key] = &plan.Signed{}
		h.opened[h.signed[key]] = p
		h.checkPacked(s, a.plant, p)
	} else if content(earlier) != content(p) {
		h.w.fail("two replicas give %s different plans of epoch %d", a.plant.id, epoch)
	}
	signed := h.signed[key]
	h.send(&a.process, func() {
		a.open(signed, func(now time.Duration, p *plan.Plan, signed *plan.Signed) { a.rules.Answered(now, asking, p, signed) })
		a.update()
	})
}

func (h *hq) open(signed *plan.Signed) *plan.Plan { return h.opened[signed] }

func (h *hq) exchange(a *agent, e relay.Exchange) health.Confirmation {
	if h.transcript == nil {
		h.transcript = health.Transcript{}
	}
	for _, r := range h.transcript.Read(&e.Report) {
		a.plant.node(string(r.ID)).witness.reachedHQ(r)
		h.w.checkClone(r)
	}
	if h.roll != nil {
		return h.answerClosed(a, e.Report.Agent)
	}
	arrival := tracker.Arrival{Plant: a.plant.id, Agent: a.number, Report: e.Report, Plan: h.open(e.Plan)}
	if h.w.steering != nil {
		h.w.steering.complete(a, &arrival)
	}
	c := h.tracker.Exchange(h.state(), arrival, h.clock())
	h.checkConfirmed(a, c)
	return c
}
