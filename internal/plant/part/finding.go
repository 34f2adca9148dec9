package part

import (
	"time"

	"kestrel/internal/fleet"
)

// Finding is what the labels of one part say to one model, taken together.
type Finding struct {
	// ID is in the form of NormalID, and Judged is by the node's clock.
	ID     string
	Judged time.Time
	Model  fleet.ModelName
	// Alone says that the id comes round within Rest, so its verdicts at other times are of other parts.
	Alone bool
	// Rejected says that some version of the model rejected the part, and RejectedElsewhere that one of another model did.
	Rejected, RejectedElsewhere bool
	// Views counts the part's verdicts, of all models. OnlyViews says that nothing else has changed since its last finding.
	Views     int
	OnlyViews bool
	// Unattributed says that the defect may be one that only another model could see.
	Unattributed bool
	Defective    bool
	Class        string
	// Confirmed says that a second look agrees with the label. Disputed says that it does not, that two labels
	// are at odds, or that the id has named other parts too.
	Confirmed, Disputed bool
	// Labels counts them, so that a later finding can be told from an earlier one.
	Labels int
	// History has the part's entries as JSON, unless that is one plain label. It outlasts them in a reference.
	History string
	// Received is when an agent took the newest of them.
	Received time.Time
}

// Together is how long after a part's first view the cameras of the same station may give theirs.
const Together = 2 * time.Second

// Same reports whether two verdicts for one id can be views of one part. Alone is as in Finding.
func Same(a, b time.Time, alone bool) bool {
	return a.UnixMilli() == b.UnixMilli() || !alone && a.Sub(b).Abs() <= Rest
}
