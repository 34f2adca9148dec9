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

// stamp is where a node stands with its plans, apart from the one in force.
type stamp struct {
	line fleet.LineID
	// waiting is the memory with a newer plan in it, while the node could not obey that and go on judging. It is what
	// the node saves.
	waiting fence.Memory
	// plan is the one whose epoch the verdicts carry, and is nil until the node has started.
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

// allows reports whether a verdict may name the version beside the stamped epoch.
func (s *stamp) allows(v plan.Version) bool { return s.allowsUnder(s.plan, v) }

func (s *stamp) allowsUnder(p *plan.Plan, v plan.Version) bool {
	return p != nil && !slices.Contains(p.Withdrawn, v) && (&fence.Memory{Plan: p}).Line(s.line).MayStamp(v)
}

// advance stamps a newer plan once it is on this disk and on another node's. It does not wait for the copy if the
// node has fallen back to a version that the stamped plan lacks, or one-slot nodes would wait for each other.
func (s *stamp) advance(p *plan.Plan, saved plan.Epoch, serving plan.Version) {
	if p == nil || p.Epoch <= s.epoch() || serving != "" && !s.allowsUnder(p, serving) {
		return
	}
	if copied := min(saved, s.copied) >= p.Epoch; copied || serving != "" && !s.allows(serving) {
		s.plan = p
	}
}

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
		n.voidInvitation(p)
		n.stamp.waiting = n.toSave().Memory
		if n.stamp.waiting.Plan != nil && !n.stamp.waiting.Plan.SameRoster(p) {
			// Feeders stand earlier in the roster. Those of two orders could wait for each other.
			n.feeders = nil
		}
		n.stamp.waiting.Take(p, signed)
	}
	newOrders := false
	for _, m := range n.memories() {
		newOrders = m.Obey(orders...) || newOrders
	}
	if newPlan {
		n.forgetOldStrikes()
	}
	fromPlant := func(o plan.Order) bool { return o.Kind != plan.Suspension }
	switch {
	case newPlan || newOrders && slices.ContainsFunc(orders, fromPlant):
		n.disk.tookNews(n.now)
	case newOrders:
		// The plan that settles a suspension is usually right behind it, and the agents have saved it.
		n.disk.changeMinor(n.now)
	}
	n.weighNextPlan()
}

// memories returns those that an order must enter: the one in force, and the one that waits, if any.
func (n *Node) memories() []*fence.Memory {
	if n.stamp.waiting.Plan == nil {
		return []*fence.Memory{&n.memory.Memory}
	}
	return []*fence.Memory{&n.memory.Memory, &n.stamp.waiting}
}

// weighNextPlan puts the next plan in force if it can, and otherwise gives the node a notice of it.
func (n *Node) weighNextPlan() {
	p := n.stamp.waiting.Plan
	if p == nil {
		return
	}
	after := *n
	after.memory.Memory = n.stamp.waiting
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
		n.memory, n.stamp.waiting = after.memory, fence.Memory{}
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
	m.Works, m.Strikes = n.versions.works, n.versions.strikes
	if n.stamp.waiting.Plan != nil {
		m.Memory = n.stamp.waiting
	}
	return m
}

// newestFence is that of the newest plan received.
func (n *Node) newestFence() fence.Fence {
	if n.stamp.waiting.Plan == nil {
		return n.fence()
	}
	return n.stamp.waiting.Line(n.id.Line())
}

// highest returns the epoch of the newest plan received.
func (n *Node) highest() plan.Epoch { return max(n.memory.Epoch(), n.stamp.waiting.Epoch()) }

// onDisk reports whether the plan in force, or a later one, is on disk.
func (n *Node) onDisk() bool { return n.disk.epoch() >= n.memory.Epoch() }

// diskHangs reports whether the newest plan or order has waited too long for the disk.
func (n *Node) diskHangs() bool { return n.disk.lacksNews() && !n.before(n.disk.took+diskPatience) }

// savedEpoch is the epoch that the node reports. Others count it as a copy of the plan, so a stamp does not raise it.
func (n *Node) savedEpoch() plan.Epoch { return min(n.disk.epoch(), n.memory.Epoch()) }

// synced reports whether the node stamps the plan in force, as it must before it moves forward under it.
func (n *Node) synced() bool { return n.stamp.plan == n.memory.Plan && n.onDisk() }

// canStamp reports whether a plan that the node may stamp allows the version, so that a verdict can name both.
func (n *Node) canStamp(v plan.Version) bool {
	if n.stamp.allows(v) {
		return true
	}
	p := n.stampable()
	return n.stamp.allowsUnder(p, v) && p.Epoch > n.stamp.epoch()
}

// stampable returns the newest plan that the node could stamp without a copy. A disk that takes no write must not keep
// a node on a withdrawn version, so it counts as an old disk.
func (n *Node) stampable() *plan.Plan {
	if n.onDisk() || n.disk.failed || !n.before(n.disk.took+diskPatience) {
		return n.memory.Plan
	}
	return n.disk.saved.Memory.Plan
}

func (n *Node) advanceStamp() {
	if n.ready() && n.stamp.plan != n.memory.Plan {
		n.stamp.advance(n.stampable(), n.disk.epoch(), n.serving)
	}
}
