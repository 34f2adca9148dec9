package sim

import (
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/node/swap"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

// The promises of a cold start, restated.
const (
	// holderTime is the time after a boot within which an answer keeps a node on an old disk from going back.
	holderTime = 10 * time.Second
	// startTime is how soon after two machines are back each node among them must be ready to judge.
	startTime = 15 * time.Second
)

// booting is what the observer knows of a node's present boot.
type booting struct {
	bootedAt, readyAt time.Duration
	// holderAnswers is set before a boot if a fault has seen to it that the node may not go back, whatever its disk.
	holderAnswers bool
	protected     bool
	// hasHolders says that both an agent's and another node's disk have had the stamped epoch ever since the boot.
	hasHolders bool
	// highest is the highest epoch stamped in earlier boots, and first the first in this one.
	highest, first plan.Epoch
	// answers is what the other nodes said in the last boot that started, which the network may deliver again.
	answers []poll.PlantNode
	// permitted says that an operator has let this boot start, and so answers for it.
	permitted bool
	// slowDisk makes each write of this boot take two seconds.
	slowDisk bool
}

func (b *booting) begin(n *node) {
	*b = booting{bootedAt: n.w.now, protected: b.holderAnswers, hasHolders: true, highest: max(b.highest, n.witness.stamped), answers: b.answers}
}

// holders reports whether an agent's disk, and whether another node's, has the epoch.
func (n *node) holders(epoch plan.Epoch) (agents, nodes bool) {
	agents = slices.ContainsFunc(n.plant.agents, func(a *agent) bool { return a.disk.memory.Epoch() >= epoch })
	nodes = slices.ContainsFunc(n.plant.nodes, func(other *node) bool { return other != n && other.disk.memory.Epoch() >= epoch })
	return agents, nodes
}

func (n *node) ready() bool {
	cause := n.rules.Poll(n.clock(), 0).Poll.Report.Cause
	return n.up && cause != health.CatchingUp && cause != health.NoPlan
}

func (n *node) checkBoot() {
	o := &n.witness
	if o.readyAt != 0 {
		return
	}
	agents, nodes := n.holders(o.stamped)
	o.hasHolders = o.hasHolders && agents && nodes
	if n.ready() {
		o.readyAt = n.w.now
	}
}

// checkStamp checks the epoch that the node stamps.
func (n *node) checkStamp(d swap.Duty) {
	w, o := n.w, &n.witness
	stamped := w.hq.planAt(n.plant.id, d.Epoch)
	if !authorizes(stamped, n, d.Version) {
		w.fail("%s stamps %s with epoch %d, whose plan does not allow it", n.ID, d.Version, d.Epoch)
	}
	if d.Epoch < o.stamped {
		// Only an old disk lets a node go back, and only if no holder of its epoch answered in time.
		gaveUp := o.permitted || o.readyAt-o.bootedAt >= holderTime
		if o.first != 0 || n.disk.rewound < o.stampedAt || o.protected || o.hasHolders && !gaveUp {
			w.fail("%s stamps epoch %d after %d", n.ID, d.Epoch, o.stamped)
		}
		if o.hasHolders && !o.permitted && !d.Reinspect {
			w.fail("%s stamps epoch %d after %d, without reinspect", n.ID, d.Epoch, o.stamped)
		}
		w.seen["went back"]++
	}
	if d.Epoch != o.stamped {
		previous, running := o.stamped, o.first != 0
		o.stamped, o.stampedAt = d.Epoch, w.now
		if n.plant.stampFuse && running && authorizes(w.hq.planAt(n.plant.id, previous), n, d.Version) {
			n.plant.stampFuse = false
			w.after(0, func() { w.oldDisk(n) })
		}
	}
	if o.first == 0 {
		o.first, o.answers = d.Epoch, nil
		for _, other := range n.plant.nodes {
			if other != n && other.up {
				answer := other.rules.PlantNode()
				answer.Nonce = n.rules.PlantNode().Nonce
				o.answers = append(o.answers, answer)
			}
		}
	}
}

func authorizes(p *plan.Plan, n *node, v plan.Version) bool {
	line := trackOf(p, n.ID.Line(), v)
	if line == nil || slices.Contains(p.Withdrawn, v) {
		return false
	}
	return passed(line, v) || line.Candidate != nil && line.Candidate.Version == v && !line.Candidate.Shadow
}

// checkAlarm checks a node's claim to have gone back.
func (n *node) checkAlarm() {
	n.w.seen["alarm"]++
	if o := &n.witness; o.first >= o.highest {
		n.w.fail("%s says that it went back, and it began at epoch %d after %d", n.ID, o.first, o.highest)
	}
}

// blackout cuts a plant's link and power, and leaves its LAN in peace for as long as its machines stay off.
func (w *world) blackout(p *plant, d time.Duration) {
	p.join()
	p.sheltered, p.fuse, p.stampFuse = w.now+d, false, false
	for _, process := range p.processes() {
		process.offUntil = w.now + d
	}
	for _, a := range p.agents {
		a.up = false
		w.after(d, a.revive)
	}
	for _, n := range p.nodes {
		n.kill()
		w.after(d, n.revive)
	}
	p.cutUp, p.cutDown = true, true
	w.after(d, func() { p.cutUp, p.cutDown = false, false })
}

func (w *world) switchOn(p *process, after time.Duration, revive func()) {
	w.after(after, func() {
		p.offUntil = 0
		revive()
	})
}

// coldStart brings a node and some other machine back after a power cut, and each of the rest or not.
func (w *world) coldStart(p *plant) {
	const lastBack = 4 * time.Second
	if p.lostDisks() > 0 {
		return
	}
	w.trace("%s: cold start", p.id)
	w.seen["cold start"]++
	w.blackout(p, lastBack+startTime+time.Second)
	first := &pick(w, p.nodes).process
	second := pick(w, slices.DeleteFunc(p.processes(), func(other *process) bool { return other == first }))
	share := pick(w, []float64{0, 0.5, 0.9})
	returns := func(machine *process) bool { return machine == first || machine == second || w.chance(share) }
	for _, a := range p.agents {
		if returns(&a.process) {
			w.switchOn(&a.process, w.between(0, lastBack), a.revive)
		}
	}
	for _, n := range p.nodes {
		if !returns(&n.process) {
			continue
		}
		w.switchOn(&n.process, w.between(0, lastBack), n.revive)
		w.after(lastBack+startTime, func() {
			if !n.ready() {
				w.fail("%s is not ready %s after two machines of its plant came back", n.ID, startTime)
			}
		})
	}
}

// oldDisk cuts the power just as a node has stamped a new epoch. It comes back on an old disk. Some of the other machines
// stay off, and the rest come back late, but in time to answer it.
func (w *world) oldDisk(victim *node) {
	p := victim.plant
	committed := w.hq.committedAt(victim.witness.stamped)
	lostSince := slices.ContainsFunc(p.nodes, func(n *node) bool { return n.disk.rewound >= committed }) ||
		slices.ContainsFunc(p.agents, func(a *agent) bool { return a.disk.rewound >= committed })
	if !w.stormy || p.sheltered > w.now || len(p.nodes) == 1 || lostSince || !p.canLoseDisk() {
		return
	}
	w.trace("%s: power cut, and %s gets an old disk", p.id, victim.ID)
	w.blackout(p, 2*holderTime)
	victim.disk.rewind(w)
	agentsOff := pick(w, []float64{0, 0.5, 1})
	if len(victim.disk.memory.Addresses) < len(p.nodes)-1 {
		agentsOff = 0 // it can learn where the other nodes are only from an agent
	}
	lateNetwork := agentsOff == 1 && w.chance(0.5)
	if agentsHold, _ := victim.holders(victim.witness.stamped); agentsOff == 0 && agentsHold && len(p.acknowledged) == 0 && w.chance(0.5) {
		// Not even a second disk that is empty may talk it into starting before the agents have answered.
		if other := pick(w, p.nodes); other != victim {
			other.disk.empty(w)
		}
	}
	w.seen["old disk"]++
	victim.witness.holderAnswers = true
	w.switchOn(&victim.process, time.Second, victim.revive)
	replayed := victim.witness.answers
	w.after(2*time.Second, func() {
		for _, answer := range replayed {
			victim.rules.HailAnswered(victim.clock(), answer, w.hq.open(answer.Plan))
			victim.step()
		}
	})
	// Those that hold the epoch come last: within the ten seconds, or just after the others on a network that is late.
	early, late := time.Duration(0), 6*time.Second
	if lateNetwork {
		early, late = 12500*time.Millisecond, 13200*time.Millisecond
	}
	back := func(onDisk plan.Epoch) time.Duration {
		if onDisk >= victim.witness.stamped && w.chance(0.8) {
			return late + w.between(0, 300*time.Millisecond)
		}
		return early + w.between(0, 300*time.Millisecond)
	}
	for _, a := range p.agents {
		if !w.chance(agentsOff) {
			w.switchOn(&a.process, back(a.disk.memory.Epoch()), a.revive)
		}
	}
	for _, n := range p.nodes {
		if n != victim {
			w.switchOn(&n.process, back(n.disk.memory.Epoch()), n.revive)
		}
	}
}

// startNode restarts a node behind a cut link, and has the operator end its wait.
func (w *world) startNode(n *node, a *agent) {
	w.cut(n.plant, 5*time.Second)
	w.restartNode(n, 0)
	a.after(500*time.Millisecond, func() {
		said, _ := a.rules.Node(n.ID)
		if n.plant.sheltered > w.now || !n.up || n.ready() || said.Report.Boot != n.rules.PlantNode().Nonce || said.Awaits == 0 {
			return
		}
		w.trace("%s: lets %s start", a.name, n.ID)
		w.seen["start-node"]++
		n.witness.permitted = true
		a.rules.Decide(plan.Decision{Local: plan.Local{Kind: plan.StartNode, Line: n.ID.Line(), Boot: said.Report.Boot}, Permits: []uint64{said.Awaits}})
		a.update()
	})
}

// latePlantNode has a node start after its ten seconds, when the one other node that is back has only just answered.
// That node is behind, and slow to save. Its copy must be made all the same.
func (w *world) latePlantNode(p *plant) {
	first, second := pick(w, p.nodes), pick(w, p.nodes)
	if first == second || p.lostDisks() > 0 {
		return
	}
	second.kill()
	second.offUntil = w.now + 3*time.Second
	w.after(3*time.Second, second.revive)
	w.startRollout()
	w.after(2*time.Second, func() {
		epoch := first.disk.memory.Epoch()
		if !w.stormy || p.sheltered > w.now || p.lostDisks() > 0 || second.disk.memory.Epoch() >= epoch {
			return
		}
		w.trace("%s: cold start, with %s late", p.id, second.ID)
		w.blackout(p, 20*time.Second)
		w.switchOn(&first.process, 0, first.revive)
		w.switchOn(&p.agents[0].process, 0, p.agents[0].revive)
		w.switchOn(&second.process, 8500*time.Millisecond, func() {
			second.revive()
			second.witness.slowDisk = true
		})
		w.after(10300*time.Millisecond, func() {
			if _, copied := first.holders(epoch); first.ready() && !copied {
				w.fail("%s has started on epoch %d, which %s has yet to save", first.ID, epoch, second.ID)
			}
			second.witness.slowDisk = false
		})
	})
}

func (h *hq) planAt(plant fleet.PlantID, epoch plan.Epoch) *plan.Plan {
	return h.opened[h.signed[planKey{plant, epoch}]]
}

func (h *hq) committedAt(epoch plan.Epoch) time.Duration {
	return h.since[slices.IndexFunc(h.states, func(s *rollout.State) bool { return s.Epoch >= epoch })]
}

// lacksCopy reports whether the node has saved the epoch, and is the only one of several to have it in force.
func (n *node) lacksCopy(epoch plan.Epoch) bool {
	copied := slices.ContainsFunc(n.plant.nodes, func(other *node) bool { return other != n && other.rules.Plan().Epoch >= epoch })
	return n.disk.memory.Epoch() == epoch && len(n.plant.nodes) > 1 && !copied
}

func (n *node) syncTime() time.Duration {
	if n.witness.slowDisk {
		return 2 * time.Second
	}
	return n.w.syncTime()
}

// syncTime is long while a power cut waits for the next stamp, so that nodes save a plan before their agents do.
func (a *agent) syncTime() time.Duration {
	if a.plant.stampFuse {
		return 900 * time.Millisecond
	}
	return a.w.syncTime()
}
