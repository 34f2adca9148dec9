package swap

import (
	"slices"

	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/plant/poll"
)

// A plan passes three stages on a node. Once it is in force, the node obeys what it forbids. Once it is on this disk and
// on another node's, the node stamps its epoch and moves forward under it. Before either, it may wait as the next plan.
// Each track passes them by itself, so one that cannot leave its version holds up no other's rollback.

// diskPatience is how long a rollback waits for a disk that hangs.
const diskPatience = poll.Window

// stamp is where a node stands with its plans, over all of its tracks.
type stamp struct {
	// plan is the newest whose epoch a track has stamped, and is nil until the node has started.
	plan *plan.Plan
	// copied is the highest epoch that other disks are known to have.
	copied plan.Epoch
}

// epoch is the epoch that the node stamps, or zero until it has started.
func (s *stamp) epoch() plan.Epoch {
	if s.plan == nil {
		return 0
	}
	return s.plan.Epoch
}

func (s *stamp) heardOfCopy(e plan.Epoch) { s.copied = max(s.copied, e) }

// allows reports whether a verdict may name the version beside the plan's epoch.
func (t *Track) allows(p *plan.Plan, v plan.Version) bool {
	return p != nil && !slices.Contains(p.Withdrawn, v) && (&fence.Memory{Plan: p}).Track(t.trackID()).MayStamp(v)
}

// notice stands in for a plan that would put the node out of service, since it has no version loaded that the plan allows.
// It only ever loads, and the plan makes the switch.
type notice struct {
	// load is zero if the line has no release left.
	load plan.Item
	// suspect says that the serving version is withdrawn.
	suspect bool
}

// receive takes verified orders, and a verified plan or nil.
func (n *Node) receive(p *plan.Plan, signed *plan.Signed, orders plan.Orders) {
	newPlan := p != nil && p.Follows(n.memory.Plan.Point())
	if newPlan {
		for _, t := range n.tracks {
			t.voidInvitation(p)
		}
		if n.memory.Plan != nil && !n.memory.Plan.SameRoster(p) {
			// Feeders stand earlier in the roster. Those of two orders could wait for each other.
			n.feeders = nil
		}
		n.memory.Take(p, signed)
		n.line = n.memory.Line(n.id.Line()).Roster()
		n.noteAgentsStock()
	}
	newOrders := n.memory.Obey(orders...)
	for _, t := range n.tracks {
		newOrders = t.obeyed.Obey(orders...) || newOrders
		if newPlan {
			t.forgetOldStrikes()
		}
	}
	if newOrders {
		n.store.outdate()
	}
	fromPlant := func(o plan.Order) bool { return o.Kind != plan.Suspension }
	switch {
	case newPlan || newOrders && slices.ContainsFunc(orders, fromPlant):
		n.disk.tookNews(n.now)
	case newOrders:
		// The plan that settles a suspension is usually right behind it, and the agents have saved it.
		n.disk.changeMinor(n.now)
		n.pollsFrom = n.now + planLag
	}
	n.weighNextPlan()
}

func (n *Node) weighNextPlan() {
	for _, t := range n.tracks {
		t.obeyIfAble()
	}
	if n.listed() || !n.anyTrack(func(t *Track) bool { return t.notice != nil }) {
		n.retire = quit{}
	}
}

// obeyIfAble puts the node's newest plan in force if it can, and otherwise gives the track a notice of it.
func (t *Track) obeyIfAble() {
	if t.obeyed.Plan == t.memory.Plan {
		return
	}
	after := *t
	after.obeyed = t.memory.Memory
	f, fallback := after.fence(), after.lastKnownGood().Version
	// An offer that has ended may be an older taken version too.
	ended := after.served().Since < t.history.Served.Since
	mayStay := f.MayStamp(t.serving) && !ended
	canObey := !t.isLoaded(t.serving) || t.listed() && (mayStay || t.isLoaded(fallback) && after.canStamp(fallback))
	if canObey || !t.listed() && t.mayRetire() {
		t.obeyed, t.notice = after.obeyed, nil
		return
	}
	t.notice = &notice{load: after.item(fallback), suspect: f.Banned(t.serving)}
}

// obeyedByAll returns the memory with the oldest plan that some track has in force.
func (n *Node) obeyedByAll() *fence.Memory {
	oldest := &n.memory.Memory
	for _, t := range n.tracks {
		if t.obeyed.Epoch() < oldest.Epoch() {
			oldest = &t.obeyed
		}
	}
	return oldest
}

// retires reports whether the plan would take this node out of service by no longer listing it, or a name that it runs.
func (n *Node) retires(p *plan.Plan) bool {
	f := (&fence.Memory{Plan: p}).Line(n.id.Line())
	_, listed := f.Node(n.id)
	return p != nil && n.anyTrack(func(t *Track) bool {
		return t.serves() && (!listed || !f.Roster().Lists(t.model) && t.running(t.model))
	})
}

// newestFence is that of the newest plan received.
func (t *Track) newestFence() fence.Fence {
	if t.obeyed.Plan == t.memory.Plan {
		return t.fence()
	}
	return t.memory.Track(t.trackID())
}

// highest returns the epoch of the newest plan received.
func (n *Node) highest() plan.Epoch { return n.memory.Epoch() }

// onDisk reports whether the plan in force, or a later one, is on disk.
func (t *Track) onDisk() bool { return t.disk.epoch() >= t.obeyed.Epoch() }

// diskHangs reports whether the newest plan or order has waited too long for the disk.
func (n *Node) diskHangs() bool { return n.disk.lacksNews() && !n.before(n.disk.took+diskPatience) }

// savedEpoch is the epoch that the node reports. Others count it as a copy of the plan, so a stamp does not raise it.
func (t *Track) savedEpoch() plan.Epoch { return min(t.disk.epoch(), t.obeyed.Epoch()) }

// synced reports whether the node stamps the plan in force, as it must before it moves forward under it.
func (t *Track) synced() bool { return t.stamped == t.obeyed.Plan && t.onDisk() }

// canStamp reports whether a plan that the node may stamp allows the version, so that a verdict can name both.
func (t *Track) canStamp(v plan.Version) bool {
	if t.allows(t.stamped, v) {
		return true
	}
	p := t.stampable()
	return t.allows(p, v) && p.Epoch > t.stamped.Point().Epoch
}

// stampable returns the newest plan that the node could stamp without a copy. A disk that takes no write must not keep
// a node on a withdrawn version, so it counts as an old disk.
func (t *Track) stampable() *plan.Plan {
	if t.onDisk() || t.disk.failed || !t.before(t.disk.took+diskPatience) {
		return t.obeyed.Plan
	}
	return t.disk.saved.Memory.Plan
}

// advanceStamp stamps a newer plan once it is on this disk and on another node's. It does not wait for the copy if the
// node has fallen back to a version that the stamped plan lacks, or one-slot nodes would wait for each other.
func (t *Track) advanceStamp() {
	if !t.ready() || t.stamped == t.obeyed.Plan {
		return
	}
	p := t.stampable()
	if p == nil || p.Epoch <= t.stamped.Epoch || t.serving != "" && !t.allows(p, t.serving) {
		return
	}
	if copied := min(t.disk.epoch(), t.stamp.copied) >= p.Epoch; copied || t.serving != "" && !t.allows(t.stamped, t.serving) {
		t.stamped = p
	}
	if t.stamped.Epoch > t.stamp.epoch() {
		t.stamp.plan = t.stamped
	}
}

// stampFor reports whether the node stamps the epoch that gave its line the release, so that no verdict names the target of
// a rollback beside an epoch from before that. A node that may stay where it is waits a moment for the plan's copies.
func (t *Track) stampFor(r plan.Release) bool {
	if t.stamped.Epoch >= r.Since || !t.fit() {
		return true
	}
	if t.before(t.disk.took + diskPatience) {
		return false
	}
	t.stamped = t.stampable()
	if t.stamped.Epoch > t.stamp.epoch() {
		t.stamp.plan = t.stamped
	}
	return true
}
