package api

import "kestrel/internal/fleet"

// SkipRequest takes lines out of a running rollout.
type SkipRequest struct {
	Options
	Scope fleet.Scope `json:"scope" doc:"A plant or a line."`
}
