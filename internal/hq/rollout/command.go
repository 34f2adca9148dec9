package rollout

import (
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
)

// Command is something to decide: one of the types in this file, or beside its rules.
type Command interface {
	decide(d *draft) error
}

// Publish names a model whose verified bytes a majority of replicas holds.
type Publish struct {
	Version  plan.Version
	Model    plan.Model
	Metadata map[string]string
}

// Republish gives a published model's bytes a new name, after a false alarm. It needs a reason.
type Republish struct{ From, Version plan.Version }

// DeleteModel frees the bytes of a version that no line can need.
type DeleteModel struct{ Version plan.Version }

// ApplyFleet replaces the roster. Initial becomes the good version of the new lines, and of those that have none.
// For a dry run, decide it and drop the change: the result's details are the diff.
type ApplyFleet struct {
	File    *fleet.File
	Initial plan.Version
	// Initials does the same for further model names.
	Initials []plan.Version `json:",omitempty"`
	// ShortenRetention says that the file is meant to delete records which a plant now keeps.
	ShortenRetention bool `json:",omitempty"`
	// Retire covers the lines and plants that the file is meant to stop.
	Retire []fleet.Scope `json:",omitempty"`
	// Idle covers what the leader knows not to be at work, and Serving the nodes that it knows to judge parts. They are no
	// part of the request, and may differ on a retry.
	Idle, Serving fleet.Scopes `json:"-"`
	// InUse has the model names in use on each line of which the leader knows that. It may differ too.
	InUse map[fleet.LineID][]fleet.ModelName `json:"-"`
}

// Start starts a rollout.
type Start struct{ Spec Spec }

// Pause keeps a rollout from advancing. Its gate can still roll it back.
type Pause struct{ Version plan.Version }

// Resume undoes a pause.
type Resume struct {
	Version plan.Version
	// Seen, unless zero, is the last change that the person knew of. A later pause is not theirs to undo.
	Seen uint64 `json:",omitempty"`
}

// Approve lets the next wave begin once the current one has passed.
type Approve struct{ Version plan.Version }

// Cancel ends a rollout without withdrawing its version.
type Cancel struct{ Version plan.Version }

// Excuse frees the nodes in a scope from being required, in this wave and later ones. It needs a reason.
type Excuse struct {
	Version plan.Version
	Scope   fleet.Scope
}

// Rollback withdraws a version for ever. To, if set, becomes the newest good version of the lines that it leaves.
type Rollback struct {
	Version, To plan.Version
	// Versions and Meta take the place of Version for a set: those named, and all that were published with that metadata.
	Versions []plan.Version    `json:",omitempty"`
	Meta     map[string]string `json:",omitempty"`
	// WithoutFallback goes ahead even if none of the version's lines has another good one.
	WithoutFallback bool `json:",omitempty"`
	// Evidence is what the gate has on the version's running rollout. It is no part of the request, and may differ on a retry.
	Evidence *gate.Evidence `json:"-"`
	// Stuck lists the lines that have no way off the version, since they have no other that works. It may differ too.
	Stuck []fleet.LineID `json:"-"`
	// unworded leaves out a set's advice, which takes longer than its decision.
	unworded bool
}

// Confirmed remembers who has confirmed a rollback, so that a new leader need not hear them again. On replaces what was
// remembered before. Count and Nodes are for the history.
type Confirmed struct {
	Version      plan.Version
	On           []fleet.Scope
	Count, Nodes int
	// Epoch is that of the state whose roster On was drawn from.
	Epoch plan.Epoch
}

// Judgement is the gate's decision on a wave. It is refused unless the rollout is still where the gate found it.
type Judgement struct {
	Rollout plan.Release
	Wave    int
	// Seq is that of the state that the gate read. An advance holds for no other.
	Seq      uint64
	Decision gate.Decision
	// Paces is what the wave measured.
	Paces map[fleet.LineID]Pace
	// Taken has, for the last wave, the lines that serve the release on HQ's lease.
	Taken map[fleet.LineID]plan.Epoch
}

// Heard brings in a plant's local decision.
type Heard struct {
	Plant fleet.PlantID
	Local plan.Local
	// Evidence is what HQ has of the counts, if the plant has stopped a running rollout on them.
	Evidence *gate.Evidence
}
