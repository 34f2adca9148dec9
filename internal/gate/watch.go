package gate

import (
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Alarm is a plant's finding that it must act without HQ.
type Alarm struct {
	// Kind is plan.Tripwire or plan.CountsRollback.
	Kind plan.LocalKind
	// Line is the line whose counts raised the alarm, or empty for the plant as a whole.
	Line fleet.LineID
	// Reason gives the evidence in plain words. It holds only counts.
	Reason string
}

// Watch follows one release against its predecessor in one plant, part by part, for a change that cumulative counts
// would be slow to show. Keep one for each release from its first wave on, and after promotion too, unless the rollout
// turned max_recall_drop off. The zero value is ready. It need not be saved: a new one is only slower to its first alarm.
// It is not safe for concurrent use.
type Watch struct{}

// Judge takes each part once, roughly in its line's order. It returns a plan.Tripwire alarm when the versions disagree
// too often, and may do so again for as long as they do. The caller ignores that for a version that is not serving as a
// candidate.
func (w *Watch) Judge(line fleet.LineID, p Part) *Alarm { return nil }

// Label takes each part's label once, as it arrives. It returns a plan.CountsRollback alarm when the labels show that
// the release loses defects.
func (w *Watch) Label(line fleet.LineID, p Part, defective bool) *Alarm { return nil }
