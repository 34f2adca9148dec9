package api

import (
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Hold is a line, a plant or the fleet, on which the version before a suspected one serves until labels decide.
type Hold struct {
	Obstacle
	Version plan.Version `json:"version"`
	Since   time.Time    `json:"since,omitzero"`
	Age     float64      `json:"age_s"`
	// Routine marks a line that only waits for its first labels. Nothing speaks against the version there.
	Routine bool `json:"routine,omitempty"`
	// NeedsPerson says that a day's labels have not decided it.
	NeedsPerson bool `json:"needs_person,omitempty"`
	// Suspects has the nodes and variants that alone show the loss, once labels tell them from the others.
	Suspects plan.Suspects `json:"suspects,omitempty"`
}

// Name adds those of the suspects that the hold is about.
func (h *Hold) Name(all plan.Suspects) {
	h.Suspects = all.Under(h.Version, h.Scope)
	h.Reason += h.Suspects.Words()
}

// LiftRequest ends holds without the labels that they wait for.
type LiftRequest struct {
	Options
	Scope fleet.Scope `json:"scope" doc:"A line, a plant with its lines, or * for all holds of the version."`
	Seen  uint64      `json:"seen_seq,omitempty" doc:"Refuse if a hold has begun there since the history's entry with this number."`
}
