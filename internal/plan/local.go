package plan

import (
	"cmp"
	"slices"

	"kestrel/internal/fleet"
)

// Local is the effect of a decision that was taken without a majority of HQ. It holds only names, codes and numbers,
// and is all of a plant's decision that HQ hears.
type Local struct {
	Kind    LocalKind `json:"kind"`
	Version Version   `json:"version,omitempty"`
	// Rollout is the Since of the release that is Held, or that a DisagreementAlarm holds in shadow.
	Rollout Epoch `json:"rollout,omitempty"`
	// Wave is the wave in which a DisagreementAlarm went off. It stops binding once the rollout has passed that wave's gate.
	Wave int `json:"wave,omitempty"`
	// Line is the line that may stop, that a DisagreementAlarm holds in shadow, or whose counts proved a loss. Empty means the
	// plant as a whole. A rollback covers the whole plant, whichever line proved it.
	Line fleet.LineID `json:"line,omitempty"`
	// Ground is what the counts showed, for a CountsRollback or a DisagreementAlarm. Empty means GroundRecall.
	Ground Ground `json:"ground,omitempty"`
	// Class is the class of defect that the Ground concerns. Empty means all defects.
	Class string `json:"class,omitempty"`
	// Round is that of a Hold.
	Round int `json:"round,omitempty"`
	// Boot tells one permission from the next. It is the first of the decision's Permits.
	Boot uint64 `json:"boot,omitempty"`
}

// Finding words the ground, to follow the version's name.
func (l Local) Finding() string { return cmp.Or(l.Ground, GroundRecall).Words(l.Class) }

// Trips reports whether the decision holds a line in shadow during one wave of one run of a rollout.
func (l Local) Trips(line fleet.LineID, rollout Epoch, wave int) bool {
	return l.Kind == DisagreementAlarm && l.Rollout == rollout && l.Wave == wave && (l.Line == "" || l.Line == line)
}

// LocalKind says what a plant decided.
type LocalKind string

// The kinds of local decision.
const (
	// OperatorRollback withdraws the version in this plant. HQ holds its rollout.
	OperatorRollback LocalKind = "operator_rollback"
	// RepeatedRollback is an operator's rollback of a version that the plant's plan had withdrawn already. It ends nothing.
	RepeatedRollback LocalKind = "repeated_rollback"
	// CountsRollback withdraws the version in this plant on a proven loss. HQ rolls back the fleet, unless the proof
	// is from references and some line has no other version.
	CountsRollback LocalKind = "counts_rollback"
	// Remembered withdraws a version that some plan withdrew and the one in force does not. HQ rolls back the fleet, unless it has.
	Remembered LocalKind = "remembered"
	// Held sets a release aside on a line, or in the plant, until a plan lifts the Hold.
	Held LocalKind = "hold"
	// DisagreementAlarm returns a line, or all of the plant's, to shadow, because the candidate disagrees too often with the baseline.
	DisagreementAlarm LocalKind = "tripwire"
	// Suspension is an HQ replica's word that an operator has asked for a rollback which is not committed yet. Nodes
	// leave the version if they have another, and return to it if HQ refuses the request.
	Suspension LocalKind = "suspension"
	// AllowStop lets the line's nodes leave the version even if that empties the line.
	AllowStop LocalKind = "allow_stop"
	// StartNode lets a node serve although no other machine has vouched for its disk since it booted.
	StartNode LocalKind = "start_node"
	// WentBack is no decision but an alarm: a node on an old disk has stamped a lower epoch than in an earlier boot.
	WentBack LocalKind = "went_back"
)

// Withdraws reports whether the decision is a local rollback.
func (l Local) Withdraws() bool { return l.OwnRollback() || l.Kind == Remembered }

// OwnRollback reports whether the decision is a rollback for the plant's own reasons, and not one that it has from HQ.
func (l Local) OwnRollback() bool { return l.Kind == OperatorRollback || l.Kind == CountsRollback }

// Permission reports whether the decision allows something, and so is no stop order.
func (l Local) Permission() bool { return l.Kind == AllowStop || l.Kind == StartNode }

// Locals is a set of effects.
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
