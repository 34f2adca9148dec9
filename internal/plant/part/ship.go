package part

import (
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part/seglog"
)

// The calls between a plant's nodes and its site agents.
const (
	// PathShip, on an agent, takes a node's Shipment and gives a Receipt.
	PathShip = "/parts/v1/ship"
	// PathFlush, on a node, takes a Flush and gives Flushed once the calling agent has all that the node had when it was called.
	PathFlush = "/journal/v1/flush"
	// PathKeep, on a node, takes Entries and answers once they are on its disk.
	PathKeep = "/journal/v1/hold"
)

// MaxBoots is how many boots a node's journal may span. An agent remembers where it stands in that many.
const MaxBoots = 1000

// MaxRecordDelay is the longest that a node holds a verdict's record back for the second opinion.
const MaxRecordDelay = 3 * time.Second

// Shipment carries what an agent lacks of one node's journal, oldest first.
type Shipment struct {
	// Run is the agent's run that gave the node its last Receipt. An agent that has restarted since may have lost
	// some of what it had, so it takes nothing and answers with where it stands.
	Run    uint64   `json:"run"`
	Boot   uint64   `json:"boot"`
	Blocks [][]byte `json:"blocks,omitempty"`
	// Sent is the node's wall clock, and Uptime how long the boot has run. By them an agent learns the clock's error.
	Sent   time.Time     `json:"sent,omitzero"`
	Uptime time.Duration `json:"uptime,omitempty"`
	// Labels are those that the node holds for the agents, from LabelsFrom to LabelsTo in its log of them.
	Labels     []Entry         `json:"labels,omitempty"`
	LabelsFrom seglog.Position `json:"labels_from"`
	LabelsTo   seglog.Position `json:"labels_to,omitzero"`
	// Starts are those that the node keeps for others.
	Starts []Start `json:"starts,omitempty"`
	// TotalsSerial is that of the last Receipt, also if an earlier boot got it.
	TotalsSerial uint64 `json:"totals_serial,omitempty"`
	// Complete says that with this the agent has all that the node had when it got Beacon and the plan of Epoch.
	// Epoch is zero until the node has been allowed to judge, since the plan on its disk may be an old one.
	Complete bool          `json:"complete,omitempty"`
	Beacon   health.Beacon `json:"beacon,omitempty"`
	Epoch    plan.Epoch    `json:"epoch,omitempty"`
}

// Receipt says how much an agent has of one node's journal.
type Receipt struct {
	// Run is random for each start of the agent.
	Run uint64 `json:"run"`
	// Next has, for each of the node's boots, the number of the first block that the agent still wants.
	// After a complete shipment it has only that shipment's boot.
	Next     map[uint64]uint64 `json:"next,omitempty"`
	LabelsTo seglog.Position   `json:"labels_to,omitzero"`
	// TotalsSerial rises with each change to the totals of labels that the agent may tell HQ.
	TotalsSerial uint64 `json:"totals_serial,omitempty"`
	// StartsSaved says that the shipment's Starts are on the agent's disk.
	StartsSaved bool `json:"starts_saved,omitempty"`
}

// Start is one that its node could neither write down nor tell an agent. The node's next start will not name it.
type Start struct {
	Node     fleet.NodeID `json:"node"`
	Boot     uint64       `json:"boot"`
	Previous uint64       `json:"previous,omitempty"`
}

// Flush asks a node for its records.
type Flush struct {
	// Awaited includes the verdicts whose second opinions are still to come, which can take MaxRecordDelay.
	Awaited bool `json:"awaited,omitempty"`
}

// Flushed names the node that answered, since an address can pass from one node to another.
type Flushed struct {
	Node fleet.NodeID `json:"node"`
}
