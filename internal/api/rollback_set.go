package api

import "kestrel/internal/plan"

// MaxRollbackSet is the most versions that one rollback withdraws, and MaxRollbacksAsked the most whose progress one call gives.
const (
	MaxRollbackSet    = 2000
	MaxRollbacksAsked = 100
)

// RollbackSet selects versions that go back as one change.
type RollbackSet struct {
	Versions []plan.Version    `json:"versions,omitempty" maxItems:"2000"`
	Meta     map[string]string `json:"meta,omitempty" doc:"Adds every version that was published with all of this metadata."`
	// WithoutFallback is as in RollbackRequest.
	WithoutFallback bool `json:"without_fallback,omitempty" doc:"Go ahead even if none of the set's lines has a good version outside it."`
}

// RollbackSetRequest withdraws a set of versions.
type RollbackSetRequest struct {
	Options
	RollbackSet
}

// RollbackSetResult is the answer to that.
type RollbackSetResult struct {
	Result
	// Versions lists the set, with those that had been withdrawn before.
	Versions []plan.Version `json:"versions"`
}
