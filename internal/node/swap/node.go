// Package swap decides what a node serves, loads and downloads, and when it may leave its line to swap.
//
// It does no I/O and reads no clock. The caller reports each event to a Node, then calls Step and carries out the Orders.
// Times are durations on one machine's clock.
package swap

import (
	"cmp"
	"maps"
	"reflect"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/plant/poll"
)

// Never is the Wake of a node that waits for nothing but events.
const Never = time.Duration(1<<63 - 1)

// syncPatience is how long polls wait for a new plan or order to reach the disk, which changes the statement again.
const syncPatience = 50 * time.Millisecond

// Memory is what a node keeps on disk.
type Memory struct {
	fence.Memory
	// Served is the release that the node served last, and Invited its Since if HQ's word named it.
	Served  plan.Release `json:"served,omitzero"`
	Invited plan.Epoch   `json:"invited,omitempty"`
	// Own is the Since of the newest taken release that it has served. To return to that needs nobody's word.
	Own plan.Epoch `json:"own,omitempty"`
	// Lost is what release 3 stored instead of Own, while the node stood in with an older version.
	Lost plan.Release `json:"lost,omitzero"`
	// Judge is the last version that gave a verdict while it served.
	Judge plan.Version `json:"judge,omitempty"`
	// Works lists the plan's versions that have loaded here, and not failed since.
	Works   []plan.Version `json:"works,omitempty"`
	Strikes []Strike       `json:"strikes,omitempty"`
	// Addresses has those of the plant's other nodes.
	Addresses map[fleet.NodeID]string `json:"addresses,omitempty"`
	// Notes has the entries for the plant's audit that no agent has saved yet.
	Notes []plan.Decision `json:"notes,omitempty"`
}

// Node is the state of one node during one boot.
type Node struct {
	id                fleet.NodeID
	boot              uint64
	booted, now, wake time.Duration

	// memory lacks Works and Strikes, which versions keeps.
	memory    Memory
	recent    recent
	disk      disk
	stamp     stamp
	versions  versions
	start     start
	hails     hails
	departure departure
	// thawed is when the node was last found to have been frozen, until an agent answers.
	thawed time.Duration

	agents  []agent
	notice  *notice
	confirm confirmation
	mates   map[fleet.NodeID]string
	// lastWords has what each line mate said last.
	lastWords map[fleet.NodeID]lastWord
	turn      turn
	// quit is the wait of a node that has been told to stop, and retire that of one which the next plan no longer lists.
	quit, retire quit
	revoked      bool
	serving      plan.Version
	// switched is when the node took up its version, returned when it came into service, and rollbackBegan when it
	// heard that the version was rolled back.
	switched, returned, rollbackBegan time.Duration
	// keepMatesUntil is when a part that the node has left to a mate will have been judged.
	keepMatesUntil time.Duration
	// inRollback says that it had heard so by the last Step, and had a version to go to.
	inRollback bool
	slots      []plan.Item
	load       *attempt
	loads      uint64
	holds      []plan.Version
	fetch      health.Fetch
	feeders    map[plan.Version][]string

	parts     parts
	statement poll.Statement
}

// Orders is all that the node should be doing after a Step. It describes a state: what an earlier Step ordered and this
// one omits is to be stopped.
type Orders struct {
	Duty Duty
	// Thawing holds the duty back for a moment: the node has been frozen, and is asking its agents what it has missed.
	Thawing bool
	// Quit says that a node which was told to stop may do so now.
	Quit bool
	// Loaded lists the versions to keep in memory. Others must be gone before Load begins.
	Loaded []plan.Version
	Load   Load
	// Save is to be written if its Seq is newer than the last one written. Report the outcome to Saved.
	Save Save
	// Fetch is the download to run, and Keep the only models to leave on disk.
	Fetch plan.Item
	Keep  []plan.Model
	Ask   Ask
	Hail  Hail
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
		id: id, boot: boot, booted: now, now: now, memory: memory, switched: now,
		disk: disk{saved: Save{Memory: memory}}, stamp: stamp{line: id.Line()},
		agents: make([]agent, agents), mates: map[fleet.NodeID]string{}, lastWords: map[fleet.NodeID]lastWord{},
	}
	n.start = start{empty: memory.Plan == nil}
	n.hails = newHails()
	n.memory.Own, n.memory.Lost = cmp.Or(memory.Own, memory.Lost.Since, memory.Served.Since), plan.Release{}
	maps.Copy(n.mates, memory.Addresses)
	n.versions = recall(now, memory, n.disk.change)
	n.memory.Works, n.memory.Strikes = nil, nil
	return n
}

// Step brings the node up to date with the events so far. held says whether a model is whole on disk.
func (n *Node) Step(now time.Duration, held func(plan.Digest) bool) Orders {
	n.now, n.wake = now, Never
	n.weighNextPlan()
	n.noteRecent()
	n.tryToStart()
	n.hailFellows()
	n.advanceStamp()
	// The plan was weighed against the holdings of the last Step, so the switch must use those too.
	n.choose()
	// It counts as no change: until the next switch saves it, it follows from what is on disk.
	n.memory.Own = n.lineage().own
	n.advanceStamp()
	if n.start.first == 0 && n.serving != "" {
		n.start.first = n.stamp.epoch()
	}
	n.takeStock(held)
	n.noteRecent()
	if !n.inRollback {
		n.rollbackBegan = now
	}
	goal := n.goal(held)
	n.inRollback = n.rolledBack() && goal.why != stranded
	if n.keepFallback(goal, held) {
		return n.Step(now, held)
	}
	n.noteDeparture(goal)
	cause := n.pursue(goal, held)
	orders := Orders{Duty: n.duty(), Thawing: n.thawing(), Loaded: n.loaded(), Load: n.loadOrder(), Ask: n.turn.ask, Hail: n.hails.order}
	orders.Fetch, orders.Keep = n.downloads(goal, held)
	orders.Quit = n.mayQuit()
	n.state(goal, cause, orders)
	if !n.disk.lacksNews() || !n.before(n.disk.took+syncPatience) {
		orders.Seq = n.statement.Report.Seq
	}
	orders.Save = Save{Seq: n.saveSeq(), Memory: n.toSave()}
	orders.Wake = n.wake
	return orders
}

// Saved reports the outcome of writing a snapshot.
func (n *Node) Saved(save Save, err error) { n.disk.wrote(save, err) }

// Fetching reports the progress of the download.
func (n *Node) Fetching(progress health.Fetch) { n.fetch = progress }

// Plan returns the plan in force, or nil.
func (n *Node) Plan() *plan.Plan { return n.memory.Plan }

// before reports whether the deadline is still ahead, and if so makes sure that a Step runs when it passes.
func (n *Node) before(deadline time.Duration) bool {
	if n.now >= deadline {
		return false
	}
	n.wake = min(n.wake, deadline)
	return true
}

func (n *Node) fence() fence.Fence {
	f := n.memory.Line(n.id.Line())
	if n.recent.plan == n.memory.Plan {
		return f.Of(n.recent.track)
	}
	return f
}

// recent is the node's track under one plan, without the releases of long ago. The rules go through it many times a Step.
type recent struct {
	plan  *plan.Plan
	track plan.Track
}

func (n *Node) noteRecent() {
	atHand := slices.Concat(n.holds, n.loaded(), n.versions.failures(), []plan.Version{n.memory.Served.Version})
	f := n.memory.Line(n.id.Line())
	atHand = append(atHand, first(f.Releases(), func(r plan.Release) bool { return r.Since == n.memory.Own }).Version)
	for _, a := range n.agents {
		atHand = append(append(atHand, a.holds...), a.line.Loaded...)
	}
	n.recent = recent{n.memory.Plan, f.Recent(atHand)}
}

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
		ID: n.id, Boot: n.boot, Seq: old.Report.Seq, Epoch: n.savedEpoch(),
		Serving: n.serving, Second: orders.Duty.Second, Holds: n.holds, LoadMillis: n.versions.loadTimes[n.serving].Milliseconds(),
		Parts: n.partsReport(), Failing: n.failing(),
	}
	if n.serving != "" {
		report.Since, report.Invited = n.served().Since, n.invited()
	}
	if n.versions.failed(g.Version) {
		report.FailedOn = g.Version
	}
	if n.disk.failed && !n.onDisk() {
		report.Unsaved = n.memory.Epoch()
	} else if n.stamp.epoch() > report.Epoch {
		report.Unsaved = n.stamp.epoch() // its disk hangs
	}
	report.Withdrawn = n.renounced(report.Unsaved != 0)
	if n.fetch.Version == orders.Fetch.Version {
		report.Fetch = n.fetch
	}
	report.State, report.Cause, report.About = n.standing(g, cause, report.Fetch)
	n.statement = poll.Statement{
		Format: poll.Format, Report: report, Epoch: n.highest(), Place: n.toSave().Plan.Point(), Stamped: n.stamp.epoch(), Uncopied: n.stamp.copied < report.Epoch,
		Loaded: orders.Loaded, Works: n.versions.works,
		Withdrawn: n.memory.Withdrawn, Orders: n.memory.Orders.IDs(), SavedOrders: n.disk.saved.Memory.Orders.IDs(),
		Awaits: n.awaits(), Notes: n.memory.Notes,
		Confirm: n.needsConfirmation(),
	}
	old.Report.Fetch.Have = report.Fetch.Have
	if old.Report.Parts != health.PartsUnjudged && report.Parts != health.PartsUnjudged {
		old.Report.Parts = report.Parts // the next poll will do
	}
	if !reflect.DeepEqual(old, n.statement) {
		n.statement.Report.Seq++
	}
}

// standing says how the node stands towards its plan, and why.
func (n *Node) standing(g goal, cause health.Cause, fetch health.Fetch) (health.State, health.Cause, plan.Version) {
	_, listed := n.fence().Node(n.id)
	declined := n.declined()
	if next, shadow := n.next(); g.why == spare && next.Version != "" {
		g = goal{Item: n.item(next.Version), why: forward, shadow: shadow}
		cause = n.stalled(g)
	}
	switch {
	case n.memory.Plan == nil:
		return health.Pending, health.NoPlan, ""
	case !listed:
		return health.Pending, health.NotInRoster, ""
	case !n.ready():
		return health.Pending, health.CatchingUp, ""
	case g.why == stranded:
		return health.Refused, health.NoGoodVersion, n.serving
	case n.retire.asked:
		return health.Pending, health.WaitingForTurn, ""
	case cause == health.LineMinimum && g.why != spare || cause == health.WorseOnReferences || cause == health.FailedOnMate && g.why == forward:
		return health.Refused, cause, g.Version
	case cause == health.Downloading && fetch.Trouble == health.DiskFull && g.why == forward:
		return health.Refused, health.DiskFull, g.Version
	case n.disk.failed || n.diskHangs():
		return health.Pending, health.DiskFull, ""
	case !n.synced() && n.onDisk() && g.why != backward:
		return health.Pending, health.NoCopy, ""
	case (g.why == idle || g.why == spare) && n.onLastResort() && n.served().Taken():
		return health.Refused, health.Held, n.serving
	case (g.why == idle || g.why == spare) && n.onLastResort():
		return health.Refused, health.NoTakenVersion, n.serving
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
	return health.Pending, n.awaitedWord(g.Version), g.Version
}
