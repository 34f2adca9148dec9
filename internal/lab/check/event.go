package check

import (
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/lab/tap"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/node/runtime"
	"kestrel/internal/plan"
)

// Format is the version of a record's layout.
const Format = 1

// Event is one line of a record, with one field set. Setup comes first. All times are readings of clock.Now.
type Event struct {
	Setup      *Setup              `json:"setup,omitempty"`
	Release    *Release            `json:"release,omitempty"`
	Call       *Call               `json:"call,omitempty"`
	Fault      *Fault              `json:"fault,omitempty"`
	ColdStart  *ColdStart          `json:"cold_start,omitempty"`
	Attempt    *traffic.Attempt    `json:"attempt,omitempty"`
	Changeover *traffic.Changeover `json:"changeover,omitempty"`
	Goal       *Goal               `json:"goal,omitempty"`
	// Broken is an attempt under a name whose only version never loads.
	Broken *traffic.Attempt `json:"broken,omitempty"`
	// Unjudged is a part that got no verdict.
	Unjudged *traffic.Part   `json:"unjudged,omitempty"`
	Labels   *traffic.Labels `json:"labels,omitempty"`
	Message  *tap.Message    `json:"message,omitempty"`
	// Entry is HQ's history as it stands at the end, oldest first.
	Entry *api.Entry `json:"entry,omitempty"`
}

// Setup is the fleet, which runs First when the record begins, and Firsts under its further model names. Its roster never changes.
type Setup struct {
	Format int            `json:"format"`
	Lines  []fleet.Line   `json:"lines"`
	First  plan.Version   `json:"first"`
	Firsts []plan.Version `json:"firsts,omitempty"`
	MaxAge time.Duration  `json:"health_max_age_ns"`
	// RollbackLimit is how long a connected node may take over a rollback.
	RollbackLimit time.Duration `json:"rollback_limit_ns"`
}

// Release is a version before it is published: how it judges, and the waves of any rollout of it.
type Release struct {
	Version plan.Version    `json:"version"`
	Name    fleet.ModelName `json:"name,omitempty"`
	Time    time.Duration   `json:"time_ns"`
	Model   runtime.Sim     `json:"model"`
	Waves   []Wave          `json:"waves,omitempty"`
}

// Wave requires all of its lines but those that Spared covers. The last one is the whole fleet.
// Of the lines with several names it requires those that were running the name when it was planned, and the one in Awaits.
type Wave struct {
	On              fleet.Scope  `json:"on"`
	Shadow          bool         `json:"shadow,omitempty"`
	FallbackKeepers fleet.Scope  `json:"spared,omitempty"`
	Awaits          fleet.LineID `json:"awaits,omitempty"`
}

// The actions of calls that HQ's history has no entry for.
const (
	// Read asks for the newest entry of the history.
	Read api.Action = "read"
	// LocalRollback is a plant operator's rollback.
	LocalRollback api.Action = "local_rollback"
)

// Outcome is what a caller was told.
type Outcome string

// The outcomes.
const (
	Changed   Outcome = "changed"
	Unchanged Outcome = "unchanged"
	// Refused covers every error which says that nothing was done.
	Refused Outcome = "refused"
	Unknown Outcome = "unknown"
)

// Call is what an operator asked for, and got.
type Call struct {
	// ID is unique, and goes into HQ's history as the reason.
	ID      string       `json:"id"`
	Action  api.Action   `json:"action"`
	Version plan.Version `json:"version,omitempty"`
	// Versions has the set of a rollback of several, of which Version is one.
	Versions []plan.Version `json:"versions,omitempty"`
	Plant    fleet.PlantID  `json:"plant,omitempty"`
	Expect   *plan.Epoch    `json:"expect_epoch,omitempty"`
	Sent     time.Duration  `json:"sent_ns"`
	Received time.Duration  `json:"received_ns"`
	Outcome  Outcome        `json:"outcome"`
	Epoch    plan.Epoch     `json:"epoch,omitempty"`
	// Suspended says that the answer to a rollback was a stop order, and Revoked that HQ had revoked its token.
	Suspended bool `json:"suspended,omitempty"`
	Revoked   bool `json:"revoked,omitempty"`
	// Seq is the entry that a Read got.
	Seq uint64 `json:"seq,omitempty"`
	// Text is the summary of the result or entry, or the error.
	Text string `json:"text,omitempty"`
	// Logs says of each replica whether its log's file had an acknowledged change, between Received and Searched.
	Logs     map[string]bool `json:"logs,omitempty"`
	Searched time.Duration   `json:"searched_ns,omitempty"`
}

// named returns the versions that the call is about.
func (c Call) named() []plan.Version {
	if len(c.Versions) > 0 {
		return c.Versions
	}
	return []plan.Version{c.Version}
}

// Fault is something that was done to processes. It may have acted from Began, and did from InForce until Ending.
// It was over at Ended.
type Fault struct {
	Kind    string        `json:"kind"`
	Targets []string      `json:"targets"`
	Began   time.Duration `json:"began_ns"`
	InForce time.Duration `json:"in_force_ns"`
	Ending  time.Duration `json:"ending_ns"`
	Ended   time.Duration `json:"ended_ns"`
	Effect
}

// ColdStart is the return of some of a cut-off plant's machines after a power cut. It lies within a Fault.
type ColdStart struct {
	Plant fleet.PlantID `json:"plant"`
	Back  []string      `json:"back"`
	// Whole is when all of the plant's disks were last known to hold what they should.
	Whole time.Duration `json:"whole_ns"`
	// At is when they were all listening, and Load how long a model takes to load.
	At   time.Duration `json:"at_ns"`
	Load time.Duration `json:"load_ns"`
}

// Effect is what a fault does to its targets.
type Effect struct {
	// Down says that they do not run.
	Down bool `json:"down,omitempty"`
	// CutOff says that they are a whole plant, and that it completes no exchange with HQ.
	CutOff bool `json:"cut_off,omitempty"`
	// Lossy says that their disks lose something.
	Lossy bool `json:"lossy,omitempty"`
	// Unsynced says that they run, and that no sync of theirs succeeds.
	Unsynced bool `json:"unsynced,omitempty"`
	// Unloads says that their models crash, which is no excuse for an empty line.
	Unloads bool `json:"unloads,omitempty"`
	// Overloads says that they get more parts than they can judge, which excuses only the refusals for that reason.
	Overloads bool `json:"overloads,omitempty"`
}

func (f Fault) hits(scope fleet.Scope) bool { return slices.ContainsFunc(f.Targets, scope.Covers) }
