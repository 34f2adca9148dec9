package relay

import (
	"slices"

	"kestrel/internal/health"
)

// NoteTallies takes the plant's tallies when a new total may leave. A missed defect may be the one that proves a loss at HQ,
// so it waits for no pace.
func (a *Agent) NoteTallies(tallies []health.Tally) {
	if a.link.hasNewMisses(tallies) {
		a.urgent++
	}
}

// hasNewMisses is false until the leader has had the plant's counts, or a new one would get the whole fleet's at once.
func (l *link) hasNewMisses(tallies []health.Tally) bool {
	return l.counted != nil && slices.ContainsFunc(tallies, func(t health.Tally) bool {
		return t.Counts.Misses() > new(l.tallies[t.Key]).Counts.Misses()
	})
}
