package health

import (
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// References is what one agent knows of one track's reference set: images whose truth is known, on which nodes score a
// candidate and the version before it. An agent's later entry for a track replaces its earlier one.
type References struct {
	Line  fleet.LineID    `json:"line"`
	Model fleet.ModelName `json:"model,omitempty"`
	// Size counts the images in the set, and Defects the defective ones. They leave the plant rounded down to whole batches.
	Size    int64 `json:"size,omitempty"`
	Defects int64 `json:"defects,omitempty"`

	// Rollout is the epoch at which the rollout of the line's candidate started. While the line has no candidate it is
	// zero, and so are the fields below.
	Rollout plan.Epoch       `json:"rollout,omitempty"`
	Outcome ReferenceOutcome `json:"outcome,omitempty"`
	Counts  ReferenceCounts  `json:"counts,omitzero"`
	// OfClass says that the doubt is about one class of defect. Class names it, if the fleet file does.
	OfClass bool   `json:"of_class,omitempty"`
	Class   string `json:"class,omitempty"`
	// Waits says why the scoring stands still, if it does. Its words follow the line's name.
	Waits Cause `json:"waits,omitempty"`
}

// ReferenceOutcome is what a line's references say of a candidate.
type ReferenceOutcome string

// The outcomes. Only ReferencesLoss can come before the whole set is scored.
const (
	// ReferencesScoring keeps the candidate from serving on the line.
	ReferencesScoring ReferenceOutcome = "scoring"
	// ReferencesTooFew leaves the line to live labels, like one with no set.
	ReferencesTooFew ReferenceOutcome = "too_few"
	// ReferencesPassed rules out a loss on the images. They may be stale, so the line still needs live labels.
	ReferencesPassed ReferenceOutcome = "passed"
	// ReferencesDoubt holds the line and its wave until it passes on its own live labels, or a person decides.
	ReferencesDoubt ReferenceOutcome = "doubt"
	// ReferencesLoss is proven on master images. It holds the line and its wave until a person decides.
	ReferencesLoss ReferenceOutcome = "loss"
)

// Objects reports whether the images speak against the candidate.
func (o ReferenceOutcome) Objects() bool { return o == ReferencesDoubt || o == ReferencesLoss }

// ReferenceCounts sorts the images that both versions have scored by how they came into the set.
type ReferenceCounts struct {
	// Imported came from a person. Earlier was collected because a version before the baseline rejected it, and
	// Baseline because the baseline did and no earlier one.
	Imported ReferenceGroup `json:"imported,omitzero"`
	Earlier  ReferenceGroup `json:"earlier,omitzero"`
	Baseline ReferenceGroup `json:"incumbent,omitzero"`
	// Left counts the images that have yet to be scored. It and Unreadable leave the plant rounded to whole batches.
	Left int64 `json:"left,omitempty"`
	// Unreadable counts those that the baseline cannot score, and imported ones whose images are lost. They count nowhere else.
	Unreadable int64 `json:"unreadable,omitempty"`
	// Failed counts the images that the baseline scored and the candidate could not.
	Failed int64 `json:"failed,omitempty"`
	// FalseRejects is how many of the line's rejects were labelled good for every hundred that were labelled defective,
	// while the set was collected. The more there were, the more of the collected defects are wrongly labelled.
	FalseRejects int64 `json:"false_rejects_per_100_defects,omitempty"`
	// Uses is the number of other candidates that the set's defects have been scored for, on average.
	Uses int64 `json:"uses,omitempty"`
}

// ReferenceGroup counts the images of one origin.
type ReferenceGroup struct {
	Defective Opinions `json:"defective,omitzero"`
	Good      Opinions `json:"good,omitzero"`
}

// Opinions sorts images by which versions rejected them.
type Opinions struct {
	Both          int64 `json:"both,omitempty"`
	OnlyBaseline  int64 `json:"only_incumbent,omitempty"`
	OnlyCandidate int64 `json:"only_candidate,omitempty"`
	Neither       int64 `json:"neither,omitempty"`
}

// Count adds n images that the versions reject or pass as given.
func (o *Opinions) Count(candidateRejects, baselineRejects bool, n int64) {
	switch {
	case candidateRejects && baselineRejects:
		o.Both += n
	case baselineRejects:
		o.OnlyBaseline += n
	case candidateRejects:
		o.OnlyCandidate += n
	default:
		o.Neither += n
	}
}

// Total returns the number of images.
func (o Opinions) Total() int64 { return o.Both + o.OnlyBaseline + o.OnlyCandidate + o.Neither }

// Scored returns the number of images that the candidate has been tried on.
func (c *ReferenceCounts) Scored() int64 {
	n := c.Failed
	for _, g := range [...]*ReferenceGroup{&c.Imported, &c.Earlier, &c.Baseline} {
		n += g.Defective.Total() + g.Good.Total()
	}
	return n
}

// Blocks reports whether the outcome keeps a line from a version, given what has been answered there. A doubt that is cleared
// says nothing of a loss that further images prove.
func (o ReferenceOutcome) Blocks(doubtCleared, lossAccepted bool) bool {
	return o == ReferencesDoubt && !doubtCleared || o == ReferencesLoss && !lossAccepted
}
