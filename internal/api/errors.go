package api

import "errors"

// A call fails with a *wire.Error if HQ refused it, and otherwise with one of these.
var (
	// ErrOutcomeUnknown marks a change that HQ may or may not have made. Any other error means that it was not made.
	ErrOutcomeUnknown = errors.New("the outcome is unknown")
	// ErrUnavailable marks a call that no replica could serve: none answered, or those that did have no majority.
	ErrUnavailable = errors.New("HQ is unavailable")
)
