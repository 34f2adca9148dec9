// Package health defines all that ever leaves a plant: names from the roster, versions, epochs, states, codes and counts.
// No field may hold a part's id, time, score or image. The only free text is Failure.Words.
package health

import (
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Beacon is a random number from HQ's leader. A report that names one was taken after it was issued. Zero is none.
type Beacon uint64

// Report is what one site agent tells HQ. Nodes, Groups, Renewals, Tallies, References and Vitals hold only the entries that have changed
// since this leader last answered this agent. Read the nodes' reports with Members.
type Report struct {
	Agent      Agent        `json:"agent"`
	Nodes      []Node       `json:"nodes,omitempty"`
	Groups     []Group      `json:"groups,omitempty"`
	Renewals   []Renewal    `json:"renewals,omitempty"`
	Tallies    []Tally      `json:"tallies,omitempty"`
	References []References `json:"references,omitempty"`
	Locals     plan.Locals  `json:"locals,omitempty"`
	Vitals     []Vitals     `json:"vitals,omitempty"`
	// NewMisses says that Tallies has missed defects which this leader lacks. They may prove a loss, so it judges them at once.
	NewMisses bool `json:"new_misses,omitempty"`
	// Withdrawals has all files that HQ is known to have withdrawn, if one of Locals is Remembered. Release 4 gives none.
	Withdrawals plan.Withdrawals `json:"withdrawals,omitempty"`
}

// Agent is a site agent's own state.
type Agent struct {
	Beacon Beacon         `json:"beacon,omitempty"`
	Epoch  plan.Epoch     `json:"epoch"`
	OnDisk []plan.Version `json:"holds,omitempty"`
	Fetch  Fetch          `json:"fetch,omitzero"`
	Ledger Ledger         `json:"ledger,omitzero"`
	// Lacks lists the model names of which it does not hold the version that some line would change to.
	Lacks []fleet.ModelName `json:"lacks,omitempty"`
	// Alarms has those of the lines' own watches.
	Alarms []Alarm `json:"alarms,omitempty"`
	// AlarmsUnknown says that it has just started, and has yet to hear of those on a line that runs.
	AlarmsUnknown bool `json:"alarms_unknown,omitempty"`
	// Unwatched lists the lines that may have alarms of which it has not heard.
	// Ended has those that it has seen end, until HQ's answer lacks them.
	Unwatched []fleet.LineID `json:"unwatched,omitempty"`
	Ended     []EndedAlarm   `json:"ended_alarms,omitempty"`
	// Lifts lists the holds of the plant and its lines that their labels have cleared.
	Lifts    []plan.Hold       `json:"lifts,omitempty"`
	Variants []VariantEvidence `json:"variants,omitempty"`
	// Suspects lists the nodes and variants that alone show a loss.
	Suspects plan.Suspects `json:"suspects,omitempty"`
	// TotalsSerial rises with each change to the totals of labels that it may tell.
	TotalsSerial uint64 `json:"totals_serial,omitempty"`
	// Witness has HQ keep the nodes' starts.
	Witness Witness `json:"witness,omitzero"`
	// ClockUnix is the agent's wall clock in seconds. It serves to report skew, and to take that out of the tallies' spans.
	ClockUnix int64 `json:"clock_unix"`
	// Mark and Run tell which history the plan of that epoch belongs to.
	Mark plan.Mark  `json:"mark,omitempty"`
	Run  plan.RunID `json:"run,omitempty"`
	// Strays has the places of the plans that nodes hold, and that the agent's does not cover.
	Strays []plan.Point `json:"strays,omitempty"`
	// Copy is how far its copy of HQ's log goes.
	Copy *plan.LogPosition `json:"copy,omitempty"`
	// Booting says that it has yet to hear whether its plant has a later plan.
	Booting bool `json:"booting,omitempty"`
	// Boot is random for each start of the agent.
	Boot  uint64 `json:"boot,omitempty"`
	Build Build  `json:"build,omitempty"`
	// Level is its build.Level.
	Level int `json:"level,omitempty"`
	// Saved is the highest epoch that it knows to be on a disk of the plant.
	Saved plan.Epoch `json:"saved,omitempty"`
	// FallsBackTo is the epoch on its own disk, while a restart would have it trust other tokens or machines than it does now.
	FallsBackTo *plan.Epoch `json:"falls_back_to,omitempty"`
	// Silent lists the nodes that are overdue at the agent, since a new leader cannot know that by itself.
	Silent []Silence `json:"silent,omitempty"`
	// Retiring lists the nodes that its plan no longer has, and that still serve while they wait for their turn to stop.
	Retiring []Retiring `json:"retiring,omitempty"`
	// Exchange counts its exchanges in this boot. It orders them even after HQ has forgotten their beacons.
	Exchange uint64 `json:"exchange,omitempty"`
	// RoundTrip is how long its exchanges usually take.
	RoundTrip time.Duration `json:"round_trip,omitempty"`
}

// Shown returns the epoch that status gives for the agent. A revocation counts as heard only once it is saved.
func (a Agent) Shown() plan.Epoch {
	if a.FallsBackTo != nil {
		return *a.FallsBackTo
	}
	return a.Epoch
}

// Plans returns the places of the agent's own plan and of the Strays.
func (a Agent) Plans() []plan.Point {
	return append([]plan.Point{{Epoch: a.Epoch, Mark: a.Mark, Run: a.Run}}, a.Strays...)
}

// Silence is for how long, at least, an agent has not heard a node.
type Silence struct {
	Node    fleet.NodeID `json:"node"`
	Seconds int64        `json:"seconds"`
}

// Retiring is a node that has left the roster, and the version that it serves.
type Retiring struct {
	Node    fleet.NodeID `json:"node"`
	Serving plan.Version `json:"serving"`
}

// Fetch is a download in progress.
type Fetch struct {
	Version plan.Version `json:"version"`
	Have    int64        `json:"have"`
	// Trouble is DiskFull or SourceFailing while the download cannot go on.
	Trouble Cause `json:"trouble,omitempty"`
	// Slow says that the machine's own disk or processor holds the download back.
	Slow bool `json:"slow,omitempty"`
}

// Node is a node's state at one moment.
type Node struct {
	ID fleet.NodeID `json:"id"`
	// Boot is random for each start of the node. Seq orders its reports within that boot.
	Boot uint64 `json:"boot"`
	Seq  uint64 `json:"seq"`
	// Beacon dates this report.
	Beacon Beacon `json:"beacon,omitempty"`
	// Counted dates the plant's tallies: they include all that the node had judged when it got this beacon.
	Counted Beacon `json:"counted,omitempty"`
	Default
	OnDisk []plan.Version `json:"holds,omitempty"`
	Fetch  Fetch          `json:"fetch,omitzero"`
	// Cloned is set by an agent that has heard another machine under this name while this boot was running.
	Cloned bool `json:"cloned,omitempty"`
	// ClonedKey is the key with which that boot called. An agent of release 4 leaves it out.
	ClonedKey plan.KeyID `json:"cloned_key,omitempty"`
	// Unsaved is the epoch of a plan that the node obeys from memory, because its disk takes no write.
	Unsaved plan.Epoch `json:"unsaved,omitempty"`
	// Withdrawn lists the versions that the node will never begin to serve: it has saved their withdrawal, or obeys it
	// from memory if Unsaved is set. An HQ of release 4 goes by Epoch alone if it is nil.
	Withdrawn []plan.Version `json:"withdrawn,omitzero"`
	// CopiedAt is the epoch at which the node's key came from another machine, which may still be running, or zero.
	CopiedAt plan.Epoch `json:"copied_at,omitempty"`
	Build    Build      `json:"build,omitempty"`
	Runners  Runners    `json:"runners,omitempty"`
	JPEG     JPEG       `json:"jpeg,omitempty"`
	// Level is its build.Level. An agent of level 0 drops it.
	Level int `json:"level,omitempty"`
	// Tracks has, by name, the further model names that the node has loaded or is asked for. All others are parked.
	Tracks []Track `json:"tracks,omitempty"`
}

// Parts says whether parts arrive at a node, and whether they get verdicts. It is empty while none arrive.
type Parts string

// What becomes of the parts that arrive.
const (
	PartsJudged Parts = "judged"
	// PartsUnjudged means that the latest parts, many in a row, have had no verdict.
	PartsUnjudged Parts = "unjudged"
)

// State says how a node stands towards its plan.
type State string

// A node reports one of the first three states. Unknown is what others conclude from its silence.
const (
	Current State = "current"
	Pending State = "pending"
	Refused State = "refused"
	Unknown State = "unknown"
)
