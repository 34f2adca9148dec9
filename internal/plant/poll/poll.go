// Package poll holds what nodes and site agents say to each other within a plant.
//
// A node keeps one poll open on each agent. The poll states all that the agent needs to know, and the agent holds it
// until it has news or a report is due. Both sides send state and never commands, so any message may be lost or repeated.
package poll

import (
	"maps"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/timing"
)

// Window is how long after asking an answer still says something about the present.
const Window = timing.LANWindow

// MaxPollWait is the longest that an agent holds a node's poll, and so the pace of reports at rest.
const MaxPollWait = 10 * time.Second

// PrepareWait is the longest that a node holds an agent's call to prepare a changeover. It outlasts the claim that the last
// product's last part has on its slot.
const PrepareWait = 5 * time.Second

// Format is the version of these messages. Agents of release 4 give holds only to nodes that state it.
const Format = 3

// Statement is what a node says of itself. Report.Seq rises whenever anything in it changes but the beacon and a
// download's progress, and the node then drops its open polls unread, because their answers rest on the old statement.
type Statement struct {
	Format int `json:"format,omitempty"`
	// Report.Epoch is that of the plan on the node's disk.
	Report health.Node `json:"report"`
	// Epoch is that of the newest plan received, which may not be on disk yet. Stamped is the one on the node's verdicts.
	Epoch   plan.Epoch `json:"epoch"`
	Stamped plan.Epoch `json:"stamped,omitempty"`
	// Place is that of the newest plan received.
	Place plan.Point `json:"place,omitzero"`
	// Uncopied says that the node waits to hear that its saved plan is on other disks too.
	Uncopied bool           `json:"uncopied,omitempty"`
	Loaded   []plan.Version `json:"loaded,omitempty"`
	// Works lists the versions that have loaded on the node.
	Works []plan.Version `json:"works,omitempty"`
	// Wants lists the versions of parked names that the node would fetch, if it knew of an agent that has them.
	Wants []plan.Version `json:"wants,omitempty"`
	// Queued lists the versions that it fetches once an agent has admitted its line to them.
	Queued []plan.Version `json:"queued,omitempty"`
	// Withdrawn lists the versions withdrawn by any plan that the node has received.
	Withdrawn []plan.Version `json:"withdrawn,omitempty"`
	// Orders names the stop orders that the node holds, and SavedOrders those on its disk.
	Orders      []plan.OrderID `json:"orders,omitempty"`
	SavedOrders []plan.OrderID `json:"saved_orders,omitempty"`
	// Awaits is what an operator's permission would have to name: the node's boot until it has started, and afterwards a
	// number for each time that it has to leave its version.
	Awaits uint64 `json:"awaits,omitempty"`
	// Departs is the model name whose version that is.
	Departs fleet.ModelName `json:"departs,omitempty"`
	// Notes are events on this node that belong in the plant's audit, until an agent has saved them.
	Notes []plan.Decision `json:"notes,omitempty"`
	// Confirm asks for a confirmation.
	Confirm bool `json:"confirm,omitempty"`
}

// Saved returns the newest epoch that the node has both on disk and in force under some name.
func (s Statement) Saved() plan.Epoch {
	saved := s.Report.Epoch
	for _, t := range s.Report.Tracks {
		saved = max(saved, t.Epoch)
	}
	return saved
}

// Poll is a node's open question to one agent.
type Poll struct {
	// Key is the caller's. The agent takes it from the connection.
	Key plan.KeyID `json:"-"`
	Statement
	// Addr is where the node's neighbours reach it.
	Addr string `json:"addr"`
	// Seen repeats the View of this agent's last answer, so that the agent answers at once when it has changed.
	Seen View `json:"seen,omitzero"`
	// Base names a plan in sections that the node has. The answer's plan may lack the sections of that one.
	Base plan.ListID `json:"base,omitempty"`
	// Plan is the node's own plan, shown to an agent that is behind.
	Plan *plan.Signed `json:"plan,omitempty"`
	// Proof is shown to an agent that has asked for it.
	Proof       *Proof       `json:"proof,omitempty"`
	Revocations *Revocations `json:"revocations,omitempty"`
	// OtherAgent is what the plant's other agent has last said of its download. It is no part of the statement.
	OtherAgent *AgentDownload `json:"other_agent,omitempty"`
	// MayCap repeats that of this agent's last answer, so that the agent answers at once when it takes one back.
	MayCap []Comparison `json:"may_cap,omitempty"`
	// Vitals is no part of the statement, since a change in it can wait for the next poll.
	Vitals health.Vitals `json:"vitals,omitzero"`
}

// AgentDownload is what nodes pass on between two agents that do not hear each other, so that only one uses the link.
type AgentDownload struct {
	// Pulling is what the agent gets from HQ, and Holds what it has.
	Pulling health.Fetch   `json:"pulling,omitzero"`
	OnDisk  []plan.Version `json:"holds,omitempty"`
	// Idle says that it reaches HQ, and pulls nothing.
	Idle bool `json:"idle,omitempty"`
	// Age is how long ago the node heard that.
	Age time.Duration `json:"age,omitempty"`
}

// Proof backs what a statement claims, since an agent takes no node's word that a version is stopped.
type Proof struct {
	Orders plan.Orders `json:"orders,omitempty"`
	// Plan withdraws the versions that the node remembers as withdrawn.
	Plan *plan.Signed `json:"plan,omitempty"`
}

// View is the part of an answer whose change is news in itself.
type View struct {
	// Boot is random for each start of the agent.
	Boot  uint64     `json:"boot"`
	Epoch plan.Epoch `json:"epoch"`
	// Settled is false while an agent that has just started waits to be shown a newer plan than the one on its disk.
	Settled bool `json:"settled,omitempty"`
	// Rival is when the agent first heard the latest of several boots under the node's name, on its own clock.
	Rival time.Duration `json:"rival,omitempty"`
	// Tenure changes with HQ's leader, who then needs a new report.
	Tenure uint64 `json:"tenure,omitempty"`
	// Orders changes with the agent's stop orders, and Addresses with the addresses that it knows.
	Orders    uint64 `json:"orders,omitempty"`
	Addresses uint64 `json:"addresses,omitempty"`
}

// Answer is an agent's answer to a Poll.
type Answer struct {
	// Sender is the agent's name. The node takes it from the connection.
	Sender      string        `json:"-"`
	View        View          `json:"view"`
	Plan        *plan.Signed  `json:"plan,omitempty"`
	Beacon      health.Beacon `json:"beacon,omitempty"`
	Revocations *Revocations  `json:"revocations,omitempty"`
	// Orders has the stop orders that the node lacks.
	Orders plan.Orders `json:"orders,omitempty"`
	// WantProof says that the statement names an order or a withdrawal that the agent does not know.
	WantProof bool `json:"want_proof,omitempty"`
	// Permit repeats the statement's Awaits if the plant's operator has given that permission.
	Permit uint64 `json:"permit,omitempty"`
	// Noted says that the statement's Notes are on the agent's disk.
	Noted bool `json:"noted,omitempty"`
	// Copied is the highest epoch that is on the agent's disk and, if the node needs that, on another node's.
	Copied plan.Epoch `json:"copied,omitempty"`
	// StampedBefore is the highest epoch that the agent has heard the node stamp in an earlier boot.
	StampedBefore plan.Epoch `json:"stamped_before,omitempty"`
	// Addresses has those of the plant's nodes that have changed since the poll's Seen.
	Addresses map[fleet.NodeID]string `json:"addresses,omitempty"`
	// Confirmed is an epoch that was current at HQ after the poll arrived, and Starts the versions that HQ let the line start then.
	Confirmed plan.Epoch     `json:"confirmed,omitempty"`
	Starts    []plan.Version `json:"starts,omitempty"`
	// Withheld says why HQ let others not start.
	Withheld map[plan.Version]health.Cause `json:"withheld,omitempty"`
	// RoundTrip is the usual one of the plant's link. It says how old a confirmation may be.
	RoundTrip time.Duration `json:"round_trip,omitempty"`
	// OnDisk lists the versions on the agent's disk.
	OnDisk []plan.Version `json:"holds,omitempty"`
	// Admitted has those of the statement's Queued that the node may fetch now. An agent of release 5 lacks Admits, and is not waited for.
	Admitted []plan.Version `json:"admitted,omitempty"`
	Admits   bool           `json:"admits,omitempty"`
	// Download comes only from an agent that does not hear the other.
	Download *AgentDownload `json:"download,omitempty"`
	// LineMates gives the addresses of the node's line mates.
	LineMates map[fleet.NodeID]string `json:"mates,omitempty"`
	// Line comes with a plan, and to a node that asks for a confirmation, as one does that has a newer version to take.
	Line LineNews `json:"line,omitzero"`
	// References is what the line's references ask of its nodes under the default model name, and NamedReferences under others.
	References      Scoring                     `json:"references,omitzero"`
	NamedReferences map[fleet.ModelName]Scoring `json:"named_references,omitempty"`
	// MayCap lists the comparisons in which the line's own labels have ruled out a loss, so that its nodes may cap their marks.
	MayCap []Comparison `json:"may_cap,omitempty"`
	// Feeders gives, for each large model that the node lacks, the addresses of the nodes to get it from, best first.
	Feeders map[plan.Version][]string `json:"feeders,omitempty"`
	// Laggards says of each such model how many slow nodes its tree has moved to the leaves.
	Laggards map[plan.Version]int `json:"laggards,omitempty"`
}

// Comparison is a promoted release with the version that gives the second opinions on it.
type Comparison struct {
	Version  plan.Version `json:"version"`
	Since    plan.Epoch   `json:"since"`
	Baseline plan.Version `json:"baseline"`
}

// Scorings returns what the line's references ask under each name.
func (a Answer) Scorings() map[fleet.ModelName]Scoring {
	all := map[fleet.ModelName]Scoring{"": a.References}
	maps.Copy(all, a.NamedReferences)
	return all
}

// Scoring is what a track's references ask of its nodes. The zero value is nothing.
type Scoring struct {
	// Unscored lists the versions that have references left to score.
	Unscored []plan.Version `json:"unscored,omitempty"`
	// Blocked is the offer, while no node may start to serve it. Decided says that more scoring will not change that.
	Blocked plan.Version `json:"hold,omitempty"`
	Decided bool         `json:"decided,omitempty"`
}

// OnDisk reports whether no node may move forward to the version.
func (s Scoring) OnDisk(v plan.Version) bool { return v != "" && s.Blocked == v }

// LineNews is what an agent has lately heard from a node's line mates.
type LineNews struct {
	// Works lists the versions that have loaded on any of them, and Moving the line mates that may be about to load one.
	Works  []plan.Version `json:"works,omitempty"`
	Moving []fleet.NodeID `json:"moving,omitempty"`
	// Loaded lists the versions that any of them has in memory now.
	Loaded []plan.Version `json:"loaded,omitempty"`
	// Staying lists those that have just said that they serve, and that they load no new version before an earlier line mate has.
	Staying []fleet.NodeID `json:"staying,omitempty"`
}
