// Package gate turns counts of parts and labels into a decision on a new version.
//
// Any evidence may hold a version, which can be undone. Only a sum of labels since a known start, with exact counts of the
// parts that went unlabelled, may clear or withdraw it.
//
// A plant feeds a Watch with every part. The watch judges the plant and its lines, and gives the tallies that may leave
// the plant. During a rollout HQ collects those in a Pool, which decides on each wave, and afterwards it judges them as
// a Fleet. Every test is a bet that may be looked at as often as one likes. README.md has the formulas.
//
// The package does no I/O and reads no clock: freshness, required nodes and soak are for its callers to check.
package gate

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// Outcome is what a gate decides.
type Outcome int

// The outcomes. The zero value is the safe one.
const (
	Wait Outcome = iota
	Advance
	// RollBack withdraws the version for ever.
	RollBack
	// Pause holds the rollout until a person resumes or ends it.
	Pause
	// Cancel ends the rollout and returns its lines to their good versions. The version may be tried again.
	Cancel
)

var outcomeNames = [...]string{"wait", "advance", "roll_back", "pause", "cancel"}

func (o Outcome) String() string { return outcomeNames[o] }

// MarshalText implements encoding.TextMarshaler.
func (o Outcome) MarshalText() ([]byte, error) { return []byte(o.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (o *Outcome) UnmarshalText(text []byte) error {
	i := slices.Index(outcomeNames[:], string(text))
	if i < 0 {
		return fmt.Errorf("%.40q is not a gate's outcome", text)
	}
	*o = Outcome(i)
	return nil
}

// Input is all that a gate knows of a rollout, besides its tallies.
type Input struct {
	// VariantsAwaited says which variant has yet to pass on its own parts, if the wave waits for one.
	VariantsAwaited string
	Version         plan.Version
	Criteria        plan.Criteria
	// Waves lists all of the rollout's waves, those still to come too.
	Waves []Wave
	// Wave is the current wave, counted from 1.
	Wave int
	// PassedBefore says that an earlier rollout has judged the version's recall.
	PassedBefore bool
	// Age is the time since the rollout started.
	Age time.Duration
	// Lines lists the lines that the rollout has reached, or that the current wave's passing gives the version to.
	Lines []Line
	// Holds lists those that stand on the rollout's release, and Lifted the last that was lifted of each scope and class.
	Holds, Lifted []plan.HoldRecord
	// BeyondLabels lists those of Holds that are from an earlier release, and that no labels can lift any more.
	BeyondLabels []plan.Hold
	// Suspects lists the nodes that alone show a loss, as their plants have reported.
	Suspects plan.Suspects
	// Trips lists the lines and plants that an agent of release 3 has taken back to shadow for the wave.
	Trips []fleet.Scope
	// Overruled lists the grounds of the pauses that a person has resumed from.
	Overruled []plan.Ground
	// References has what the plants have reported of the candidate on each line's reference images.
	References map[fleet.LineID]health.References
	// Queue lists the plants that run the candidate in shadow and send labels, in the order in which they would serve it if
	// all had passed. Admit is how many of them the next wave takes, and so how many must pass before it begins.
	Queue []fleet.PlantID
	Admit int
	// Awaited names a plant whose tallies a new leader is about to get. Until then nothing is decided on the fleet's totals.
	Awaited fleet.PlantID
	// Unheard has the last committed totals of the plants whose tallies are overdue. They count only against a rollback, or for one.
	Unheard []health.Tally
}

// Line is a line that the gate must account for.
type Line struct {
	ID fleet.LineID
	// First is the wave that brought the candidate to it.
	First int
	// Shadow marks a line on which the candidate has yet to serve.
	Shadow bool
	// Queued marks a line that stays in shadow until its plant is admitted. A doubt about it holds back only that plant.
	Queued bool
	// ServesNext says that the next wave lets it serve, if that takes its plant.
	ServesNext bool
	// Optional marks a line that no wave requires. It can take the version late, under a hold of its own.
	Optional bool
	// Excused says that a person has ended the wait for it, and Withdrawn that its plant has rolled the version back.
	Excused, Withdrawn bool
	// Split marks a line with no second opinion, some of whose nodes keep the baseline until the rollout ends.
	Split bool
	// NoLabels marks a line of a plant that sends none.
	NoLabels bool
	// Loaded says that one of its nodes has the candidate, and so can score its references.
	Loaded bool
	// Cleared says that a doubt of its references no longer holds it, and LossAccepted that a proven loss does not.
	Cleared, LossAccepted bool
	// Idle marks a line that has long judged no part, and Unlabelled one that has long worked without a label that counts.
	Idle, Unlabelled bool
	// OwesVariants says that it has several variants, and that its plant has yet to find its labels to cover each.
	OwesVariants bool
	// BadFrames says that its watch has an alarm on its frames.
	BadFrames bool
	// Unheard says that HQ's leader has no counts of its plant, and cannot tell whether there are any.
	Unheard bool
}

// Wave says who must give evidence in a wave.
type Wave struct {
	// Shadow marks a wave in which the baseline gives the verdicts.
	Shadow bool
	// Probe marks a first wave that only shows that the candidate loads and keeps time. The next one puts the whole fleet
	// in shadow, so the labels of all waves count for the fleet.
	Probe bool
	// Strata are the required lines in the first wave, and the wave's plants in later ones.
	// Lines in no stratum still count towards the wave as a whole.
	Strata []Stratum
}

// Stratum is a line or plant that must pass by itself, so that the others' results cannot hide its own.
type Stratum struct {
	// Scope is the line or the plant. The tallies of every line in it count towards the stratum.
	Scope fleet.Scope
	// NoLabels marks a plant that sends no labels. Only its lateness is tested.
	NoLabels bool
}

// Decision is an outcome, with why.
type Decision struct {
	Outcome Outcome `json:"outcome"`
	// Reason is one clause in plain words, and is never empty.
	Reason string `json:"reason"`
	// Ground is what a pause is for. A person who resumes the rollout overrules it.
	Ground   plan.Ground `json:"ground,omitempty"`
	Evidence Evidence    `json:"evidence"`
	// Cleared lists the lines whose references leave a doubt, and whose own labels have answered it.
	Cleared []fleet.LineID `json:"-"`
	// Untried lists the lines that an advance must hold, since their own labels have yet to rule out a gross loss.
	Untried []fleet.LineID `json:"-"`
	// Owing lists all lines whose labels have yet to do that, also those for which the wave waits.
	Owing []fleet.LineID `json:"-"`
	// Blocking lists the holds that keep the wave from passing.
	Blocking []plan.Hold `json:"-"`
}

// OnlyLacksLabels reports whether the gate waits for nothing but the labelled defects that its evidence says are missing.
func (d Decision) OnlyLacksLabels() bool {
	e := d.Evidence
	stuck := func(f Finding) bool { return !f.Passed && f.Missing == 0 }
	otherwiseHeld := func(b Basis) bool {
		return b.NeedsPerson || b.BlocksWave && slices.ContainsFunc(b.Lines, func(line fleet.LineID) bool { return e.Short[line] == 0 })
	}
	return d.Outcome == Wait && e.Missing+len(e.Short) > 0 && !stuck(e.Whole) && !slices.ContainsFunc(e.Strata, stuck) &&
		!slices.ContainsFunc(e.Bases, otherwiseHeld)
}

// CanJudge reports whether the criteria could ever pass a stratum that sends labels, and if not, what to set.
// compares says whether any of its lines runs both versions.
func CanJudge(c plan.Criteria, compares bool) error {
	switch {
	case c.MinRecall != nil || c.MaxRecallDrop != nil && compares:
		return nil
	case c.MaxRecallDrop == nil:
		return errNoRecallCriterion
	default:
		return errNoSecondOpinion
	}
}

var (
	errNoRecallCriterion = errors.New("max_recall_drop and min_recall cannot both be off")
	errNoSecondOpinion   = errors.New("its nodes have one slot, so they cannot compare two versions: set min_recall in the gate")
)
