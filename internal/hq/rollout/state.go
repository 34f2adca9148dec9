// Package rollout is HQ's replicated state and the rules that change it. It does no I/O and reads no clock.
//
// A change has two steps. The leader calls State.Decide, which holds all the rules and gives a Change: a list of plain
// assignments. Every replica then calls State.Apply, which holds none, so replicas of different releases agree.
// A State is never modified, and may be read from any number of goroutines.
package rollout

import (
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/past"
	"kestrel/internal/hq/quality"
	"kestrel/internal/hq/trust"
	"kestrel/internal/plan"
)

// State is all that HQ has committed. Neither it nor anything that it refers to may be modified.
type State struct {
	Cluster string `json:"cluster"`
	// Seq counts the changes applied. Epoch rises only with those that alter a plan.
	Seq   uint64      `json:"seq"`
	Epoch plan.Epoch  `json:"epoch"`
	Fleet *fleet.File `json:"fleet"`
	// PlanEpochs says which plants the changes have touched. Read it with PlanEpoch.
	PlanEpochs PlanEpochs `json:"plan_epochs,omitzero"`
	// Level is the build.Level that every replica must have. It never falls.
	Level int `json:"level,omitempty"`
	// Models and the archive have every version ever published, so that no name comes to mean other bytes.
	Models  map[plan.Version]api.ModelRecord `json:"models"`
	Runners Runners                          `json:"runners,omitempty"`
	// Good lists each track's releases, newest first. A rollback leaves it alone, which keeps that
	// change small; Releases leaves out what is withdrawn.
	Good ByTrack[[]plan.Release] `json:"good"`
	// Closed has the settings that each plant had when it last left the fleet.
	Closed map[fleet.PlantID]fleet.Site `json:"closed,omitempty"`
	// RetiredGood has what each track had when it last left the fleet.
	RetiredGood ByTrack[[]plan.Release] `json:"retired_good,omitempty"`
	// Rollouts has each version's latest rollout, and Targets the lines and nodes of those that have not ended.
	Rollouts  map[plan.Version]*Rollout   `json:"rollouts"`
	Targets   map[plan.Version]*Targets   `json:"targets"`
	Withdrawn map[plan.Version]Withdrawal `json:"withdrawn"`
	// Buried has the files that another history of HQ has withdrawn. No version here need have them.
	Buried plan.Withdrawals `json:"buried,omitempty"`
	// Left has the epoch at which a node was last retired or put in maintenance.
	Left map[fleet.NodeID]plan.Epoch `json:"left,omitempty"`
	// Heard has the epoch at which a node in maintenance was heard, and so was not off as declared.
	Heard map[fleet.NodeID]plan.Epoch `json:"heard,omitempty"`
	// First has an epoch before which no node served the version, by which a trace leaves out older gaps.
	First map[plan.Version]plan.Epoch `json:"first,omitempty"`
	// FirstGood has the epoch at which each version first became good on some line. It tells which of two is the newer.
	FirstGood map[plan.Version]plan.Epoch `json:"first_good,omitempty"`
	// Recorded has the lines whose releases say what they have taken. Those of the others are still as release 3 left them.
	Recorded map[fleet.LineID]bool `json:"recorded,omitempty"`
	trust.Records
	// Locals has the decisions that plants have reported.
	Locals map[fleet.PlantID]plan.Locals `json:"locals"`
	// Holds has those that stand, and the last that was lifted of each release, scope and class.
	Holds []plan.HoldRecord `json:"holds,omitempty"`
	// Refusals lifts the suspensions of rollbacks that were refused.
	Refusals []plan.Refusal `json:"refusals,omitempty"`
	// Former has the epoch at which each enrolled node last left the roster or went into maintenance.
	Former map[fleet.NodeID]plan.Epoch `json:"former,omitempty"`
	// Paces has what earlier rollouts measured of each track.
	Paces ByTrack[Pace] `json:"paces"`
	// Quality has the plants' totals of each version, and what they gained over time.
	Quality quality.Log `json:"quality,omitzero"`
	// LineAlarms is what a new leader goes by until it hears a plant.
	LineAlarms LineAlarms `json:"line_alarms,omitempty"`
	// Consent is the latest approval of a fleet file, and is empty once the fleet has changed.
	Consent *Consent `json:"consent,omitempty"`
	// Alone is for how long leaders have seen OnlyOneLeft. Release 4 did not time that.
	Alone time.Duration `json:"alone,omitempty"`
	// Freeze is the latest freeze, and is empty once that has ended.
	Freeze *api.Freeze `json:"freeze,omitempty"`
	Runs   Runs        `json:"runs,omitzero"`
	// BuriedHeads names the entries of other histories, which this one has taken all that it will from.
	BuriedHeads []plan.Head `json:"buried_heads,omitempty"`
	// Rejoined has the plans of other histories that a person has let HQ replace.
	Rejoined map[fleet.PlantID]plan.Runs `json:"rejoined,omitempty"`
	// Namesakes has the names that stand for other files in a plant than here.
	Namesakes map[fleet.PlantID]Namesakes `json:"namesakes,omitempty"`
	// Unconfirmed has the plants that have yet to show, since HQ opened, that all their plans are from this history.
	Unconfirmed map[fleet.PlantID]*Unconfirmed `json:"unconfirmed,omitempty"`
	// Rescue is set from a restore or a forced start until HQ opens.
	Rescue   *Rescue   `json:"rescue,omitempty"`
	Recovery *Recovery `json:"recovery,omitempty"`
	History  History   `json:"history"`
	// Past describes the archive, which has the versions and entries that have left the state.
	Past  past.Index `json:"past,omitzero"`
	index index
}

// FirstAdmin is the name of the token that a cluster is founded with.
const FirstAdmin = "admin"

// New returns the state of a cluster that has just been founded. It is the same on every replica.
func New(cluster string, admin plan.Digest) *State {
	return &State{
		Cluster: cluster,
		Fleet:   &fleet.File{Fleet: fleet.Fleet{Settings: fleet.DefaultSettings()}},
		Records: trust.Records{Tokens: map[string]api.Token{FirstAdmin: {Token: plan.Token{Name: FirstAdmin, Role: plan.Admin, Hash: admin}}}},
	}
}

// Rollout is one attempt to make a version good. Its Since is the epoch at which it started, and identifies it.
type Rollout struct {
	plan.Release
	// Spec is the rollout file, with the default waves filled in.
	Spec Spec `json:"spec"`
	// File is the hash of the file as it was given, by which a repeat is known.
	File  plan.Digest `json:"file"`
	Phase api.Phase   `json:"phase"`
	// DefaultWaves says that the file named no waves.
	DefaultWaves bool `json:"default_waves,omitempty"`
	// Unplanned says that it waits for a track that could begin it to run. Its waves and places are provisional until then.
	Unplanned bool `json:"unplanned,omitempty"`
	// Again says that the version had a rollout before this one.
	Again bool `json:"again,omitempty"`
	// PassedBefore says that one of those was promoted. Plants that send no labels then need no others beside them.
	PassedBefore bool `json:"passed_before,omitempty"`
	// PastFirst says that the file's first wave is left out, so that no line of this rollout is a first canary.
	PastFirst bool `json:"past_first,omitempty"`
	// Why says why it is paused or has ended.
	Why string `json:"why,omitempty"`
	// Began has the epoch at which each wave so far began. It is empty while the first waits for approval or a window.
	Began []plan.Epoch `json:"began,omitempty"`
	// Waiting lists the plants in which the current wave waits for a change window. Finished lists those that have had
	// their window for the promotion, which waits for others.
	Waiting  []fleet.PlantID `json:"waiting,omitempty"`
	Finished []fleet.PlantID `json:"finished,omitempty"`
	// Approved is the latest wave that a person has approved, and Waived the latest whose soak and evidence one waived.
	Approved int `json:"approved,omitempty"`
	Waived   int `json:"waived,omitempty"`
	// WaivedBy gave that waiver. It answers the holds up to the epoch WaivedAt, and what references had shown by then on the
	// lines in WaivedLosses and WaivedReferenceDoubts.
	WaivedBy              string         `json:"waived_by,omitempty"`
	WaivedAt              plan.Epoch     `json:"waived_at,omitempty"`
	WaivedLosses          []fleet.LineID `json:"waived_losses,omitempty"`
	WaivedReferenceDoubts []fleet.LineID `json:"waived_doubts,omitempty"`
	// WaivedWaves lists the waves that have passed on such a waiver.
	WaivedWaves []int `json:"waived_waves,omitempty"`
	// Cleared lists the lines that a doubt on their references does not hold, and LossAccepted those of them that a proven loss does not.
	Cleared      []fleet.LineID `json:"cleared,omitempty"`
	LossAccepted []fleet.LineID `json:"loss_accepted,omitempty"`
	// PausedOn is the ground on which the gate has paused it, and Overruled lists those that a person has resumed from.
	PausedOn  plan.Ground   `json:"paused_on,omitempty"`
	Overruled []plan.Ground `json:"overruled,omitempty"`
	// OwnPause says that only its starter has paused it, who may then resume it without a second person.
	OwnPause bool `json:"own_pause,omitempty"`
	// Untested lists the variants that no required node can compare before they serve. An approval lets them.
	Untested []plan.VariantName `json:"untested_variants,omitempty"`
	// Excused lists what an operator has freed from being required.
	Excused []fleet.Scope `json:"excused,omitempty"`
	// Skipped lists what an operator has taken out of the rollout. Unlike the file's exceptions, it may have run the version.
	Skipped []fleet.Scope `json:"skipped,omitempty"`
	// Age is how long leaders have timed it at least. Started cannot tell, since it is by another machine's clock.
	Age time.Duration `json:"age,omitempty"`
	// Departed has the epoch at which a line of each plant last left the fleet or a rollout of the version, after it had run that.
	Departed map[fleet.PlantID]plan.Epoch `json:"departed,omitempty"`
	// Shadowed covers the lines on which the version had yet to serve when it was cancelled or rolled back.
	Shadowed []fleet.Scope `json:"shadowed,omitempty"`
	// OnTrial covers the lines that had the version as their candidate when it was rolled back.
	OnTrial []fleet.Scope `json:"on_trial,omitempty"`
	// Reached covers every line that it has ever given the version to, and never shrinks. Without it, any line may have.
	Reached []fleet.Scope `json:"reached,omitempty"`
	Started time.Time     `json:"started"`
	Ended   time.Time     `json:"ended,omitzero"`
}

// Wave returns the current wave, counted from 1, or zero while the first waits for approval or a window.
func (r *Rollout) Wave() int { return len(r.Began) }

// reached covers the lines that it may have given its version to.
func (r *Rollout) reached() []fleet.Scope {
	if r.Wave() > 0 && len(r.Reached) == 0 {
		return []fleet.Scope{fleet.Everything}
	}
	return r.Reached
}

// sameRun reports whether two releases come from one rollout. Their SentBack and ReferenceDoubtCleared may differ.
func sameRun(a, b plan.Release) bool { return byAge(a, b) == 0 }

// NeedsApproval reports whether the next wave may not begin until a person approves it.
func (r *Rollout) NeedsApproval() bool {
	return r.Wave() < len(r.Spec.Waves) && r.Spec.Waves[r.Wave()].Approve && r.Approved <= r.Wave()
}

// Withdrawal records a rollback.
type Withdrawal struct {
	Epoch  plan.Epoch `json:"epoch"`
	Time   time.Time  `json:"time"`
	By     string     `json:"by"`
	Reason string     `json:"reason,omitempty"`
	// To is the version that the rollback named for the lines, if any.
	To plan.Version `json:"to,omitempty"`
	// Exposed covers the lines on which the version may have been running.
	Exposed []fleet.Scope `json:"exposed,omitempty"`
	// Confirmed covers the nodes that some leader has heard to be off the version, and those that never had it.
	Confirmed []fleet.Scope `json:"confirmed,omitempty"`
	// Finished is the epoch at which no node of the fleet had yet to confirm it, or zero.
	Finished plan.Epoch `json:"finished,omitempty"`
}

// Pace is how fast a line produces evidence, per hour.
type Pace struct {
	Parts   float64 `json:"parts"`
	Defects float64 `json:"defects"`
}

// Active returns the rollouts that have not ended, oldest first.
func (s *State) Active() []*Rollout {
	active := make([]*Rollout, 0, len(s.Targets))
	for v := range s.Targets {
		active = append(active, s.Rollouts[v])
	}
	slices.SortFunc(active, ByStart)
	return active
}

// ByStart orders rollouts, oldest first.
func ByStart(a, b *Rollout) int { return byAge(a.Release, b.Release) }

// IsWithdrawn reports whether HQ has rolled the version back.
func (s *State) IsWithdrawn(v plan.Version) bool {
	_, ok := s.Withdrawn[v]
	return ok
}

func (s *State) usable(plant fleet.PlantID, releases []plan.Release) []plan.Release {
	return without(releases, func(r plan.Release) bool {
		return s.IsWithdrawn(r.Version) || s.WithdrawnIn(plant, r.Version)
	})
}
