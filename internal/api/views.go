package api

import (
	"strings"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// FleetView is the fleet as the leader sees it. Ages are in seconds. Of a machine that this leader has never heard, the age
// is the time since it became leader.
type FleetView struct {
	Epoch plan.Epoch `json:"epoch"`
	// Mark tells this epoch from one of the same number that HQ has lost.
	Mark plan.Mark `json:"mark,omitempty"`
	// SecondKeys has the names that more than one key holds.
	SecondKeys []Obstacle `json:"second_keys,omitempty"`
	// Freeze is set while the fleet is frozen.
	Freeze *Freeze `json:"freeze,omitempty"`
	// Rollouts has those that have not ended and the latest few that have, newest first.
	Rollouts []RolloutStatus `json:"rollouts"`
	// Rollbacks has the withdrawals that some node has not confirmed.
	Rollbacks []RollbackStatus `json:"rollbacks,omitempty"`
	Totals    Totals           `json:"totals"`
	Plants    []PlantStatus    `json:"plants"`
	// Refused lists the lines on which a swap would break the minimum, and Held those with no good version.
	Refused       []Obstacle `json:"refused_lines,omitempty"`
	NoGoodVersion []Obstacle `json:"held_lines,omitempty"`
	// Unlisted names the machines that are enrolled, and may be running, although the fleet file has no place for them.
	Unlisted []Obstacle `json:"unlisted_machines,omitempty"`
	// Builds counts the nodes and site agents on show that have reported, by the version of kestrel that they run.
	Builds map[string]int `json:"builds,omitempty"`
	// Holds lists where a version is set aside.
	Holds []Hold `json:"holds,omitempty"`
	// Unwatched lists the lines on which a fall in recall would go unnoticed, by reason.
	Unwatched []Unwatched `json:"unwatched_lines,omitempty"`
	// Uncapped lists, in the same form, the lines that mark every pass which their baseline rejects, whatever their cap.
	Uncapped []Unwatched `json:"uncapped_lines,omitempty"`
	Account
}

// Totals counts nodes by state.
type Totals struct {
	Nodes   int `json:"nodes"`
	Current int `json:"current"`
	Pending int `json:"pending"`
	Refused int `json:"refused"`
	Unknown int `json:"unknown"`
	// Serving counts the nodes with a fresh report by the version that stamps their verdicts.
	Serving map[plan.Version]int `json:"serving,omitempty"`
}

// PlantStatus is one plant.
type PlantStatus struct {
	ID fleet.PlantID `json:"id"`
	// Name is the one that the fleet file gives it, if any. It is an operator's own text, so escape it for display.
	Name string `json:"name,omitempty"`
	// State is unknown without a fresh report from either agent, and pending until one has the newest plan.
	State health.State `json:"state"`
	Epoch plan.Epoch   `json:"epoch"`
	// Age is that of the newest report over the plant's link. It is zero if the plant is not built.
	Age    float64 `json:"age_s"`
	Reason string  `json:"reason,omitempty"`
	// Awaited, Maintenance and NotBuilt are as for a node, and hold for all of the plant.
	Maintenance bool `json:"maintenance,omitempty"`
	Awaited     bool `json:"awaited,omitempty"`
	NotBuilt    bool `json:"not_built,omitempty"`
	// Diverged says that it has a plan from a history which HQ has lost, and keeps it until an admin chooses.
	Diverged bool          `json:"diverged,omitempty"`
	Agents   []AgentStatus `json:"agents,omitempty"`
	Totals   Totals        `json:"totals"`
	// PlanEpoch is that of the plant's newest plan. It is lower than the fleet's if the latest changes have not touched the plant.
	PlanEpoch plan.Epoch `json:"plan_epoch"`
	// Deliveries has an entry for each rollout that reaches the plant.
	Deliveries []Delivery `json:"deliveries,omitempty"`
	// Withdrawn lists the versions that the plant has rolled back and HQ has not.
	Withdrawn []plan.Version `json:"withdrawn_locally,omitempty"`
}

// AgentStatus is one site agent that is enrolled or has been heard.
type AgentStatus struct {
	Number int `json:"number"`
	// State is unknown without a fresh report, and pending until the agent has the newest plan.
	State   health.State `json:"state"`
	Awaited bool         `json:"awaited,omitempty"`
	Epoch   plan.Epoch   `json:"epoch"`
	Age     float64      `json:"age_s"`
	// Skew is how far the agent's wall clock is ahead of the leader's.
	Skew float64 `json:"clock_skew_s"`
	// Trouble is what keeps its download from going on.
	Trouble health.Cause `json:"trouble,omitempty"`
	// CopyLacks is how many of the history's changes its copy of HQ's log lacked at its last report. Only HQ says.
	CopyLacks uint64 `json:"copy_lacks,omitempty"`
}

// Delivery is how far a model has come into a plant.
type Delivery struct {
	Version plan.Version `json:"version"`
	// Have is how many of the Size bytes have crossed the link.
	Have int64 `json:"have"`
	Size int64 `json:"size"`
	// OnDisk is how many of the Nodes that need the model hold it.
	OnDisk  int    `json:"holding"`
	Nodes   int    `json:"nodes"`
	Trouble string `json:"trouble,omitempty"`
}

// Obstacle is a plant, line or node, with what is the matter with it.
type Obstacle struct {
	Scope  fleet.Scope `json:"scope"`
	Reason string      `json:"reason"`
}

// RolloutStatus is one rollout.
type RolloutStatus struct {
	Version plan.Version `json:"version"`
	// Model is left out for the default name.
	Model fleet.ModelName `json:"model,omitempty"`
	State Phase           `json:"state"`
	Wave  int             `json:"wave"`
	// Reason says in plain words what the rollout waits for, or why it ended.
	Reason string `json:"reason"`
	// Blockers lists the first of the required nodes and lines that hold the wave back, out of Blocked.
	Blockers []Obstacle `json:"blockers,omitempty"`
	Blocked  int        `json:"blocked,omitempty"`
	// Holds lists where its files are set aside, also once it has ended.
	Holds []Hold `json:"holds,omitempty"`
	// Awaited says that some of them have yet to report to a new leader, and that none is overdue.
	Awaited bool `json:"awaited,omitempty"`
	// NeedsPerson says what only a person can end, if there is any such thing.
	NeedsPerson string `json:"needs_person,omitempty"`
	// Left is what all remaining waves need, while the rollout runs and waits for no person.
	Left *Estimate `json:"left,omitempty"`
	// WindowOpens is the next opening of a change window that the current wave, or else the next, must wait for.
	WindowOpens time.Time `json:"window_opens,omitzero"`
	// Emergency says that no change window or freeze holds it.
	Emergency bool `json:"emergency,omitempty"`
	// NeedsApproval says that the next wave waits for a person.
	NeedsApproval bool          `json:"needs_approval,omitempty"`
	Waves         []WaveStatus  `json:"waves"`
	Excused       []fleet.Scope `json:"excused,omitempty"`
	Skipped       []fleet.Scope `json:"skipped,omitempty"`
	// Except is what its file leaves out of every wave.
	Except []fleet.Scope `json:"except,omitempty"`
	// Epoch is the one at which it started.
	Epoch   plan.Epoch `json:"epoch"`
	Started time.Time  `json:"started"`
	Ended   time.Time  `json:"ended,omitzero"`
}

// Estimate is about what a rollout needs until its promotion, if the candidate is sound. It leaves out downloads, approvals
// and change windows.
type Estimate struct {
	Defects int `json:"labelled_defects"`
	// Seconds is nil if it waits for labels whose rate is unknown.
	Seconds *float64 `json:"estimate_s,omitempty"`
	// Disagreement is what it rests on: the share of the defects that either version rejects which only one does.
	Disagreement float64 `json:"disagreement"`
}

// WaveStatus is one wave. Its counts are zero once the rollout has ended.
type WaveStatus struct {
	On      []fleet.Scope `json:"on"`
	Shadow  bool          `json:"shadow,omitempty"`
	Approve bool          `json:"approve,omitempty"`
	// Approved says that the approval which it needs has been given.
	Approved bool      `json:"approved,omitempty"`
	State    WaveState `json:"state"`
	Lines    int       `json:"lines"`
	// Running is how many of the wave's Required nodes have a fresh report that shows them running the candidate.
	Required int `json:"required"`
	Running  int `json:"running"`
}

// WaveState says how far a rollout has come with a wave.
type WaveState string

// The states of a wave. A rollout that ends early leaves its current wave stopped.
const (
	WavePassed  WaveState = "passed"
	WaveCurrent WaveState = "current"
	WaveStopped WaveState = "stopped"
	WaveAhead   WaveState = "ahead"
)

// RollbackStatus is how far a withdrawal has come, among the nodes that may have run the version.
type RollbackStatus struct {
	Version plan.Version `json:"version"`
	Epoch   plan.Epoch   `json:"epoch"`
	// Done says that all have confirmed. It says nothing of those in TakenOff.
	Done      bool `json:"done"`
	Nodes     int  `json:"nodes"`
	Confirmed int  `json:"confirmed"`
	// Serving counts the nodes that must be taken to serve the version: those whose latest report, however old, shows it,
	// and those that may have had it and of which nothing is known. Unheard is how many are of the second kind.
	Serving int `json:"serving"`
	Unheard int `json:"unheard,omitempty"`
	// Awaited says that none of the rest is overdue with its report, as after a change of leader.
	Awaited bool `json:"awaited,omitempty"`
	// Waiting names what has not confirmed but still may: whole plants or lines where none has, otherwise nodes.
	Waiting []Obstacle `json:"waiting,omitempty"`
	// Refused names the lines that cannot leave the version now, for want of a serving line mate or of a good version.
	Refused []Obstacle `json:"refused,omitempty"`
	// TakenOff names the nodes that may have the version, and that nobody waits for because a fleet file has declared them off.
	TakenOff []Obstacle `json:"taken_off,omitempty"`
}

// Criteria is a plan.Criteria with its duration in seconds, like all others in a view. A nil criterion is off.
type Criteria struct {
	MinSoak            float64  `json:"min_soak_s"`
	MinLabelledDefects int      `json:"min_labelled_defects"`
	Confidence         float64  `json:"confidence"`
	MaxRecallDrop      *float64 `json:"max_recall_drop,omitempty"`
	MinRecall          *float64 `json:"min_recall,omitempty"`
	MaxFalseRejectRate *float64 `json:"max_false_reject_rate,omitempty"`
	MaxLateFraction    *float64 `json:"max_late_fraction,omitempty"`
	MaxFalseRejectRise *float64 `json:"max_false_reject_rise,omitempty"`
	RelaxWhenScarce    bool     `json:"relax_when_scarce,omitempty"`
	// Rules has every limit that the criteria lead to.
	Rules []gate.Rule `json:"rules,omitempty"`
}

// Explanation is a rollout's evidence, for a quality engineer.
type Explanation struct {
	RolloutStatus
	Gate     Criteria  `json:"gate"`
	Variants []Variant `json:"variants,omitempty"`
	// GateReason is what the counts alone say of a running rollout.
	GateReason string `json:"gate_reason,omitempty"`
	// Evidence is the current wave's, or for a rollout that has ended, that of its last decision.
	Evidence *gate.Evidence `json:"evidence,omitempty"`
	// Soaked is how long the current wave has run under this leader's eyes, in seconds.
	Soaked float64 `json:"soaked_s"`
	// Soak is how long the wave must soak.
	Soak float64 `json:"soak_s,omitempty"`
	// Waived says that a person has waived the wave's soak and evidence.
	Waived bool `json:"waived,omitempty"`
	// Losses lists the lines whose master images have proven the version worse, and Doubts those whose references leave it in doubt.
	Losses          []fleet.LineID `json:"proven_losses,omitempty"`
	ReferenceDoubts []fleet.LineID `json:"reference_doubts,omitempty"`
	// Missing lists the wave as a whole and the strata that lack labels.
	Missing []Shortfall `json:"missing,omitempty"`
	// Remaining is roughly how many seconds the wave still needs. It is nil if there is no telling.
	Remaining *float64 `json:"remaining_s,omitempty"`
	// Decisions is the rollout's audit history, oldest first.
	Decisions []*Entry `json:"decisions"`
}

// Shortfall is the labels that a wave or stratum lacks.
type Shortfall struct {
	Scope   fleet.Scope `json:"scope"`
	Defects int         `json:"labelled_defects"`
	PerHour float64     `json:"labelled_defects_per_hour"`
	// Seconds is nil while no labelled defects arrive.
	Seconds *float64 `json:"remaining_s,omitempty"`
}

// Title returns the plant's id, with its name if it has one.
func (p PlantStatus) Title() string { return strings.TrimSpace(string(p.ID) + " " + p.Name) }
