package health

import (
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Served is what a withdrawn version did on one line. Its counts are rounded up to whole batches.
// A line on which it gave no verdict has zero Minutes.
type Served struct {
	Line fleet.LineID `json:"line"`
	// Epoch is the lowest on any of its verdicts. Minutes is the time from the first of them to the last, rounded up.
	Epoch   plan.Epoch `json:"epoch"`
	Minutes int64      `json:"minutes"`
	// Suspect counts those of its passes that no other version, which is not withdrawn too, agreed with.
	Passed  int64 `json:"passed"`
	Suspect int64 `json:"suspect"`
	// Whole says that the agent has counted every record of the line's nodes, from the time in which the version could serve.
	Whole bool `json:"whole,omitempty"`
}

// Proof is the counts on which a plant proved, by itself, that a version must be withdrawn. They are levelled, and rounded.
type Proof struct {
	// Scope is the line or the plant, and Class is empty for all defects.
	Scope   fleet.Scope `json:"scope"`
	Class   string      `json:"class,omitempty"`
	Defects int64       `json:"labelled_defects"`
	// Lost counts the defects that only the version before it rejected, and Gained those that only this one did.
	Lost   int64 `json:"lost"`
	Gained int64 `json:"gained"`
	// Missed takes their place in a proof of a recall under min_recall.
	Missed int64 `json:"missed,omitempty"`
	// Good and Rejected are the only counts of a proof that it rejects more good parts than max_false_reject_rate allows.
	Good     int64 `json:"good_parts,omitempty"`
	Rejected int64 `json:"good_parts_rejected,omitempty"`
}
