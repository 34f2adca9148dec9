package ledger

import (
	"cmp"
	"path/filepath"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/durable"
)

const ageFormat = 1

// agePath is in the index's folder, so that the file goes when the index does. Loading the index removes it.
func (l *Ledger) agePath() string { return filepath.Join(l.Dir, indexName, "age") }

// age advances the running time. Only that makes anything expire, since a wall clock may be wrong by years.
func (l *Ledger) age() {
	now := clock.Now()
	l.state.Age += now - l.agedAt
	l.agedAt = now
	l.index.SetAge(l.state.Age, cmp.Or(l.retention(), fleet.DefaultRetention))
}

// saveAge saves the running time whenever the run's length has doubled. With checkpoints alone, an agent that is always
// killed within its first minute would never grow older, and so would expire nothing.
func (l *Ledger) saveAge() {
	last := max(l.ageSavedAt, l.loadedAt)
	if l.agedAt-last < max(last-l.loadedAt, tick) || l.checkFolder() != nil {
		return
	}
	l.ageSavedAt = l.agedAt
	_ = durable.Save(l.agePath(), ageFormat, l.state.Age) // or else records stay a little longer
}

// savedAge is zero if the file is missing or damaged.
func (l *Ledger) savedAge() (age time.Duration) {
	_ = durable.Load(l.agePath(), ageFormat, &age)
	return age
}
