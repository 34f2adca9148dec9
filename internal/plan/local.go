package plan

import (
	"slices"

	"kestrel/internal/fleet"
)

// Local is a decision that a plant took without HQ.
type Local struct {
	Kind    LocalKind `json:"kind"`
	Version Version   `json:"version,omitempty"`
	// Rollout identifies the rollout that a Tripwire holds in shadow.
	Rollout Epoch `json:"rollout,omitempty"`
	// Wave is the wave in which a Tripwire went off. It stops binding once the rollout has passed that wave's gate.
	Wave int `json:"wave,omitempty"`
	// Line is the line that may stop, or the line whose counts raised the alarm. Empty means the plant as a whole.
	Line fleet.LineID `json:"line,omitempty"`
	// Boot is the one boot of one node that a StartNode vouches for.
	Boot uint64 `json:"boot,omitempty"`
}

// LocalKind says what a plant decided.
type LocalKind string

// The kinds of local decision.
const (
	// OperatorRollback withdraws the version in this plant. HQ holds its rollout.
	OperatorRollback LocalKind = "operator_rollback"
	// CountsRollback withdraws the version in this plant on a proven loss. HQ rolls back the fleet.
	CountsRollback LocalKind = "counts_rollback"
	// Remembered withdraws a version that some plan withdrew and the one in force does not. HQ rolls back the fleet, unless it has.
	Remembered LocalKind = "remembered"
	// Tripwire returns the plant's lines to shadow, because the candidate disagrees too often with the incumbent.
	Tripwire LocalKind = "tripwire"
	// AllowStop lets the line's nodes leave the version even if that empties the line.
	AllowStop LocalKind = "allow_stop"
	// StartNode lets a node serve although not every agent has answered it since it booted.
	StartNode LocalKind = "start_node"
)

// Withdraws reports whether the decision is a local rollback.
func (l Local) Withdraws() bool {
	return l.Kind == OperatorRollback || l.Kind == CountsRollback || l.Kind == Remembered
}

// Locals is a set that only grows, so that any two copies merge without conflict.
type Locals []Local

// Missing returns the members of other that the set lacks.
func (s Locals) Missing(other Locals) Locals {
	var missing Locals
	for _, l := range other {
		if !slices.Contains(s, l) && !slices.Contains(missing, l) {
			missing = append(missing, l)
		}
	}
	return missing
}

// Withdrawn reports whether the plant has rolled the version back.
func (s Locals) Withdrawn(v Version) bool {
	return slices.ContainsFunc(s, func(l Local) bool { return l.Withdraws() && l.Version == v })
}
