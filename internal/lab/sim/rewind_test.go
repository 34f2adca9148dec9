package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/catchup"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/trust"
	"kestrel/internal/plan"
	"kestrel/internal/site/relay"
)

// putHQBack gives all of HQ an earlier state, or none, while the links are cut. An admin may open it by force, and do
// everyday work. When the links heal, no line may change its version and no rollback may be undone.
func (w *world) putHQBack() {
	w.runFor(3*w.settings.HealthMaxAge + time.Minute) // nothing that the storm delayed is on its way any more
	h, lost, served := w.hq, w.hq.state(), map[*node]plan.Version{}
	if w.unconverged() != "" || len(lost.Active()) > 0 {
		return
	}
	for _, n := range w.nodes() {
		if good := lost.Fallbacks(fleet.TrackID{Line: n.ID.Line()}); len(good) > 0 && good[0].Version == n.serving() {
			served[n] = n.serving()
		}
	}
	for _, p := range w.plants {
		p.cutUp, p.cutDown = true, true
	}
	w.runFor(time.Second)
	w.requests = nil // each has had its decision, of which HQ is about to lose the record
	h.goBackTo(pick(w, h.states))
	// A plant that no lost change has touched follows an HQ that opens without them.
	followers := slices.DeleteFunc(slices.Clone(w.plants), func(p *plant) bool { return !h.state().Knows(p.id, lost.Plan(p.id).Point()) })
	forced := w.chance(0.5)
	if forced {
		w.workAfterRewind(lost)
	}
	w.delayed = nil

	for _, p := range w.plants {
		w.after(w.between(0, 20*time.Second), func() { w.reconnect(p) })
	}
	for i := range 1200 {
		if i == 600 && forced {
			h.restore(lost)
		}
		w.runFor(100 * time.Millisecond)
		for _, n := range w.nodes() {
			if v := served[n]; v != "" && n.serving() != v {
				w.fail("%s went from %s to %q after HQ was put back", n.ID, v, n.serving())
			}
		}
	}
	for v := range lost.Withdrawn {
		if !h.state().IsWithdrawn(v) {
			w.fail("HQ has not learned again that %s is withdrawn", v)
		}
	}
	for _, p := range w.plants {
		if h.state().Plan(p.id) == nil {
			w.fail("HQ has not learned of %s again", p.id)
		}
	}
	// It diverges in turn if an admin then chooses the other history.
	for _, p := range followers {
		if forced && h.state().HasDiverged(p.id) {
			h.command(rollout.Rejoin{Divergence: h.tracker.Divergence(h.state(), p.id)})
		}
	}
}

func (h *hq) goBackTo(old *rollout.State) {
	h.w.seen["HQ put back"]++
	h.w.trace("HQ goes back from epoch %d to %d", h.state().Epoch, old.Epoch)
	h.replace(old)
	h.roll = catchup.NewRoll()
	h.start()
}

func (h *hq) replace(s *rollout.State) {
	h.states, h.since = append(h.states, s), append(h.since, h.w.now)
}

func (h *hq) newRun() plan.RunID { return plan.RunID(len(h.states)) }

func (h *hq) offerCopy(a *agent, plans []plan.Point) {
	if h.copies == nil {
		h.copies = map[fleet.PlantID]*rollout.State{}
	}
	held := cmp.Or(h.copies[a.plant.id], &rollout.State{})
	if s := h.state(); !a.plant.cutDown && s.GivesCopy(a.plant.id, held.Head(), plans) {
		h.copies[a.plant.id] = s
	}
}

func (h *hq) answerClosed(a *agent, report health.Agent) health.Confirmation {
	from, held := catchup.Agent{Plant: a.plant.id, Number: a.number}, cmp.Or(h.copies[a.plant.id], &rollout.State{})
	report.Copy = &plan.LogPosition{Head: held.Head()}
	if h.roll.Hear(from, report); h.roll.Wants(h.state(), 0, true, from) && h.roll.Show(h.state(), held) {
		h.replace(h.state().CatchUp(held))
	}
	return h.roll.Answer(h.state(), a.plant.id)
}

func (h *hq) openIfDue() {
	if h.roll == nil {
		return
	}
	var plants []fleet.PlantID
	for _, p := range h.w.plants {
		plants = append(plants, p.id)
	}
	if open, waiting := h.roll.Decide(h.state(), 0, plants, h.clock()); waiting == "" {
		h.roll, open.Run = nil, h.newRun()
		h.commit(h.propose(open.Request(h.state())))
	}
}

func (h *hq) forceOpen() {
	h.w.seen["HQ opened by force"]++
	h.replace(h.state().Rescued(rollout.RescueStep{What: "opened by force", Opens: true}))
	h.openIfDue()
}

// restore has an admin choose the history that the plants have, if they have diverged.
func (h *hq) restore(lost *rollout.State) {
	if !h.state().Knows(h.w.plants[0].id, lost.Point()) {
		h.goBackTo(must(h.state().Restore(lost, rollout.RescueStep{What: "restored"}, true)))
	}
}

// workAfterRewind does what an administrator might, who will not wait for the plants.
func (w *world) workAfterRewind(lost *rollout.State) {
	h := w.hq
	h.forceOpen()
	if len(h.state().Fleet.Plants) == 0 && w.chance(0.5) {
		h.command(rollout.Publish{Version: "v1", Model: lost.Models["v1"].Model})
		h.command(rollout.ApplyFleet{File: lost.Fleet, Initial: "v1"})
	}
	for i := range pick(w, []plan.Epoch{0, lost.Epoch - min(lost.Epoch, h.state().Epoch), lost.Epoch + 1}) {
		h.command(rollout.Trust(trust.CreateToken{Name: fmt.Sprint("shift", i), Role: plan.Labels, Plant: w.plants[0].id, Hash: plan.Digest{byte(i), byte(i >> 8), 1}}))
	}
}

// reconnect heals a plant's link. An agent with an old disk may boot at that moment, and be the first to call HQ.
func (w *world) reconnect(p *plant) {
	w.trace("%s: link heals", p.id)
	p.cutUp, p.cutDown = false, false
	if a := pick(w, p.agents); w.chance(0.5) && p.canLoseDisk() {
		a.disk.rewind(w)
		a.start()
	}
}

// reviveAtHQ has HQ forget a rollback, and give a plant's agents, who are on empty disks, a higher plan without it.
// Only the nodes remember. None may serve the version again, and HQ must learn from them.
// If HQ loses the rollout too, its plan does not even list the version.
func (w *world) reviveAtHQ(losesRollout bool) {
	w.runFor(3*w.settings.HealthMaxAge + time.Minute) // nothing that the storm delayed is on its way any more
	h, n := w.hq, pick(w, w.nodes())
	text := fmt.Sprintf("version: %s\nwaves: [{on: [%s]}]\ngate: {min_soak: 1s, min_recall: 0.9}\n", h.publish(), n.ID.Line())
	published := h.state()
	h.command(rollout.Start{Spec: must(rollout.ParseSpec("rollout.yaml", []byte(text)))})
	w.runFor(time.Minute)
	p, v, old := n.plant, n.serving(), h.state()
	if len(old.Fallbacks(fleet.TrackID{Line: n.ID.Line()})) < 2 || old.Fallbacks(fleet.TrackID{Line: n.ID.Line()})[0].Version != v || !h.command(rollout.Rollback{Version: v}) {
		return
	}
	w.runFor(time.Minute)
	if !slices.Contains(n.disk.memory.Withdrawn, v) {
		return // it is too small to swap, and so is held on a notice
	}
	w.seen["revived at HQ"]++
	for _, p := range w.plants {
		p.cutUp, p.cutDown = true, true
	}
	w.runFor(time.Second)
	w.requests, w.delayed = nil, nil
	if losesRollout {
		old = published
	}
	h.goBackTo(old)
	h.forceOpen()
	for i := range 3 {
		h.command(rollout.Trust(trust.CreateToken{Name: fmt.Sprint("shift", i), Role: plan.Labels, Plant: p.id, Hash: plan.Digest{byte(i), 0, 1}}))
	}
	for _, a := range p.agents {
		a.side, a.disk.memory = 1, relay.Memory{}
		a.start()
	}
	p.cutUp, p.cutDown = false, false
	w.runFor(10 * time.Second)
	p.join()
	if w.chance(0.5) {
		w.loseProof(p)
	}
	w.runFor(time.Minute)
	if !h.state().IsWithdrawn(v) {
		w.fail("HQ has not learned again from the nodes that %s is withdrawn", v)
	}
	for _, p := range w.plants {
		p.cutUp, p.cutDown = false, false
	}
	w.runFor(time.Minute)
	for _, p := range w.plants {
		h.command(rollout.Rejoin{Divergence: h.tracker.Divergence(h.state(), p.id)})
	}
}

// loseProof cuts the plant off, and its agents down, just as a node gets HQ's plan. Once that has gone round the nodes,
// all start again, and the agents have forgotten whatever they were told.
func (w *world) loseProof(p *plant) {
	p.cutUp, p.cutDown = true, true
	hasPlan := func(n *node) bool { return n.orders.Save.Memory.Epoch() >= rollout.PlanEpoch(w.hq.state(), p.id) }
	for tries := 0; !slices.ContainsFunc(p.nodes, hasPlan) && tries < 20_000; tries++ {
		w.runFor(time.Millisecond)
	}
	for _, a := range p.agents {
		a.up = false
	}
	for range 2 {
		w.runFor(5 * time.Second)
		for _, n := range p.nodes {
			n.kill()
			n.start()
		}
	}
	for _, a := range p.agents {
		a.disk.memory = relay.Memory{}
		a.start()
	}
	p.cutUp, p.cutDown = false, false
}
