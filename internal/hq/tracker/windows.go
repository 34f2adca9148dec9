package tracker

import (
	"time"
)

// SetWall gives the tracker a reading of the leader's wall clock. Only change windows go by it.
func (t *Tracker) SetWall(wall time.Time, now time.Duration) { t.wallAtZero = wall.Round(0).Add(-now) }

func (t *Tracker) wall(now time.Duration) time.Time { return t.wallAtZero.Add(now) }
