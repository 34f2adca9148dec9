package swap

import (
	"cmp"
	"maps"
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

// planLag is how long polls wait after a suspension. Its plan comes a round trip of the link later, and until then the agents have
// better things to do than to read polls: they pass the order on to the other nodes.
const planLag = 40 * time.Millisecond

// Memory is what a node keeps on disk.
type Memory struct {
	fence.Memory
	// History is that of the default model name, where release 3 reads it.
	History
	// Tracks has the other names that are loaded, and Parked those that have been, the latest first.
	Tracks []NamedHistory `json:"tracks,omitempty"`
	Parked []NamedHistory `json:"parked,omitempty"`
	// InUse lists the names to load at a boot, on a line that has several.
	InUse []fleet.ModelName `json:"in_use,omitempty"`
	// Addresses has those of the plant's other nodes.
	Addresses map[fleet.NodeID]string `json:"addresses,omitempty"`
	// PerPart has what a part cost each version when it last left memory.
	PerPart map[plan.Version]time.Duration `json:"per_part,omitempty"`
	// Notes has the entries for the plant's audit that no agent has saved yet.
	Notes []plan.Decision `json:"notes,omitempty"`
}

// Node is the state of one node during one boot. What concerns one model name is in its Track.
type Node struct {
	id                fleet.NodeID
	boot              uint64
	booted, now, wake time.Duration

	// memory has the newest plan received, and lacks the histories of the tracks below.
	memory Memory
	// line is the roster as that plan has it, so that a line mate which was added to rescue the line counts.
	line fleet.Line
	// tracks has, by name, those that are not parked.
	tracks []*Track
	// parkedRests has when the versions of parked names failed. A short run would otherwise never outlast a rest.
	parkedRests map[fleet.ModelName]map[plan.Version]time.Duration
	// hasJudged says that the node has given a verdict in this boot.
	hasJudged bool
	// nameless has the parts since the last verdict that were for no name of a line with several.
	nameless parts
	usage    usage
	store    store
	disk     disk
	stamp    stamp
	start    start
	hails    hails
	// thawed is when the node was last found to have been frozen, until an agent answers.
	thawed time.Duration
	// rejoined is when stations will have returned to it after that.
	rejoined time.Duration

	agents    []agent
	lineMates map[fleet.NodeID]string
	// agentAdmits says that the agent which answered last admits lines to new versions.
	agentAdmits bool
	// lastSaid has what each line mate said last.
	lastSaid map[fleet.NodeID]lastSaid
	// ask is the round of asking them that is under way, and the last of so many rounds.
	ask      Ask
	rounds   uint64
	rollCall rollCall
	// quit is the wait of a node that has been told to stop, and retire that of one which the next plan no longer lists.
	quit, retire quit
	revoked      bool
	// keepLineMatesUntil is when a part that the node has left to a line mate will have been judged.
	keepLineMatesUntil time.Duration
	// loaderTaken says, within a Step, that a more urgent track loads or is about to.
	loaderTaken       bool
	loads, departures uint64
	fetch             health.Fetch
	feeders           map[plan.Version]treePlace

	statement poll.Statement
	// pollsFrom is planLag after the last suspension.
	pollsFrom time.Duration
}

// Orders is all that the node should be doing after a Step. It describes a state: what an earlier Step ordered and this
// one omits is to be stopped.
type Orders struct {
	// Duties has one for each model name that the node serves.
	Duties map[fleet.ModelName]Duty
	// Started says that the node has heard enough since its boot to give verdicts.
	Started bool
	// Thawing holds the duties back for a moment: the node has been frozen, and is asking its agents what it has missed.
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
	// Wake is when Step must run again. Duties are void from then on.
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
		id: id, boot: boot, booted: now, now: now, memory: memory, line: memory.Line(id.Line()).Roster(),
		disk: disk{saved: Save{Memory: memory}}, usage: recallUsage(memory.InUse), store: store{room: AnyRoom, setAside: map[plan.Version]time.Duration{}},
		agents: make([]agent, agents), lineMates: map[fleet.NodeID]string{}, lastSaid: map[fleet.NodeID]lastSaid{},
	}
	n.start = start{empty: memory.Plan == nil}
	n.hails = newHails()
	n.parkedRests = map[fleet.ModelName]map[plan.Version]time.Duration{}
	maps.Copy(n.lineMates, memory.Addresses)
	n.memory.Tracks, n.memory.Parked = nil, slices.Concat(memory.Tracks, memory.Parked)
	if !n.line.Parks() {
		n.unpark(n.line.Names()[0])
	}
	return n
}

// Step brings the node up to date with the events so far. held says whether a model is whole on disk.
func (n *Node) Step(now time.Duration, held func(plan.Digest) bool) Orders {
	n.now, n.wake = now, Never
	n.weighNextPlan()
	n.tryToStart()
	n.noteCaughtUp()
	n.hailPlantNodes()
	for _, t := range n.tracks {
		t.settle(held)
	}
	n.placeTracks(held)
	for _, t := range n.tracks {
		t.setGoal(held)
		t.noteOverdue()
		if t.keepFallback(t.aim, held) {
			return n.Step(now, held)
		}
	}
	byUrgency := slices.SortedStableFunc(slices.Values(n.tracks), moreUrgent)
	n.loaderTaken = false
	for _, t := range byUrgency {
		t.noteDeparture(t.aim)
		t.cause = t.pursue(t.aim, held)
	}
	n.askLineMates()
	orders := Orders{Duties: map[fleet.ModelName]Duty{}, Started: n.ready(), Thawing: n.thawing(), Ask: n.ask, Hail: n.hails.order}
	for _, t := range n.tracks {
		if t.serving != "" {
			orders.Duties[t.model] = t.duty()
		}
		orders.Loaded = append(orders.Loaded, t.loaded()...)
		orders.Load = cmp.Or(orders.Load, t.loadOrder())
	}
	orders.Fetch, orders.Keep = n.stock(byUrgency, held)
	orders.Quit = n.mayQuit()
	n.state(orders)
	if syncing := n.disk.lacksNews() && n.before(n.disk.took+syncPatience); !syncing && !n.before(n.pollsFrom) {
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

// Plan returns the plan that every track has put in force, or nil.
func (n *Node) Plan() *plan.Plan { return n.obeyedByAll().Plan }

// Model returns a version's bytes and name, as the newest plan has them.
func (n *Node) Model(v plan.Version) plan.Model { return n.memory.Plan.Models[v] }

// before reports whether the deadline is still ahead, and if so makes sure that a Step runs when it passes.
func (n *Node) before(deadline time.Duration) bool {
	if n.now >= deadline {
		return false
	}
	n.wake = min(n.wake, deadline)
	return true
}

// toSave returns the node's memory with its tracks' histories in it.
func (n *Node) toSave() Memory {
	m := n.memory
	for _, t := range n.tracks {
		if h := t.fullHistory(); t.model == "" {
			m.History = h.History
		} else {
			m.Tracks = append(m.Tracks, h)
		}
	}
	return m
}

// entry returns the node as the newest plan's roster has it.
func (n *Node) entry() (fleet.Node, bool) {
	if i := slices.IndexFunc(n.line.Nodes, func(listed fleet.Node) bool { return listed.ID == n.id }); i >= 0 {
		return n.line.Nodes[i], true
	}
	return fleet.Node{}, false
}

func (n *Node) listed() bool {
	_, listed := n.entry()
	return listed
}
