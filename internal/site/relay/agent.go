// Package relay decides what a site agent tells its nodes, the other agent and HQ, and where it gets models.
//
// It does no I/O and reads no clock. The caller reports each event to an Agent, and asks it what to say.
// Times are durations on one machine's clock. Nothing here assumes that the other agent is alive, or dead.
package relay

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

const (
	// settleTime is how long a booted agent waits to be shown a newer plan before it vouches for its own.
	settleTime = 3 * time.Second
	// syncPatience is how long nodes wait for a plan to reach the agent's disk before they stamp it, in case that has failed.
	syncPatience = 2 * time.Second
	// knownVersions is how many versions' names an agent remembers besides its plan's.
	knownVersions = 64
)

// Memory is what an agent keeps on disk.
type Memory struct {
	fence.Memory
	// Known lists the versions that recent plans have named. No other name may leave the plant.
	Known []plan.Version `json:"known,omitempty"`
	// Dropped has the files of those that the plan in force no longer lists. A node that cannot swap may still serve one.
	Dropped map[plan.Version]plan.Files `json:"dropped,omitempty"`
	// Audit has the plant's latest decisions, settled or not, oldest first.
	Audit    []plan.Decision `json:"audit,omitempty"`
	auditSum uint64
	// Unrecorded has the plant's holds until HQ says that it has them. A plan that no longer offers the version settles
	// their orders, and only HQ can then keep them for the next that does.
	Unrecorded plan.Locals `json:"unrecorded,omitempty"`
	// Stamps says what each node has stamped, so that one on an old disk can learn that it has gone back.
	Stamps map[fleet.NodeID]Stamps `json:"stamps,omitempty"`
	// Left has the nodes that have confirmed each of the plant's own rollbacks, of which HQ keeps no record.
	Left map[plan.Version][]fleet.NodeID `json:"left,omitempty"`
	// RevokedTokens has those that HQ ended while it gave the plant no plan. An agent that goes back to release 4 looks only here.
	RevokedTokens []plan.Digest `json:"revoked_tokens,omitempty"`
}

// clone returns a copy with its own Stamps and Left, which are all that an agent changes in place.
func (m Memory) clone() Memory {
	stamps, left := make(map[fleet.NodeID]Stamps, len(m.Stamps)), map[plan.Version][]fleet.NodeID{}
	maps.Copy(stamps, m.Stamps)
	for v, nodes := range m.Left {
		left[v] = slices.Clip(nodes)
	}
	m.Stamps, m.Left = stamps, left
	return m
}

// Save is a numbered snapshot of the agent's memory.
type Save struct {
	Seq    uint64
	Memory Memory
}

// Agent is the state of one site agent during one boot.
type Agent struct {
	number int
	boot   uint64
	booted time.Duration

	memory Memory
	// changes counts the changes to memory that bear on the whole plant, and stampChanges those to Stamps or Left.
	changes, stampChanges uint64
	saved                 Save
	// taken is when the newest plan arrived, and unsavedSince since when a plan has waited with none reaching the disk.
	taken, unsavedSince time.Duration

	nodes       map[fleet.NodeID]*node
	otherAgents map[int]*otherAgent
	// unsigned has the decisions that wait for Sign, and settled the orders that the agent has lately dropped.
	unsigned []plan.Decision
	settled  []plan.OrderID
	// refused has the places of plans with a higher epoch that did not cover the agent's, and forStrays the orders that only
	// the nodes with such plans need.
	refused   map[plan.Point]bool
	forStrays plan.Orders
	// strayPlans has the plans that those nodes have shown as proof, by the place of their own.
	strayPlans map[plan.Point]*plan.Signed
	// recent has the last few plans in sections, oldest first.
	recent []recentPlan
	// orderChanges counts the changes to the orders.
	orderChanges uint64
	addresses    addressBook
	copies       copies
	link         link
	offer        offer
	stock        stock
	caps         caps
	admissions   admissions
	// news counts the events that may make a held poll due, and urgent those that HQ should hear of at once.
	news, urgent uint64
	// told is the last thing said to the other agent.
	told poll.OtherAgent
}

// New returns an agent that has just booted. number is its own, counting from 1, out of agents. boot is random and not
// zero, and memory is what its disk held, which may be old or empty.
func New(now time.Duration, number, agents int, boot uint64, memory Memory) *Agent {
	memory.auditSum = sumOf(memory.Audit)
	a := &Agent{
		number: number, boot: boot, booted: now, memory: memory.clone(), saved: Save{Memory: memory}, admissions: newAdmissions(),
		nodes: map[fleet.NodeID]*node{}, otherAgents: map[int]*otherAgent{}, refused: map[plan.Point]bool{}, strayPlans: map[plan.Point]*plan.Signed{},
	}
	for other := 1; other <= agents; other++ {
		if other != number {
			a.otherAgents[other] = &otherAgent{heard: now}
		}
	}
	a.countCopies()
	a.noteSections()
	a.signEarlierDecisions()
	return a
}

// Take accepts a verified plan that is in force elsewhere in the plant, if it follows the agent's.
func (a *Agent) Take(now time.Duration, p *plan.Plan, signed *plan.Signed) {
	if a.saved.Memory.Epoch() == a.memory.Epoch() {
		a.unsavedSince = now
	}
	standing, last := a.memory.Orders, a.memory.Plan
	if !a.memory.Take(p, signed) {
		if p.Epoch > a.memory.Epoch() {
			a.refused[p.Point()] = true
			a.Withdraw(p.Withdrawn, p.Withdrawals...)
		}
		return
	}
	a.noteSettled(standing.Without(a.memory.Orders.IDs()))
	a.noteCancelled(last, p)
	a.countCopies()
	a.noteSections()
	a.taken = now
	known := slices.DeleteFunc(slices.Clone(a.memory.Known), func(v plan.Version) bool { _, again := p.Models[v]; return again })
	known = append(known, sortedKeys(p.Models)...)
	a.memory.Known = known[max(0, len(known)-len(p.Models)-knownVersions):]
	for _, l := range a.memory.Unrecorded {
		if slices.Contains(known, l.Version) && !slices.Contains(a.memory.Known, l.Version) {
			a.memory.Known = append([]plan.Version{l.Version}, a.memory.Known...)
		}
	}
	a.keepDropped(last)
	a.recallWithdrawals()
	a.nameTwins()
	a.reviveRollbacks()
	a.changed()
}

// keepDropped renews Dropped after the plan that was in force last, which may be nil.
func (a *Agent) keepDropped(last *plan.Plan) {
	if last == nil {
		return
	}
	dropped := map[plan.Version]plan.Files{}
	for _, v := range a.memory.Known {
		if files := cmp.Or(last.Files(v), a.memory.Dropped[v]); !a.lists(v) && files != (plan.Files{}) && !slices.Contains(a.memory.Withdrawn, v) {
			dropped[v] = files
		}
	}
	a.memory.Dropped = dropped
}

// Files returns those of a version that the plan lists, or that a recent one did and HQ has not withdrawn.
func (a *Agent) Files(v plan.Version) (_ plan.Files, known bool) {
	if a.lists(v) {
		return a.memory.Plan.Files(v), true
	}
	files, known := a.memory.Dropped[v]
	return files, known
}

func (a *Agent) changed() {
	a.changes++
	a.news++
	a.urgent++
}

// Unsaved returns the snapshot to write, unless its Seq has been written already.
func (a *Agent) Unsaved() Save { return Save{Seq: a.Changes(), Memory: a.memory.clone()} }

// Changes returns the Seq that a snapshot would have.
func (a *Agent) Changes() uint64 { return a.changes + a.stampChanges }

// Saved reports that a snapshot is on disk.
func (a *Agent) Saved(save Save) {
	if save.Seq > a.saved.Seq {
		if save.Memory.Epoch() > a.saved.Memory.Epoch() {
			a.unsavedSince = a.taken
		}
		was, is := a.saved.Memory, save.Memory
		if was.Epoch() != is.Epoch() || was.auditSum != is.auditSum || !slices.Equal(was.Orders.IDs(), is.Orders.IDs()) {
			a.news++
		}
		if !sameTrust(was.Plan, is.Plan) {
			a.urgent++
		}
		a.saved = save
	}
}

// savedEpoch returns the epoch that counts as being on the agent's disk. wake is when that changes without any event, or zero.
func (a *Agent) savedEpoch(now time.Duration) (epoch plan.Epoch, wake time.Duration) {
	if giveUp := a.unsavedSince + syncPatience; a.saved.Memory.Epoch() < a.memory.Epoch() && now < giveUp {
		return a.saved.Memory.Epoch(), giveUp
	}
	return a.memory.Epoch(), 0
}

// Settles returns when the plant has had its time to show the agent a newer plan than the one on its disk.
func (a *Agent) Settles() time.Duration { return a.booted + settleTime }

// Memory returns all that the agent knows, saved or not.
func (a *Agent) Memory() fence.Memory { return a.memory.Memory }

// News returns two counters. When the first changes, held polls may have become due. When the second does, HQ should
// hear at once.
func (a *Agent) News() (held, urgent uint64) { return a.news, a.urgent }

func (a *Agent) settings() fleet.Settings {
	if a.memory.Plan == nil {
		return fleet.DefaultSettings()
	}
	return a.memory.Plan.Settings
}

// Heard is a node's newest report.
type Heard struct {
	Report health.Node
	// Awaits is what a permission for the node must name, and Departs the model name that it would let stop.
	Awaits  uint64
	Departs fleet.ModelName
	At      time.Duration
}

// Node returns what a node has said last, and false if it has not been heard since the agent booted.
func (a *Agent) Node(id fleet.NodeID) (Heard, bool) {
	n := a.nodes[id]
	if n == nil {
		return Heard{}, false
	}
	return Heard{Report: n.said.Report, Awaits: n.said.Awaits, Departs: n.said.Departs, At: n.heard}, true
}

// Addresses returns that of each node that has been heard. The map is never changed, and callers share it.
func (a *Agent) Addresses() map[fleet.NodeID]string {
	if a.addresses.all == nil {
		a.addresses.all = make(map[fleet.NodeID]string, len(a.nodes))
		for id, n := range a.nodes {
			a.addresses.all[id] = n.addr
		}
	}
	return a.addresses.all
}
