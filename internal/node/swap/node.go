// Package swap decides what a node serves, loads and downloads, and when it may leave its line to swap.
//
// It does no I/O and reads no clock. The caller reports each event to a Node, then calls Step and carries out the Orders.
// Times are durations on one machine's clock.
package swap

import (
	"reflect"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/plant/poll"
)

// Never is the Wake of a node that waits for nothing but events.
const Never = time.Duration(1<<63 - 1)

// syncPatience is how long polls wait for a new plan to reach the disk, which changes the statement again.
const syncPatience = 50 * time.Millisecond

// Memory is what a node keeps on disk.
type Memory struct {
	fence.Memory
	Served plan.Release `json:"served,omitzero"`
	// Replaced is the version that the node ran before it moved forward to Served, while the two are to be compared.
	Replaced plan.Version `json:"replaced,omitempty"`
	// Works lists the plan's versions that have loaded here, and not failed since.
	Works   []plan.Version `json:"works,omitempty"`
	Strikes []Strike       `json:"strikes,omitempty"`
}

// Node is the state of one node during one boot.
type Node struct {
	id                fleet.NodeID
	boot              uint64
	booted, now, wake time.Duration

	memory Memory
	// changes counts the changes to memory, and saved is the newest state known to be on disk.
	changes    uint64
	saved      Save
	diskFailed bool
	// took is when the newest plan came.
	took time.Duration

	agents []agent
	// caughtUp is the epoch at which the booted node learned that its disk hides no newer plan, or zero.
	caughtUp plan.Epoch
	notice   *notice
	confirm  confirmation
	mates    map[fleet.NodeID]string
	// lastWords has what each line mate said last.
	lastWords map[fleet.NodeID]poll.Mate
	turn      turn
	serving   plan.Version
	// switched is when the node took up its version, returned when it came into service, and rollbackBegan when it
	// heard that the version was rolled back.
	switched, returned, rollbackBegan time.Duration
	// inRollback says that it had heard so by the last Step.
	inRollback bool
	loadTimes  map[plan.Version]time.Duration
	slots      []plan.Item
	load       *attempt
	loads      uint64
	failedAt   map[plan.Version]time.Duration
	holds      []plan.Version
	fetch      health.Fetch
	feeders    map[plan.Version][]string

	statement poll.Statement
}

// Orders is all that the node should be doing after a Step. It describes a state: what an earlier Step ordered and this
// one omits is to be stopped.
type Orders struct {
	Duty Duty
	// Loaded lists the versions to keep in memory. Others must be gone before Load begins.
	Loaded []plan.Version
	Load   Load
	// Save is to be written if its Seq is newer than the last one written. Report the outcome to Saved.
	Save Save
	// Fetch is the download to run, and Keep the only models to leave on disk.
	Fetch plan.Item
	Keep  []plan.Model
	Ask   Ask
	// Seq is the statement's. When it changes, open polls are to be dropped and made anew. While it is zero, none is to be made.
	Seq uint64
	// Wake is when Step must run again. Duty is void from then on.
	Wake time.Duration
}

// Save is a numbered snapshot of the node's memory.
type Save struct {
	Seq    uint64
	Memory Memory
}

// New returns a node that has just booted. boot is random, and memory is what its disk held, which may be old or empty.
func New(now time.Duration, id fleet.NodeID, boot uint64, agents int, memory Memory) *Node {
	n := &Node{
		id: id, boot: boot, booted: now, now: now, memory: memory, saved: Save{Memory: memory}, switched: now,
		agents: make([]agent, agents), mates: map[fleet.NodeID]string{}, failedAt: map[plan.Version]time.Duration{},
		lastWords: map[fleet.NodeID]poll.Mate{}, loadTimes: map[plan.Version]time.Duration{},
	}
	n.recallStrikes()
	return n
}

// Step brings the node up to date with the events so far. held says whether a model is whole on disk.
func (n *Node) Step(now time.Duration, held func(plan.Digest) bool) Orders {
	n.now, n.wake = now, Never
	if n.notice != nil && !n.before(n.notice.heard+noticeLife) {
		n.notice = nil
	}
	// The agent judged the plan against the holdings in the last statement, so the switch must use those too.
	n.choose()
	n.takeStock(held)
	if !n.inRollback {
		n.rollbackBegan = now
	}
	n.inRollback = n.rolledBack()
	goal := n.goal(held)
	cause := n.pursue(goal, held)
	orders := Orders{Duty: n.duty(), Loaded: n.loaded(), Load: n.loadOrder(), Ask: n.turn.ask}
	orders.Fetch, orders.Keep = n.downloads(goal, held)
	n.state(goal, cause, orders)
	if n.synced() || !n.before(n.took+syncPatience) {
		orders.Seq = n.statement.Report.Seq
	}
	orders.Save, orders.Wake = Save{Seq: n.changes, Memory: n.memory}, n.wake
	return orders
}

// Saved reports the outcome of writing a snapshot.
func (n *Node) Saved(save Save, err error) {
	if n.diskFailed = err != nil; err == nil && save.Seq > n.saved.Seq {
		n.saved = save
	}
}

// Fetching reports the progress of the download.
func (n *Node) Fetching(progress health.Fetch) { n.fetch = progress }

// Plan returns the newest plan received, or nil.
func (n *Node) Plan() *plan.Plan { return n.memory.Plan }

// before reports whether the deadline is still ahead, and if so makes sure that a Step runs when it passes.
func (n *Node) before(deadline time.Duration) bool {
	if n.now >= deadline {
		return false
	}
	n.wake = min(n.wake, deadline)
	return true
}

func (n *Node) fence() fence.Fence { return n.memory.Line(n.id.Line()) }

// synced reports whether the newest plan is on disk, as it must be before the node moves forward under it.
func (n *Node) synced() bool { return n.saved.Memory.Epoch() == n.memory.Epoch() }

// epoch is the epoch that the node stamps and reports. It never falls, because it is on disk or was vouched for at boot.
func (n *Node) epoch() plan.Epoch { return max(n.saved.Memory.Epoch(), n.caughtUp) }

func (n *Node) item(v plan.Version) plan.Item {
	if v == "" {
		return plan.Item{}
	}
	return plan.Item{Version: v, Model: n.memory.Plan.Models[v]}
}

// state renews the statement, and raises its Seq if the agents need to hear it.
func (n *Node) state(g goal, cause health.Cause, orders Orders) {
	old := n.statement
	report := health.Node{
		ID: n.id, Boot: n.boot, Seq: old.Report.Seq, Epoch: n.epoch(),
		Serving: n.serving, Second: orders.Duty.Second, Holds: n.holds, LoadMillis: n.loadTimes[n.serving].Milliseconds(),
	}
	if n.fetch.Version == orders.Fetch.Version {
		report.Fetch = n.fetch
	}
	report.State, report.Cause, report.About = n.standing(g, cause, report.Fetch)
	n.statement = poll.Statement{
		Report: report, Epoch: n.memory.Epoch(), Served: n.memory.Served, Loaded: orders.Loaded,
		Works: n.memory.Works, Failed: n.failures(),
		Withdrawn: n.memory.Withdrawn, Locals: n.memory.Locals, SavedLocals: len(n.saved.Memory.Locals),
		Confirm: n.needsConfirmation(),
	}
	old.Report.Fetch.Have = report.Fetch.Have
	if !reflect.DeepEqual(old, n.statement) {
		n.statement.Report.Seq++
	}
}

// standing says how the node stands towards its plan, and why.
func (n *Node) standing(g goal, cause health.Cause, fetch health.Fetch) (health.State, health.Cause, plan.Version) {
	_, listed := n.fence().Node(n.id)
	declined := n.declined()
	switch {
	case n.memory.Plan == nil:
		return health.Pending, health.NoPlan, ""
	case !listed:
		return health.Pending, health.NotInRoster, ""
	case !n.ready():
		return health.Pending, health.CatchingUp, ""
	case g.why == stranded:
		return health.Refused, health.NoGoodVersion, n.serving
	case cause == health.LineMinimum || cause == health.FailedOnMate && g.why == forward:
		return health.Refused, cause, g.Version
	case cause == health.Downloading && fetch.Trouble == health.DiskFull && g.why == forward:
		return health.Refused, health.DiskFull, g.Version
	case n.diskFailed:
		return health.Pending, health.DiskFull, ""
	case g.why == idle && declined != "":
		return health.Refused, health.LineTooSmall, declined
	case g.why == idle || g.why == spare:
		return health.Current, "", ""
	case cause == health.Downloading && fetch.Trouble != "":
		return health.Pending, fetch.Trouble, g.Version
	case cause != "":
		return health.Pending, cause, g.Version
	case g.why == forward && g.shadow && n.confirmed():
		return health.Current, "", ""
	}
	return health.Pending, health.Unconfirmed, g.Version
}
