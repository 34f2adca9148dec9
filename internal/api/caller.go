package api

import (
	"kestrel/internal/plan"
)

// Caller is who a token belongs to, and how far the state that vouched for it has come.
type Caller struct {
	Name  string     `json:"name"`
	Role  plan.Role  `json:"role"`
	Epoch plan.Epoch `json:"epoch"`
	// Seq counts HQ's changes, those that leave the epoch alone too.
	Seq uint64 `json:"seq"`
	// NoMajority is set, with the cause, if no majority has vouched for the answer.
	NoMajority string `json:"no_majority,omitempty"`
	// Closed says that the cause is HQ's catching up with its plants.
	Closed bool `json:"closed,omitempty"`
}

// Outage is a heading for NoMajority.
func (c Caller) Outage() string {
	if c.Closed {
		return "HQ is closed"
	}
	return "HQ has no majority"
}
