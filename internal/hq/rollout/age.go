package rollout

import (
	"time"

	"kestrel/internal/plan"
)

// NoteAge saves a running rollout's age for the next leader.
type NoteAge struct {
	Rollout plan.Release
	Age     time.Duration
}

func (c NoteAge) decide(d *draft) error { //nolint:unparam // Command needs the result
	d.unrecorded = true
	if r := d.Rollouts[c.Rollout.Version]; r != nil && r.Phase.Active() && r.Same(c.Rollout) && r.Age < c.Age {
		older := *r
		older.Age = c.Age
		d.save(&older)
	}
	return nil
}
