package swap

import (
	"cmp"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

const (
	// spareDelay keeps the load of a spare fallback out of the way of the switch before it.
	spareDelay = 5 * time.Second
)

// goal is the version that the node needs in memory next.
type goal struct {
	plan.Item
	why    motive
	shadow bool
}

type motive int

const (
	idle     motive = iota // the node is where it should be
	backward               // it must fall back, and needs no permission
	stranded               // it must fall back, and has nowhere to go
	forward                // a newer version is due, which needs word from HQ
	spare                  // a slot is free for the version that a rollback would need
)

func (n *Node) goal(held func(plan.Digest) bool) goal {
	self, listed := n.fence().Node(n.id)
	next, shadow := n.next()
	switch {
	case !listed || n.retire.asked:
		return goal{}
	case n.notice != nil && n.notice.load.Version != "":
		return goal{Item: n.notice.load, why: backward}
	case n.notice != nil && n.serving != "":
		return goal{why: stranded}
	case !n.fit() && !n.leftFor(next.Version):
		return n.wayBack(held)
	case next.Version == "":
		return n.spareFor(self)
	}
	g := goal{Item: n.item(next.Version), why: forward, shadow: shadow}
	// The line may stay where it is for weeks, so its fallback gets the slot.
	if cause := n.stalled(g); cause == health.WorseOnReferences || cause != "" && !n.isLoaded(g.Version) {
		if fallback := n.spareFor(self); fallback.why == spare && !n.isLoaded(fallback.Version) {
			return fallback
		}
	}
	return g
}

// stalled returns what keeps the node from even loading a newer release whose rollout has passed, or "".
func (n *Node) stalled(g goal) health.Cause {
	c, _ := n.candidate()
	switch offered := c.Version == g.Version; {
	case g.why != forward || offered && !c.Late || g.shadow || n.needsNoWord(g.Version):
		return ""
	case n.fellShort(g.Version):
		return health.WorseOnReferences
	case !slices.Contains(n.word(), g.Version):
		return n.awaitedWord(g.Version)
	}
	return ""
}

// spareFor returns the goal of a node that has no newer version to load: a release that a hold keeps from it, for second
// opinions, or else its newest fallback that does not rest.
func (n *Node) spareFor(self fleet.Node) goal {
	c, served := n.lineage(), n.served()
	usable := func(r plan.Release) bool {
		return n.isLoaded(r.Version) || slices.Contains(n.holds, r.Version) && !n.deadly(r.Version)
	}
	r := first(append([]plan.Release{c.held(served)}, c.older(served)...), usable)
	if self.OneSlot || r.Version == "" || n.before(n.switched+spareDelay) {
		return goal{}
	}
	return goal{Item: n.item(r.Version), why: spare}
}

// wayBack returns the goal of a node that may not go on with its version, or has none.
func (n *Node) wayBack(held func(plan.Digest) bool) goal {
	fallback, served := n.item(n.lastKnownGood().Version), n.memory.Served.Version
	switch {
	case fallback.Version == "":
		return goal{why: stranded}
	case !held(fallback.Model.Digest) && n.lineage().sound(n.served()) && held(n.item(served).Model.Digest):
		// Its version has crashed. Loading it again is better than waiting for a download that may never come.
		return goal{Item: n.item(served), why: backward}
	}
	return goal{Item: fallback, why: backward}
}

// startPatience is how long a one-slot node stays out of service for a newer version that it may not start,
// or cannot begin to load because its disk does not take the strike.
func (n *Node) startPatience() time.Duration { return 2 * n.confirm.life() }

// leftFor reports whether this one-slot node has left service for the newer version, and should still wait for it.
func (n *Node) leftFor(v plan.Version) bool {
	if v == "" || n.turn.leftFor != v {
		return false
	}
	if (n.confirmed() || n.needsNoWord(v)) && !n.resting(v) && (n.loadOrder().Version == v || n.before(n.turn.since+n.startPatience())) {
		return true
	}
	n.turn.leftFor = ""
	return false
}

// pursue takes the next step towards the goal, and returns what keeps it from being loaded.
func (n *Node) pursue(g goal, held func(plan.Digest) bool) health.Cause {
	if g.why == stranded && n.mayStop() {
		n.serving = ""
	}
	n.unloadUseless(g)
	if n.quit.granted || n.quit.asked && n.serving == "" {
		n.cancelLoad()
		return health.WaitingForTurn
	}
	obstacle := n.obstacle(g, held)
	due := g.Version != "" && obstacle == "" && !n.isLoaded(g.Version)
	stuck := g.why == backward && n.stuck(g, held)
	if stuck {
		// A node that cannot get back into service must not hold up its line's other swaps.
		n.turn.out = false
	}
	r := n.request(g, due, stuck)
	// A node that waits for its turn to stop or step aside goes on trying to load beside its version.
	beside := r.forGood() || r.reason == toStepAside
	// It will be off its version once the load has ended, whatever the line says.
	needsNoTurn := g.why == backward && (r.reason == toStepAside || r.reason == noReason)
	// Only the first load of a fallback comes before the turn to stop, which may never come.
	if n.ending().asked && n.serving != "" && (g.why != backward || r.leaves() || r.reason == noReason) {
		due = due && g.why == backward && (beside || !r.leaves())
		r, beside = request{reason: toQuit}, true
	}
	waiting := n.takeTurn(g, r)
	if needsNoTurn {
		waiting = ""
	}
	if due && r.reason != toRisk && n.wouldRiskLine(g) {
		due, obstacle = false, health.LoadFailed
	}
	if !due || waiting != "" && !beside {
		n.cancelLoad()
		return cmp.Or(waiting, obstacle)
	}
	n.startLoad(g)
	return cmp.Or(waiting, health.Loading)
}

// wouldRiskLine reports whether the serving node is about to load a fallback that is known to kill nodes. It stops first.
// Where that is not allowed, it needs a mate that stays on a good version.
func (n *Node) wouldRiskLine(g goal) bool {
	return g.why == backward && n.serving != "" && !n.isLoading(g.Version) && n.deadly(g.Version)
}

// cannotStop reports whether the line has too few nodes ever to spare this one.
func (n *Node) cannotStop() bool {
	s := n.situation(goal{})
	return s.mates < s.terms(request{reason: toSwap}).need
}

// stuck reports whether the node cannot expect to load the goal beside its version.
func (n *Node) stuck(g goal, held func(plan.Digest) bool) bool {
	// A download to a disk that hangs reports no trouble.
	hung := !held(g.Model.Digest) && n.diskHangs()
	return hung || n.trouble(g, held) != "" || !n.oneSlot() && (n.versions.failed(g.Version) || n.deadly(g.Version))
}

// request returns what the node must ask its line for. due says that nothing else keeps the goal from being loaded.
func (n *Node) request(g goal, due, stuck bool) request {
	withdrawn := g.why == backward && n.onWithdrawn() && !n.isLoaded(g.Version)
	// A one-slot node that falls back needs a mate that stays in any case.
	first := !n.isLoading(g.Version) && !n.proven(g.Version) && (g.why != backward || !n.oneSlot())
	first = first || !n.isLoading(g.Version) && n.firstBeside(g)
	switch {
	case n.serving == "":
		return request{}
	case due && !n.oneSlot() && n.wouldRiskLine(g) && (!withdrawn || n.cannotStop()):
		return request{reason: toRisk}
	case withdrawn && stuck:
		return request{reason: toStop}
	case due && first && n.oneSlot():
		return request{reason: toSwap, first: g.Version}
	case due && first:
		return request{reason: toTry, first: g.Version}
	case due && n.oneSlot():
		return request{reason: toSwap}
	case withdrawn:
		return request{reason: toStepAside}
	}
	return request{}
}

// obstacle returns what keeps the goal's load from starting or going on.
func (n *Node) obstacle(g goal, held func(plan.Digest) bool) health.Cause {
	switch stalled := n.stalled(g); {
	case stalled == health.WorseOnReferences:
		return stalled
	case g.why == forward && !g.shadow && n.isLoaded(g.Version) && n.heldByReferences(g.Version):
		return health.ScoringReferences
	case g.Version == "" || n.isLoaded(g.Version):
		return ""
	case !held(g.Model.Digest):
		return health.Downloading
	case n.isLoading(g.Version) && g.why != forward:
		return ""
	case g.why == backward && n.justFailed(g.Version):
		return health.LoadFailed
	case g.why == backward:
		return ""
	case n.resting(g.Version) && n.versions.count(g.Version) < failure:
		return health.Loading
	case n.resting(g.Version):
		return health.LoadFailed
	case stalled != "":
		return stalled
	case g.why == forward && !n.needsNoWord(g.Version) && (!n.confirmed() || !n.synced() && !n.isLoading(g.Version)):
		return health.Unconfirmed
	}
	return ""
}
