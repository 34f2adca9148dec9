// Package part holds all that is known of single parts: records of verdicts, labels, traces, and the messages and
// files that carry them. None of it may leave a plant, so HQ's code must not import this package.
package part

import (
	"time"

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
	// Version stamped the verdict, and Reject is that verdict.
	Version plan.Version
	Reject  bool
	// Other gave the second opinion OtherReject. It is empty if there was none, unless Failed is set.
	Other       plan.Version
	OtherReject bool
	// Candidate says which version is on trial. After promotion it is the newer of the two.
	Candidate Side
	// Rollout (the candidate's plan.Release.Since) and Wave are zero outside a rollout.
	Rollout plan.Epoch
	Wave    int
	// Late marks a part that the candidate scored after the deadline.
	Late bool
	// Failed marks a part that the candidate failed to score. The candidate is then Other, with no opinion;
	// Version is empty if no other version gave a verdict either.
	Failed bool
	// Reinspect is the flag that the verdict carried.
	Reinspect bool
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
func (r *Record) HasSecond() bool { return r.Other != "" && !r.Failed }
