package gate

import (
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Label is what an inspector found.
type Label uint8

// The labels.
const (
	Unlabelled Label = iota
	Good
	Defective
)

// LabelOf returns the label of a part that an inspector has seen.
func LabelOf(defective bool) Label {
	if defective {
		return Defective
	}
	return Good
}

// Trial names the two versions that a part compares. New is empty for a part of a rollout that only the old version saw,
// and Old where no second opinion was due.
type Trial struct {
	New, Old plan.Version
	// Rollout is zero outside one.
	Rollout plan.Epoch
}

// Observation is all that the gate needs to know of one part. The zero value is no part.
type Observation struct {
	Line fleet.LineID
	Trial
	// Epoch is that of the node that judged it, and Wave the rollout's wave, or zero outside one.
	Epoch plan.Epoch
	Wave  int
	// At is when the part was first judged, as near to the plant's time as is known. It must not change afterwards.
	At time.Time
	// Behind is how far the earliest time in its records, which is by a node's own clock, lies before that.
	Behind time.Duration
	// Steady is At in milliseconds on a clock of the agent's that is never set.
	Steady int64
	// Shadow says that the baseline gave the verdict.
	Shadow bool
	// Machine is only for a part that some version rejected.
	Machine Machine

	// Candidate is the newer version's opinion, also after promotion. A version rejects a part if it rejects any view.
	// A node that a wave keeps on the baseline gives only Baseline, and one with no second opinion only Candidate.
	Candidate, Baseline Opinion
	// Late says that the candidate scored the part after the deadline, and Failed that it was asked and gave no score.
	Late, Failed bool
	// BaselineLate says that the baseline did either.
	BaselineLate bool
	// OverCap says that the cap left each of the baseline's rejects of it unmarked, since other parts had higher scores.
	OverCap bool
	// Views counts the verdicts on it that have come so far.
	Views int
	// Label is the first label, or its latest correction, and SecondLook that of another inspector.
	Label, SecondLook Label
	// Class is the kind of defect, as the fleet file names it, or empty.
	Class string
}

// Opinion is what one version said of a part.
type Opinion uint8

// The opinions. A version that did not score the part, or failed to, has none.
const (
	NoOpinion Opinion = iota
	Pass
	Reject
)

// OpinionOf returns the opinion of a version that scored a part.
func OpinionOf(reject bool) Opinion {
	if reject {
		return Reject
	}
	return Pass
}

// Reinspect reports whether a verdict asks for its part to be inspected: it passes what the other version rejects.
func Reinspect(verdict, second Opinion) bool { return verdict == Pass && second == Reject }
