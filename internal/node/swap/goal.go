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
	// preloadDelay keeps the load of a spare fallback out of the way of the switch before it.
	preloadDelay = 5 * time.Second
	// powerCuts is how many unfinished loads in a row are put down to the power, if the version has served here.
	powerCuts = 4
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
	forward                // a newer version is due, which needs a lease from HQ
	preload                // a slot is free for the version that a rollback would need
)

func (t *Track) setGoal(held func(plan.Digest) bool) {
	if !t.inRollback {
		t.rollbackBegan = t.now
	}
	t.aim = t.goal(held)
	t.inRollback = t.rolledBack() && t.aim.why != stranded
}

func (t *Track) goal(held func(plan.Digest) bool) goal {
	self, listed := t.fence().Node(t.id)
	next, shadow := t.next()
	switch {
	case !listed || t.retire.asked || t.room == 0 && t.lastKnownGood().Version != "":
		return goal{}
	case t.notice != nil && t.notice.load.Version != "":
		return goal{Item: atHand(t.obeyed.Plan, t.notice.load, held), why: backward}
	case t.notice != nil && t.serving != "":
		return goal{why: stranded}
	case !t.fit() && !t.leftFor(next.Version):
		return t.wayBack(held)
	case next.Version == "" && t.refitting(t.serving):
		return goal{Item: t.item(t.serving), why: preload}
	case next.Version == "":
		return t.preloadFor(self)
	}
	g := goal{Item: t.item(next.Version), why: forward, shadow: shadow}
	// The line may stay where it is for weeks, so its fallback gets the slot.
	if cause := t.stalled(g); cause == health.WorseOnReferences || cause != "" && !t.isLoaded(g.Version) {
		if fallback := t.preloadFor(self); fallback.why == preload && !t.isLoaded(fallback.Version) {
			return fallback
		}
	}
	return g
}

// stalled returns what keeps the node from even loading a newer release whose rollout has passed, or "".
func (t *Track) stalled(g goal) health.Cause {
	c, _ := t.candidate()
	switch offered := c.Version == g.Version; {
	case g.why != forward || offered && !c.Late || g.shadow || t.needsNoLease(g.Version):
		return ""
	case t.fellShort(g.Version):
		return health.WorseOnReferences
	case !slices.Contains(t.lease(), g.Version):
		return t.awaitedLease(g.Version)
	}
	return ""
}

// preloadFor returns the goal of a node that has no newer version to load: a release that a hold keeps from it, for second
// opinions, or else its newest fallback that does not rest. That comes first while the serving version is too slow.
func (t *Track) preloadFor(self fleet.Node) goal {
	c, served := t.lineage(), t.served()
	usable := func(r plan.Release) bool {
		return t.isLoaded(r.Version) || slices.Contains(t.stocked, r.Version) && !t.deadly(r.Version)
	}
	r := first(append([]plan.Release{c.held(served)}, c.older(served)...), usable)
	if t.before(t.parts.slowUntil) {
		r = cmp.Or(first(c.older(served), usable), r)
	}
	if self.OneSlot || t.cramped || r.Version == "" || t.before(t.switched+preloadDelay) {
		return goal{}
	}
	return goal{Item: t.item(r.Version), why: preload}
}

// wayBack returns the goal of a node that may not go on with its version, or has none.
func (t *Track) wayBack(held func(plan.Digest) bool) goal {
	fallback, served := atHand(t.obeyed.Plan, t.item(t.lastKnownGood().Version), held), t.history.Served.Version
	switch {
	case fallback.Version == "":
		return goal{why: stranded}
	case !held(fallback.Model.Digest) && t.lineage().sound(t.served()) && held(t.item(served).Model.Digest):
		// Its version has crashed. Loading it again is better than waiting for a download that may never come.
		return goal{Item: t.item(served), why: backward}
	}
	return goal{Item: fallback, why: backward}
}

// startPatience is how long a one-slot node stays out of service for a newer version that it may not start,
// or cannot begin to load because its disk does not take the strike.
func (t *Track) startPatience() time.Duration { return 2 * t.confirm.life() }

// leftFor reports whether this one-slot node has left service for the newer version, and should still wait for it.
func (t *Track) leftFor(v plan.Version) bool {
	if v == "" || t.turn.leftFor != v {
		return false
	}
	if (t.confirmed() || t.needsNoLease(v)) && !t.resting(v) && (t.loadOrder().Version == v || t.before(t.turn.since+t.startPatience())) {
		return true
	}
	t.turn.leftFor = ""
	return false
}

// pursue takes the next step towards the goal, and returns what keeps it from being loaded.
func (t *Track) pursue(g goal, held func(plan.Digest) bool) health.Cause {
	if g.why == stranded && t.mayStop() {
		t.serving = ""
	}
	t.unloadUseless(g)
	if t.quit.granted || t.quit.asked && !t.anyTrack((*Track).keepsNode) {
		t.cancelLoad()
		return health.WaitingForTurn
	}
	obstacle := t.obstacle(g, held)
	due := g.Version != "" && obstacle == "" && (!t.isLoaded(g.Version) || t.refitting(g.Version))
	if due && t.loaderTaken {
		due, obstacle = false, health.Loading
	}
	stuck := g.why == backward && t.stuck(g, held)
	if stuck {
		// A node that cannot get back into service must not hold up its line's other swaps.
		t.turn.out = false
	}
	r := t.request(g, due, stuck)
	// A node that waits for its turn to stop or step aside goes on trying to load beside its version.
	beside := r.forGood() || r.reason == toStepAside
	// It will be off its version once the load has ended, whatever the line says.
	needsNoTurn := g.why == backward && (r.reason == toStepAside || r.reason == noReason)
	// A node that only loads stays in case it is its line's last, so it asks whether it is.
	holdsOn := t.serves() || t.quit.asked && t.keepsNode() && !t.anyTrack((*Track).serves)
	// Only the first load of a fallback comes before the turn to stop, which may never come.
	if t.ending().asked && holdsOn && (g.why != backward || r.leaves() || r.reason == noReason) {
		due = due && g.why == backward && (beside || !r.leaves())
		r, beside = request{reason: toQuit}, true
	}
	waiting := t.takeTurn(g, r)
	if needsNoTurn {
		waiting = ""
	}
	if due && r.reason != toRisk && t.wouldRiskLine(g) {
		due, obstacle = false, health.LoadFailed
	}
	if !due || waiting != "" && !beside {
		t.cancelLoad()
		// A rollback whose turn is coming keeps the loader, since a first load under another name would put its line mates' turns off.
		t.loaderTaken = t.loaderTaken || due && t.awaitsTurnBack(waiting)
		return cmp.Or(waiting, obstacle)
	}
	t.startLoad(g)
	t.loaderTaken = true
	return cmp.Or(waiting, health.Loading)
}

func (t *Track) awaitsTurnBack(waiting health.Cause) bool {
	return t.mustLeave() && waiting != health.LineMinimum && !t.turn.thin
}

// others returns the node's other tracks on which the line relies. They go down with a load that kills the node.
func (t *Track) others() []*Track {
	return slices.DeleteFunc(slices.Clone(t.tracks), func(other *Track) bool { return other == t || !other.serves() || !t.needed(other.model) })
}

// hasServiceToLose reports whether a first load should wait for the node's turn.
func (t *Track) hasServiceToLose() bool {
	return t.serving != "" || len(t.others()) > 0
}

// wouldRiskLine reports whether the serving node is about to load a fallback that is known to kill nodes. It stops first.
// Where that is not allowed, it needs a line mate that stays on a good version.
func (t *Track) wouldRiskLine(g goal) bool {
	return g.why == backward && !t.isLoading(g.Version) && (t.serving != "" && t.deadly(g.Version) || t.endangersOthers(g.Version))
}

// endangersOthers reports whether a load of the version is likely to kill a node that serves other names.
func (t *Track) endangersOthers(v plan.Version) bool {
	excused := v == t.history.Served.Version && t.versions.count(v) <= powerCuts
	return t.deadly(v) && !excused && len(t.others()) > 0
}

// cannotStop reports whether the line has too few nodes ever to spare this one.
func (t *Track) cannotStop() bool {
	s := t.situation(goal{})
	return s.lineMates < s.terms(request{reason: toSwap}).need
}

// stuck reports whether the node cannot expect to load the goal beside its version.
func (t *Track) stuck(g goal, held func(plan.Digest) bool) bool {
	// A download to a disk that hangs reports no trouble.
	hung := !held(g.Model.Digest) && t.diskHangs()
	return hung || t.trouble(g, held) != "" || !t.oneSlot() && (t.versions.failed(g.Version) || t.deadly(g.Version))
}

// request returns what the node must ask its line for. due says that nothing else keeps the goal from being loaded.
func (t *Track) request(g goal, due, stuck bool) request {
	withdrawn := g.why == backward && t.onWithdrawn() && !t.isLoaded(g.Version)
	// A one-slot node that falls back needs a line mate that stays in any case.
	first := !t.isLoading(g.Version) && !t.proven(g.Version) && (g.why != backward || !t.oneSlot())
	first = first || !t.isLoading(g.Version) && t.firstBeside(g)
	switch {
	case t.serving == "":
		return t.requestBesideOthers(g, due)
	case due && !t.oneSlot() && t.wouldRiskLine(g) && (!withdrawn || t.cannotStop()):
		return request{reason: toRisk}
	case withdrawn && stuck:
		return request{reason: toStop}
	case due && first && t.oneSlot():
		return request{reason: toSwap, first: g.Version}
	case due && first:
		return request{reason: toTry, first: g.Version}
	case due && t.oneSlot():
		return request{reason: toSwap}
	case withdrawn:
		return request{reason: toStepAside}
	}
	return request{}
}

// requestBesideOthers is request for a track that is out of service, and so can only put the node's others at risk.
func (t *Track) requestBesideOthers(g goal, due bool) request {
	switch {
	case !due || g.why != backward || t.isLoading(g.Version):
	case t.wouldRiskLine(g):
		return request{reason: toRisk}
	case t.hasServiceToLose() && !t.proven(g.Version):
		return request{reason: toTry, first: g.Version}
	}
	return request{}
}

// obstacle returns what keeps the goal's load from starting or going on.
func (t *Track) obstacle(g goal, held func(plan.Digest) bool) health.Cause {
	switch stalled := t.stalled(g); {
	case stalled == health.WorseOnReferences:
		return stalled
	case g.why == forward && !g.shadow && t.isLoaded(g.Version) && t.blockedByReferences(g.Version):
		return health.ScoringReferences
	case g.Version == "" || t.isLoaded(g.Version) && !t.refitting(g.Version):
		return ""
	case t.unfit(g.Version):
		return health.NoVariant
	case t.refitting(g.Version) && t.before(t.refitFrom):
		return health.LoadFailed
	case !held(g.Model.Digest):
		return health.Downloading
	case t.isLoading(g.Version) && g.why != forward:
		return ""
	case g.why == backward && (t.justFailed(g.Version) || t.endangersOthers(g.Version) && t.resting(g.Version)):
		return health.LoadFailed
	case g.why == backward:
		return ""
	case t.resting(g.Version) && t.versions.count(g.Version) < failure:
		return health.Loading
	case t.resting(g.Version):
		return health.LoadFailed
	case stalled != "":
		return stalled
	case g.why == forward && !t.needsNoLease(g.Version) && (!t.confirmed() || !t.synced() && !t.isLoading(g.Version)):
		return health.Unconfirmed
	}
	return ""
}
