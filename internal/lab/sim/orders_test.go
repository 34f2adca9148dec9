package sim

import (
	"maps"
	"slices"
	"time"

	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
)

// keeps reports whether a machine's disk has the order, or a plan that has taken its place.
func keeps(m fence.Memory, d plan.Decision) bool {
	if m.Orders.Has(d.ID()) {
		return true
	}
	if m.Plan == nil {
		return false
	}
	running := slices.ContainsFunc(m.Plan.Rollouts, func(r plan.Rollout) bool { return r.Since == d.Rollout }) &&
		slices.ContainsFunc(m.Plan.Lines, func(l plan.Line) bool {
			return l.Candidate != nil && l.Candidate.Since == d.Rollout && l.Candidate.Wave == d.Wave
		})
	return slices.Contains(m.Plan.Withdrawn, d.Version) || d.Kind == plan.DisagreementAlarm && m.Epoch() >= d.Epoch && !running
}

// stopped reports whether a machine knows of a plant's rollback of the version, or of a suspension.
func stopped(m fence.Memory, v plan.Version) bool {
	return slices.ContainsFunc(m.Standing(), func(l plan.Local) bool {
		return l.Version == v && l.Kind != plan.DisagreementAlarm && l.Kind != plan.Held
	})
}

// decideLocally is a decision within a plant, by its operator or its counts.
func (w *world) decideLocally() {
	n := pick(w, w.nodes())
	a, d := pick(w, n.plant.agents), n.orders.Duties[""]
	if !a.up || n.serving() == "" {
		return
	}
	l := plan.Local{Kind: pick(w, []plan.LocalKind{plan.OperatorRollback, plan.CountsRollback}), Version: d.Version}
	switch heard, _ := a.rules.Node(n.ID); {
	case heard.Report.State == health.Refused:
		a.after(0, func() { w.allowStop(a, n) })
		return
	case d.Rollout != 0 && (n.OneSlot || w.chance(0.3)):
		l = plan.Local{Kind: plan.DisagreementAlarm, Version: d.Newer, Rollout: d.Rollout, Wave: d.Wave}
	case d.Version == "v1":
		return
	}
	a.after(0, func() {
		// An agent's counts know a wave only from its own plan.
		if l.Kind == plan.DisagreementAlarm && a.rules.Memory().Plan != n.rules.Plan() {
			return
		}
		w.trace("%s: decides %+v", a.name, l)
		decision, _ := a.rules.Decide(plan.Decision{Local: l, By: a.name})
		a.update()
		w.awaitTwoDisks(a, decision, 100)
		if l.Kind == plan.DisagreementAlarm && w.chance(0.5) {
			// Only a waiver takes a wave past a disagreement alarm, so the nodes' reports are then all that holds it.
			w.after(5*time.Second, func() {
				if w.hq.up {
					w.hq.command(rollout.Advance{Version: l.Version})
				}
			})
		}
	})
}

// allowStop permits what the nodes of a refused node's line are waiting for.
func (w *world) allowStop(a *agent, refused *node) {
	heard, _ := a.rules.Node(refused.ID)
	d := plan.Decision{Local: plan.Local{Kind: plan.AllowStop, Line: refused.ID.Line(), Version: heard.Report.Serving, Boot: w.Uint64()}}
	for _, n := range a.plant.nodes {
		if said, _ := a.rules.Node(n.ID); n.ID.Line() == d.Line && said.Report.Serving != "" && said.Awaits != 0 {
			d.Permits = append(d.Permits, said.Awaits)
			n.witness.mayStop = true
		}
	}
	w.trace("%s: allows %s to stop", a.name, d.Line)
	w.seen["allow-stop"]++
	a.rules.Decide(d)
	a.update()
}

func (w *world) awaitTwoDisks(a *agent, d plan.Decision, tries int) {
	if m := a.rules.Memory(); !m.Orders.Has(d.ID()) {
		return
	}
	if !a.rules.Safe(d) {
		if tries > 0 {
			a.after(20*time.Millisecond, func() { w.awaitTwoDisks(a, d, tries-1) })
		}
		return
	}
	w.seen["local"]++
	if disks := a.plant.disksWith(d); disks+a.plant.lostDisks() < 2 {
		w.fail("%s acknowledged a local decision that is on %d disks", a.name, disks)
	}
	if a.plant.disksWith(d) > 0 {
		a.plant.acknowledged = append(a.plant.acknowledged, d)
	}
}

func (p *plant) lostDisks() int {
	lost := 0
	for _, a := range p.agents {
		lost += a.disk.rewinds
	}
	for _, n := range p.nodes {
		lost += n.disk.rewinds
	}
	return lost
}

// passOnWithdrawals has a replica that waits to boot, on a disk of any age, tell an agent what it has withdrawn.
func (w *world) passOnWithdrawals(a *agent) {
	withdrawn := slices.Sorted(maps.Keys(w.hq.stateAt(w.now - w.between(0, time.Minute)).Withdrawn))
	a.after(0, func() {
		a.rules.Withdraw(withdrawn)
		a.update()
		m := a.rules.Memory()
		for _, v := range withdrawn {
			if m.Plan != nil && m.Plan.Models[v] != (plan.Model{}) && !stopped(m, v) {
				w.fail("%s has heard that %s is withdrawn, and tells its nodes nothing", a.name, v)
			}
		}
	})
}

// upgrade restarts a plant on disks that have its decisions as the first release stored them, without signatures.
func (w *world) upgrade(p *plant) {
	for _, d := range p.acknowledged {
		if slices.ContainsFunc(p.agents, func(a *agent) bool { return !keeps(a.disk.memory.Memory, d) }) {
			return
		}
	}
	unsign := func(m *fence.Memory) {
		var signed plan.Orders
		for _, o := range m.Orders {
			if o.Kind == plan.OperatorRollback {
				m.Locals = append(slices.Clip(m.Locals), o.Local)
			} else {
				signed = append(signed, o)
			}
		}
		m.Orders = signed
	}
	w.trace("%s: upgraded", p.id)
	w.blackout(p, time.Second)
	for _, a := range p.agents {
		unsign(&a.disk.memory.Memory)
	}
	for _, n := range p.nodes {
		unsign(&n.disk.memory.Memory)
	}
}
