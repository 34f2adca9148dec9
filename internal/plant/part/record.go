// Package part holds all that is known of single parts: records of verdicts, labels, traces, and the messages and
// files that carry them. None of it may leave a plant, so HQ's code must not import this package.
package part

import (
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// MaxID is the longest part id in bytes. It is the camera port's limit too, so every judged part can be traced and labelled.
const MaxID = 1024

// Side names one of the two versions in a Record.
type Side uint8

// The sides.
const (
	// NoSide is for a part that no candidate saw.
	NoSide Side = iota
	// VerdictSide is the version that stamped the verdict.
	VerdictSide
	// OtherSide is the version that gave the second opinion, as the candidate does in a shadow wave.
	OtherSide
)

// Record is one judged part.
type Record struct {
	// ID is the station's name for the part. A part without one is counted and traced, but can take no label.
	ID string
	// Time is the node's wall clock. It is kept to the millisecond.
	Time  time.Time
	Epoch plan.Epoch
	// Model is the name under which the station asked.
	Model fleet.ModelName
	// Version stamped the verdict, and Reject is that verdict.
	Version plan.Version
	Reject  bool
	// Variant and OtherVariant are those of Version and Other that were asked, if they have variants. Runner names the one
	// that Version brought, if any.
	Variant, OtherVariant plan.VariantName
	Runner                string
	// Score is the number that Version held against its threshold. Scored is false if there is none: no version gave a
	// verdict, or the record is older than format 2.
	Score  float32
	Scored bool
	// Other is the version whose second opinion was due, if any. OtherReject is that opinion, if HasSecond.
	Other       plan.Version
	OtherReject bool
	// Skipped says that Other was not asked, because the node had no time for it. The choice did not depend on the part.
	Skipped bool
	// Candidate says which version is on trial. After promotion it is the newer of the two.
	Candidate Side
	// Rollout (the candidate's plan.Release.Since) and Wave are zero outside a rollout.
	Rollout plan.Epoch
	Wave    int
	// Late marks a part that the candidate scored after the deadline, and BaselineLate one that the version not on
	// trial did. Both count from the part's arrival, so where both versions scored it, they met the same load.
	// If no candidate saw the part, the baseline is Version.
	Late, BaselineLate bool
	// Failed marks a part that the candidate failed to score. The candidate is then Other, with no opinion;
	// Version is empty if no other version gave a verdict either.
	Failed bool
	// BaselineFailed marks a part that the version not on trial was asked for and failed to score. Together with
	// Failed it points at the frame, and not at a model.
	BaselineFailed bool
	// Reinspect is the flag that the verdict carried.
	Reinspect bool
	// Untrusted says that the opinions say nothing of the versions, as after a change of the node's runner or on a
	// blank frame. The part is traced like any other, and is no evidence for or against a version.
	Untrusted bool
	// OverCap says that Other rejected this pass, and that the cap left it unmarked in favour of parts with higher scores.
	OverCap bool
}

// CandidateVersion returns the version on trial, or "".
func (r *Record) CandidateVersion() plan.Version {
	switch r.Candidate {
	case VerdictSide:
		return r.Version
	case OtherSide:
		return r.Other
	}
	return ""
}

// HasSecond reports whether a second version gave its opinion.
func (r *Record) HasSecond() bool {
	return r.Other != "" && !r.Skipped && !r.Failed && !r.BaselineFailed
}
