package reference

import (
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// The calls of a site agent to a node, which also answers PathImage.
const (
	// PathKept takes Parts, and gives a Holding.
	PathKept = "/references/v1/held"
	// PathRelease takes Parts whose images the node need hold no longer.
	PathRelease = "/references/v1/release"
)

// Part names a live part of a line, as one model saw it.
type Part struct {
	// ID is in the form of part.NormalID, and Judged is by the node's clock.
	ID     string          `json:"id"`
	Judged time.Time       `json:"judged"`
	Model  fleet.ModelName `json:"model,omitempty"`
	// Alone is as in part.Finding. A node of release 4 ignores it.
	Alone bool `json:"alone,omitempty"`
}

// Parts is a list of them.
type Parts struct {
	Parts []Part `json:"parts"`
}

// KeptImage is one view of a part whose images a node holds.
type KeptImage struct {
	Part
	Image    plan.Digest  `json:"image"`
	CaughtBy plan.Version `json:"caught_by,omitempty"`
	MissedBy plan.Version `json:"missed_by,omitempty"`
	JudgedBy plan.Version `json:"judged_by,omitempty"`
}

// KeptImages answers Parts. It has the views that the node holds of each, by the part's place in the list.
type KeptImages struct {
	Views map[int][]KeptImage `json:"views,omitempty"`
}
