package api

import (
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
)

// Result returns the answer to the request that made the change.
func (e *Entry) Result() Result {
	return Result{Epoch: e.Epoch, Changed: e.Action != ActionNote, Version: e.Version, Summary: e.Summary, Details: e.Details, LeftOut: e.LeftOut}
}

// IsAbout reports whether the version is the entry's, or one of its set.
func (e *Entry) IsAbout(v plan.Version) bool { return e.Version == v || slices.Contains(e.Versions, v) }

// Entry is one change in the audit history.
type Entry struct {
	// Seq numbers the entries from 1.
	Seq uint64 `json:"seq"`
	// Epoch is the fleet's epoch after the change.
	Epoch plan.Epoch `json:"epoch"`
	// Time is the leader's wall clock. It is for people, and decides nothing.
	Time time.Time `json:"time"`
	// Ordered is when the first order suspended the version, if a rollback was saved only later. Details has each order.
	Ordered time.Time `json:"ordered,omitzero"`
	// By is a token's name, ByGate, ByNodes, ByPlant, or the name of the replica that enrolled machines.
	By string `json:"by"`
	// Login is set if By is a sign-on.
	Login Login `json:"login,omitzero"`
	// Seconded is the Seq of another person's request for the same, if two_people called for one.
	Seconded uint64       `json:"seconded,omitempty"`
	Action   Action       `json:"action"`
	Version  plan.Version `json:"version,omitempty"`
	// Versions lists the set that a rollback withdrew, or was refused for. Version is its first.
	Versions []plan.Version `json:"versions,omitempty"`
	// Summary says what happened in one line, and Details lists what followed from it.
	Summary string   `json:"summary"`
	Details []string `json:"details,omitempty"`
	// Reason is what the operator or the gate gave. An operator's is their own text, so escape it for display.
	Reason   string         `json:"reason,omitempty"`
	Evidence *gate.Evidence `json:"evidence,omitempty"`
	// Moves lists the rollouts that the change paused, resumed or cancelled, whatever it was mainly about.
	Moves []Move `json:"moves,omitempty"`
	// Held lists the holds that the change recorded, and Lifted those that it ended.
	Held   []plan.Hold `json:"held,omitempty"`
	Lifted []plan.Hold `json:"lifted,omitempty"`
	// LeftOut is as in Result.
	LeftOut []fleet.Scope `json:"left_out,omitempty"`
	// StaysHeld covers the lines on which a rollout begins under the alarms of an earlier one of its files.
	StaysHeld []fleet.Scope `json:"stays_held,omitempty"`
	// RolledBackIn is the plant that has rolled Version back for itself alone.
	RolledBackIn fleet.PlantID `json:"rolled_back_in,omitempty"`
	// Token is the name of the token that the change has made, or of the token or person that it has revoked. Releases before 5 recorded none.
	Token string `json:"token_name,omitempty"`
	// FromRun is, in the note of another history's change, the run of HQ that made it. Release 4 recorded none.
	FromRun plan.RunID `json:"from_run,omitempty"`
	// SwitchesTwoPeople says that a fleet file has turned that setting on or off.
	SwitchesTwoPeople bool `json:"switches_two_people,omitempty"`
	// Request is the id of the request, and Command the hash of what it asked for.
	Request string `json:"request,omitempty"`
	Command string `json:"command_hash,omitempty"`
}

// AwaitsSecond is in the refusal of a request that HQ has noted in the history, for another person to second.
const AwaitsSecond = "So it takes two, and acts when another person gives the same command after you"

// Move is a rollout's change of phase.
type Move struct {
	Version plan.Version `json:"version"`
	To      Phase        `json:"to"`
	Why     string       `json:"why,omitempty"`
}

// The authors of the changes that HQ makes by itself. No token can have their names.
const (
	ByGate = "gate"
	// ByNodes records what nodes have reported, such as that they have obeyed a rollback.
	ByNodes = "the nodes"
	// ByIdentity is whoever has made an admin token from a replica's identity folder.
	ByIdentity = "an identity folder"
)

// Action is a kind of change.
type Action string

// The actions. Those from ActionPass on are not an operator's commands at HQ.
const (
	ActionPublish       Action = "publish"
	ActionDeleteModel   Action = "delete_model"
	ActionApplyFleet    Action = "apply_fleet"
	ActionStart         Action = "start"
	ActionPause         Action = "pause"
	ActionResume        Action = "resume"
	ActionApprove       Action = "approve"
	ActionCancel        Action = "cancel"
	ActionExcuse        Action = "excuse"
	ActionSkip          Action = "skip"
	ActionAdvance       Action = "advance"
	ActionLiftHold      Action = "lift_hold"
	ActionRollback      Action = "rollback"
	ActionNote          Action = "note"
	ActionCreateToken   Action = "create_token"
	ActionRevokeToken   Action = "revoke_token"
	ActionAddWebhook    Action = "add_webhook"
	ActionRemoveWebhook Action = "remove_webhook"
	ActionRevokeMachine Action = "revoke_machine"
	ActionRotateKey     Action = "rotate_plan_key"
	ActionRestore       Action = "restore"
	ActionRejoin        Action = "rejoin"
	ActionPass          Action = "pass_wave"
	ActionHold          Action = "hold_version"
	ActionClear         Action = "clear_doubt"
	ActionRefuse        Action = "refuse_rollback"
	ActionLift          Action = "lift_suspension"
	ActionWentBack      Action = "node_went_back"
	ActionCloned        Action = "cloned_machine"
	ActionConfirm       Action = "confirm_rollback"
	ActionAtWork        Action = "node_at_work"
	ActionTake          Action = "version_taken"
	ActionOffer         Action = "version_offered"
	ActionPlanWaves     Action = "plan_waves"
	ActionPark          Action = "line_parked"
	ActionLocal         Action = "local_decision"
	ActionStartHQ       Action = "hq_started"
	ActionBury          Action = "bury_history"
	ActionDiverge       Action = "plant_diverged"
	ActionEnrol         Action = "enrol"
	ActionArchive       Action = "archive"
	// ActionMerge is only in the histories of releases 2 and 3.
	ActionMerge Action = "merge_plan"
)

// ByPlant is the author of what a plant has decided or reported. No token can have such a name. Up to release 3 it was the bare id.
func ByPlant(id fleet.PlantID) string { return "plant:" + string(id) }
