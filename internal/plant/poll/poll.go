// Package poll holds what nodes and site agents say to each other within a plant.
//
// A node keeps one poll open on each agent. The poll states all that the agent needs to know, and the agent holds it
// until it has news or a report is due. Both sides send state and never commands, so any message may be lost or repeated.
package poll

import (
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// Window is how long after asking an answer still says something about the present.
const Window = 3 * time.Second

// MaxHold is the longest that an agent holds a node's poll, and so the pace of reports at rest.
const MaxHold = 10 * time.Second

// Statement is what a node says of itself. Report.Seq rises whenever anything in it changes but the beacon and a
// download's progress, and the node then drops its open polls unread, because their answers rest on the old statement.
type Statement struct {
	Report health.Node `json:"report"`
	// Epoch is that of the newest plan received, which may not be on disk yet.
	Epoch plan.Epoch `json:"epoch"`
	// Served is the version that the node served last.
	Served plan.Release   `json:"served,omitzero"`
	Loaded []plan.Version `json:"loaded,omitempty"`
	// Withdrawn lists the versions withdrawn by any plan that the node has received.
	Withdrawn []plan.Version `json:"withdrawn,omitempty"`
	// Locals are in the order in which the node learned them, and the first SavedLocals of them are on its disk.
	Locals      plan.Locals `json:"locals,omitempty"`
	SavedLocals int         `json:"saved_locals,omitempty"`
	// Confirm asks for a confirmation.
	Confirm bool `json:"confirm,omitempty"`
}

// Poll is a node's open question to one agent.
type Poll struct {
	Statement
	// Addr is where the node's neighbours reach it.
	Addr string `json:"addr"`
	// Seen repeats the View of this agent's last answer, so that the agent answers at once when it has changed.
	Seen View `json:"seen,omitzero"`
	// Plan is the node's own plan, shown to an agent that is behind.
	Plan *plan.Signed `json:"plan,omitempty"`
}

// View is the part of an answer whose change is news in itself.
type View struct {
	// Boot is random for each start of the agent.
	Boot  uint64     `json:"boot"`
	Epoch plan.Epoch `json:"epoch"`
	// Settled is false while an agent that has just started waits to be shown a newer plan than the one on its disk.
	Settled bool `json:"settled,omitempty"`
	// Tenure changes with HQ's leader, who then needs a new report.
	Tenure uint64 `json:"tenure,omitempty"`
	// Notice is the version that the answer's notice names.
	Notice plan.Version `json:"notice,omitempty"`
}

// Answer is an agent's answer to a Poll. It has a Plan or a Notice, never both.
type Answer struct {
	View   View          `json:"view"`
	Plan   *plan.Signed  `json:"plan,omitempty"`
	Notice *Notice       `json:"notice,omitempty"`
	Locals plan.Locals   `json:"locals,omitempty"`
	Beacon health.Beacon `json:"beacon,omitempty"`
	// Confirmed is an epoch that was current at HQ after the poll arrived, and Starts the candidates that HQ let start then.
	Confirmed plan.Epoch     `json:"confirmed,omitempty"`
	Starts    []plan.Version `json:"starts,omitempty"`
	// Holds lists the versions on the agent's disk.
	Holds []plan.Version `json:"holds,omitempty"`
	// Mates gives a one-slot node the addresses of its line mates.
	Mates map[fleet.NodeID]string `json:"mates,omitempty"`
	// Feeders gives, for each large model that the node lacks, the addresses of the nodes to get it from, best first.
	Feeders map[plan.Version][]string `json:"feeders,omitempty"`
}

// Notice stands in for a plan that would put the node out of service, since the node has no version loaded that the
// plan allows. It only ever loads. The plan follows, and makes the switch.
type Notice struct {
	Epoch plan.Epoch `json:"epoch"`
	// Load is empty if the line has no good version left.
	Load  plan.Version `json:"load,omitempty"`
	Model plan.Model   `json:"model,omitzero"`
	// Suspect says that the serving version is withdrawn.
	Suspect bool `json:"suspect,omitempty"`
	// Line and Settings are the new plan's, so that a mate added to rescue the line counts for the node's turn.
	Line     fleet.Line     `json:"line"`
	Settings fleet.Settings `json:"settings"`
}

// Mate is a node's answer to a line mate that wants to leave service.
type Mate struct {
	ID      fleet.NodeID `json:"id"`
	Serving bool         `json:"serving,omitempty"`
	// Leaving is set from the moment that the node asks to leave until it serves again or gives way.
	Leaving bool `json:"leaving,omitempty"`
}

// Peer is what one site agent says to the other, both as a question and as an answer.
type Peer struct {
	Boot uint64 `json:"boot"`
	// Seq rises whenever anything else changes but a download's progress.
	Seq   uint64     `json:"seq"`
	Epoch plan.Epoch `json:"epoch"`
	// Plan is shown to an agent that is behind.
	Plan *plan.Signed `json:"plan,omitempty"`
	// Locals are in the order in which the agent learned them, and the first SavedLocals of them are on its disk.
	Locals      plan.Locals    `json:"locals,omitempty"`
	SavedLocals int            `json:"saved_locals,omitempty"`
	Holds       []plan.Version `json:"holds,omitempty"`
	Fetch       health.Fetch   `json:"fetch,omitzero"`
	// Connected says that HQ answers this agent, and Pulling that its download crosses the plant's link.
	Connected bool `json:"connected,omitempty"`
	Pulling   bool `json:"pulling,omitempty"`
}
