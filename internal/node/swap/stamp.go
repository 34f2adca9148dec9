package swap

import (
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/plant/poll"
)

// A plan passes three stages on a node. Once it is in force, the node obeys what it forbids. Once it is on this disk and
// on another node's, the node stamps its epoch and moves forward under it. Before either, it may wait as the next plan.

// diskPatience is how long a rollback waits for a disk that hangs.
const diskPatience = poll.Window

// notice stands in for a plan that would put the node out of service, since it has no version loaded that the plan allows.
// It only ever loads, and the plan makes the switch.
type notice struct {
	// load is zero if the line has no release left.
	load plan.Item
	// suspect says that the serving version is withdrawn.
	suspect bool
	// line and settings are the new plan's, so that a mate added to rescue the line counts for the node's turn.
	line     fleet.Line
	settings fleet.Settings
}

// receive takes verified orders, and a verified plan or nil.
func (n *Node) receive(p *plan.Plan, signed *plan.Signed, orders plan.Orders) {
	newPlan := p != nil && p.Follows(n.toSave().Plan.Point())
	if newPlan {
		n.waiting = n.toSave().Memory
		if n.waiting.Plan != nil && !n.waiting.Plan.SameRoster(p) {
			// Feeders stand earlier in the roster. Those of two orders could wait for each other.
			n.feeders = nil
		}
		n.waiting.Take(p, signed)
	}
	newOrders := false
	for _, m := range n.memories() {
		newOrders = m.Obey(orders...) || newOrders
	}
	fromPlant := func(o plan.Order) bool { return o.Kind != plan.Suspension }
	switch {
	case newPlan || newOrders && slices.ContainsFunc(orders, fromPlant):
		n.tookNews()
	case newOrders:
		// The plan that settles a suspension is usually right behind it, and the agents have saved it.
		n.changeMinor(n.now)
	}
	n.weighNextPlan()
}

// memories returns those that an order must enter: the one in force, and the one that waits, if any.
func (n *Node) memories() []*fence.Memory {
	if n.waiting.Plan == nil {
		return []*fence.Memory{&n.memory.Memory}
	}
	return []*fence.Memory{&n.memory.Memory, &n.waiting}
}

// tookNews notes a change that must reach the disk at once.
func (n *Node) tookNews() {
	n.changes++
	n.took, n.tookSeq = n.now, n.changes
}

// weighNextPlan puts the next plan in force if it can, and otherwise gives the node a notice of it.
func (n *Node) weighNextPlan() {
	p := n.waiting.Plan
	if p == nil {
		return
	}
	after := *n
	after.memory = n.toSave()
	f, fallback := after.fence(), after.lastKnownGood().Version
	_, listed := f.Node(n.id)
	// An offer that has ended may be an older taken version too.
	ended := after.served().Since < n.memory.Served.Since
	mayStay := f.MayStamp(n.serving) && !ended
	canObey := !n.isLoaded(n.serving) || listed && (mayStay || n.isLoaded(fallback) && after.canStamp(fallback))
	n.wake = after.wake
	canObey = canObey || !listed && n.mayRetire(f.Roster())
	if canObey || listed {
		n.retire = quit{}
	}
	if canObey {
		n.memory, n.waiting = after.memory, fence.Memory{}
		n.forgetOldStrikes()
		n.notice = nil
		return
	}
	n.notice = &notice{load: after.item(fallback), suspect: f.Banned(n.serving), line: f.Roster(), settings: p.Settings}
}

// retires reports whether the plan would take this node out of service by no longer listing it.
func (n *Node) retires(p *plan.Plan) bool {
	if p == nil || n.serving == "" {
		return false
	}
	_, listed := (&fence.Memory{Plan: p}).Line(n.id.Line()).Node(n.id)
	return !listed
}

// toSave returns the node's memory with the next plan in it.
func (n *Node) toSave() Memory {
	m := n.memory
	if n.waiting.Plan != nil {
		m.Memory = n.waiting
	}
	return m
}

// highest returns the epoch of the newest plan received.
func (n *Node) highest() plan.Epoch { return max(n.memory.Epoch(), n.waiting.Epoch()) }

// onDisk reports whether the plan in force, or a later one, is on disk.
func (n *Node) onDisk() bool { return n.saved.Memory.Epoch() >= n.memory.Epoch() }

// diskHangs reports whether the newest plan or order has waited too long for the disk.
func (n *Node) diskHangs() bool { return n.saved.Seq < n.tookSeq && !n.before(n.took+diskPatience) }

// savedEpoch is the epoch that the node reports. Others count it as a copy of the plan, so a stamp does not raise it.
func (n *Node) savedEpoch() plan.Epoch { return min(n.saved.Memory.Epoch(), n.memory.Epoch()) }

// epoch is the epoch that the node stamps, or zero until it has started.
func (n *Node) epoch() plan.Epoch {
	if n.stamped == nil {
		return 0
	}
	return n.stamped.Epoch
}

// synced reports whether the node stamps the plan in force, as it must before it moves forward under it.
func (n *Node) synced() bool { return n.stamped == n.memory.Plan && n.onDisk() }

// canStamp reports whether a plan that the node may stamp allows the version, so that a verdict can name both.
func (n *Node) canStamp(v plan.Version) bool {
	if n.allows(n.stamped, v) {
		return true
	}
	p := n.stampable()
	return n.allows(p, v) && p.Epoch > n.epoch()
}

// stampable returns the newest plan that the node could stamp without a copy. A disk that takes no write must not keep
// a node on a withdrawn version, so it counts as an old disk.
func (n *Node) stampable() *plan.Plan {
	if n.onDisk() || n.diskFailed || !n.before(n.took+diskPatience) {
		return n.memory.Plan
	}
	return n.saved.Memory.Plan
}

func (n *Node) allows(p *plan.Plan, v plan.Version) bool {
	return p != nil && !slices.Contains(p.Withdrawn, v) && (&fence.Memory{Plan: p}).Line(n.id.Line()).MayStamp(v)
}

// advanceStamp stamps a newer plan once it is on this disk and on another node's. It does not wait for the copy if the
// node has fallen back to a version that the stamped plan lacks, or one-slot nodes would wait for each other.
func (n *Node) advanceStamp() {
	if n.stamped == nil || n.stamped == n.memory.Plan {
		return
	}
	p := n.stampable()
	if p == nil || p.Epoch <= n.epoch() || n.serving != "" && !n.allows(p, n.serving) {
		return
	}
	copied := n.saved.Memory.Epoch() >= p.Epoch && n.copied >= p.Epoch
	if copied || n.serving != "" && !n.allows(n.stamped, n.serving) {
		n.stamped = p
	}
}
