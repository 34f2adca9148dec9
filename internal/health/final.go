package health

import "kestrel/internal/plan"

// FinalTotals has all of a plant's tallies of a release that has ended, once it counts no more labels for it.
// An agent repeats them until HQ has committed them.
type FinalTotals struct {
	Version plan.Version `json:"version"`
	Rollout plan.Epoch   `json:"rollout"`
	Tallies []Tally      `json:"tallies,omitempty"`
}
