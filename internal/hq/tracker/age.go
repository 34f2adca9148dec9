package tracker

import (
	"time"

	"kestrel/internal/api"
	"kestrel/internal/hq/rollout"
)

// ageStep is the most of a rollout's age that a change of leader loses. A lower age only makes the gate stricter.
const ageStep = 30 * time.Minute

// age returns the rollout's, by the leaders' own clocks.
func (w *watch) age(r *rollout.Rollout, now time.Duration) time.Duration {
	if w.started == nil {
		w.started = new(now - r.Age)
	}
	return now - *w.started
}

// ageDue returns the request that saves the age, if one is due.
func (w *watch) ageDue(r *rollout.Rollout, now time.Duration) []rollout.Request {
	if age := w.age(r, now); age >= r.Age+ageStep {
		return []rollout.Request{{By: api.ByGate, Command: rollout.NoteAge{Rollout: r.Release, Age: age}}}
	}
	return nil
}
