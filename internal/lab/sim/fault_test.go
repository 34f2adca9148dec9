package sim

import (
	"slices"
	"time"

	"kestrel/internal/plan"
)

// fault does one thing that goes wrong, and schedules its end.
func (w *world) fault() {
	w.seen["fault"]++
	p := pick(w, w.plants)
	if p.sheltered > w.now {
		return
	}
	n, a := pick(w, p.nodes), pick(w, p.agents)
	pick(w, []func(){
		func() { w.cut(p, w.outage()) },
		func() { w.cut(p, w.outage()) },
		func() { w.split(p) },
		func() { w.freeze(n, w.outage()) },
		func() { w.pause(&a.process) },
		func() { w.pause(&w.hq.process) },
		func() { w.restartNode(n, w.outage()) },
		func() { w.restartAgent(a) },
		func() { w.powerCut(p) },
		func() { w.amnesia(p) },
		func() { p.fuse = true },
		func() { w.strand(p, n) },
		func() { w.damage(n) },
		func() { w.babble(n, a) },
		func() { w.coldStart(p) },
		func() { w.startNode(n, a) },
		func() { w.passOnWithdrawals(a) },
		func() { w.upgrade(p) },
		func() { w.latePlantNode(p) },
		func() { p.stampFuse = true },
		func() { pick(w, w.replicas).setApart(w.outage()) },
		func() { pick(w, w.replicas).setApart(w.between(0, 2*time.Minute)) },
		func() { pick(w, w.replicas).restart(w.outage(), w.chance(0.3)) },
		n.crashModel,
		w.changeLeader,
	})()
}

// outage is how long a fault lasts: a moment, some seconds, or longer than any report stays fresh.
func (w *world) outage() time.Duration {
	return w.between(0, pick(w, []time.Duration{time.Second, 10 * time.Second, 3 * w.settings.HealthMaxAge}))
}

func (w *world) cut(p *plant, d time.Duration) {
	way := w.IntN(4)
	p.cutUp, p.cutDown = way != 0, way != 1
	w.trace("%s: link cut (up %v, down %v) for %s", p.id, p.cutUp, p.cutDown, d)
	w.after(d, func() {
		p.cutUp, p.cutDown = false, false
		w.releaseDelayed()
	})
}

// releaseDelayed delivers the old bytes that a healed link still has.
func (w *world) releaseDelayed() {
	for _, arrive := range w.delayed {
		w.after(w.between(0, 2*time.Second), arrive)
	}
	w.delayed = nil
}

func (p *plant) processes() []*process {
	var all []*process
	for _, a := range p.agents {
		all = append(all, &a.process)
	}
	for _, n := range p.nodes {
		all = append(all, &n.process)
	}
	return all
}

func (w *world) split(p *plant) {
	for _, process := range p.processes() {
		if process.side = w.IntN(2); process.side == 1 {
			w.trace("%s: split off", process.name)
		}
	}
	w.after(w.outage(), func() {
		w.trace("%s: LAN heals", p.id)
		p.join()
		w.releaseDelayed()
	})
}

func (p *plant) join() {
	for _, process := range p.processes() {
		process.side = 0
	}
}

func (w *world) pause(p *process) {
	p.pausedUntil = w.now + w.outage()
	w.trace("%s: paused until %.3f", p.name, p.pausedUntil.Seconds())
}

func (w *world) freeze(n *node, d time.Duration) {
	if !n.up || n.pausedUntil > w.now {
		return
	}
	n.pausedUntil, n.frozen = w.now+d, d > time.Second
	w.trace("%s: paused until %.3f", n.name, n.pausedUntil.Seconds())
	n.after(0, n.step)
}

func (w *world) restartNode(n *node, down time.Duration) {
	n.kill()
	lost := w.chance(0.3) && n.plant.canLoseDisk()
	if lost {
		n.disk.rewind(w)
	}
	w.trace("%s: killed (disk lost: %v)", n.ID, lost)
	w.after(down, n.revive)
}

func (n *node) revive() {
	if !n.up && n.w.now >= n.offUntil {
		n.w.trace("%s: boots at epoch %d", n.ID, n.disk.memory.Epoch())
		n.start()
	}
}

func (a *agent) revive() {
	if !a.up && a.w.now >= a.offUntil {
		a.w.trace("%s: boots at epoch %d", a.name, a.disk.memory.Epoch())
		a.start()
	}
}

func (w *world) restartAgent(a *agent) {
	a.up = false
	// An epoch survives as long as one reachable holder's disk does. The other agent is always among those that count.
	lost := w.chance(0.4) && a.plant.canLoseDisk() && slices.ContainsFunc(a.plant.agents, func(other *agent) bool {
		return other != a && other.disk.memory.Epoch() >= a.disk.memory.Epoch()
	})
	if lost {
		a.disk.rewind(w)
	}
	w.trace("%s: killed (disk lost: %v)", a.name, lost)
	w.after(w.outage(), a.revive)
}

// canLoseDisk reports whether each acknowledged local decision is on two disks, so that one may go.
func (p *plant) canLoseDisk() bool {
	return !slices.ContainsFunc(p.acknowledged, func(d plan.Decision) bool { return p.disksWith(d) < 2 })
}

func (p *plant) disksWith(d plan.Decision) int {
	disks := 0
	for _, a := range p.agents {
		if keeps(a.disk.memory.Memory, d) {
			disks++
		}
	}
	for _, n := range p.nodes {
		if keeps(n.disk.memory.Memory, d) {
			disks++
		}
	}
	return disks
}

func (w *world) powerCut(p *plant) {
	w.trace("%s: power cut", p.id)
	down := w.outage()
	for _, a := range p.agents {
		a.up = false
		w.after(down+w.between(0, 3*time.Second), a.revive)
	}
	for _, n := range p.nodes {
		n.kill()
		w.after(down+w.between(0, 3*time.Second), n.revive)
	}
}

func (w *world) blowFuse(p *plant) {
	if p.fuse = false; w.stormy && p.sheltered < w.now {
		w.cut(p, 10*time.Second+w.outage())
		w.after(0, func() { w.powerCut(p) })
	}
}

// strand lets one agent fall behind, and then has a node boot from an old disk where it hears only that agent.
func (w *world) strand(p *plant, n *node) {
	behind := pick(w, p.agents)
	behind.up = false
	w.trace("%s: killed", behind.name)
	w.after(w.between(5*time.Second, 30*time.Second), func() {
		if w.stormy && p.sheltered < w.now {
			w.cut(p, 10*time.Second)
			w.restartNode(n, time.Second)
			p.join()
			behind.side, n.side = 1, 1
			w.trace("%s and %s: split off", behind.name, n.ID)
			w.after(10*time.Second, p.join)
		}
		behind.revive()
	})
}

// amnesia gives both agents and a node old disks at once while the link is cut, and leaves one node that remembers.
func (w *world) amnesia(p *plant) {
	keeper, victim := pick(w, p.nodes), pick(w, p.nodes)
	newest := p.newestEpoch()
	if keeper == victim || !keeper.up || keeper.pausedUntil > w.now || keeper.disk.memory.Epoch() < newest || len(p.acknowledged) > 0 {
		return
	}
	w.trace("%s: both agents and %s get old disks; %s remembers epoch %d", p.id, victim.ID, keeper.ID, newest)
	w.seen["amnesia"]++
	w.cut(p, 10*time.Second)
	p.join()
	p.sheltered = w.now + 10*time.Second
	victim.kill()
	victim.disk.rewind(w)
	victim.witness.holderAnswers = true
	victim.revive()
	for _, a := range p.agents {
		a.up = false
		a.disk.rewind(w)
		a.revive()
		a.after(8*time.Second, func() {
			if m := a.rules.Memory(); m.Epoch() < newest {
				w.fail("%s is still at epoch %d, though %s has %d", a.name, m.Epoch(), keeper.ID, newest)
			}
		})
	}
}

func (p *plant) newestEpoch() plan.Epoch {
	var newest plan.Epoch
	for _, n := range p.nodes {
		newest = max(newest, n.witness.stamped)
	}
	return newest
}

func (w *world) damage(n *node) {
	if keep := n.orders.Keep; n.up && len(keep) > 0 {
		w.trace("%s: a model on disk is damaged", n.ID)
		delete(n.disk.models, pick(w, keep).Digest)
		n.after(0, n.step)
	}
}

func (w *world) changeLeader() {
	w.trace("HQ loses its leader")
	w.hq.up = false
	w.after(w.outage(), func() {
		if !w.hq.up {
			w.hq.start()
		}
	})
}

// heal ends every fault.
func (w *world) heal() {
	w.trace("all faults end")
	w.stormy = false
	w.hq.pausedUntil = 0
	if !w.hq.up {
		w.hq.start()
	}
	for _, r := range w.replicas {
		r.apartUntil, r.aloneUntil = 0, 0
	}
	for _, p := range w.plants {
		p.cutUp, p.cutDown = false, false
		p.join()
		for _, process := range p.processes() {
			process.offUntil = 0
		}
		for _, a := range p.agents {
			a.revive()
		}
		for _, n := range p.nodes {
			n.revive()
		}
	}
	w.releaseDelayed()
}
