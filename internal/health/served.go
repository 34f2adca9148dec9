package health

import (
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Served is what a withdrawn version did on one line. Its counts are rounded up to whole batches.
type Served struct {
	Line fleet.LineID `json:"line"`
	// Epoch is the lowest on any of its verdicts. Minutes is the time from the first of them to the last, rounded up.
	Epoch   plan.Epoch `json:"epoch"`
	Minutes int64      `json:"minutes"`
	// Suspect counts those of its passes that no other version, which is not withdrawn too, agreed with.
	Passed  int64 `json:"passed"`
	Suspect int64 `json:"suspect"`
}
