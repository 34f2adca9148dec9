package node

import (
	"log/slog"

	"kestrel/internal/health"
	"kestrel/internal/platform/clock"
)

// tooSlow is what HQ hears of a candidate that a node has given up for its speed.
const tooSlow = "it is too slow for the line's parts, which the version before it has time for"

// giveUpIfTooSlow gives up a candidate that was late on the part or has refused it, if the good version beside it has time
// for all. It goes whole, since a stand-in for single parts would hide the overload. It needs n.mu, and reports whether it has.
func (n *node) giveUpIfTooSlow(j *job, late *opinion) bool {
	now, candidate, fallback := clock.Now(), late.slot, n.slots[n.duty(j.model).Fallback]
	if fallback == nil || !candidate.model.Workload().RelievedBy(fallback.model.Workload()) || !j.track.TooSlow(now, candidate.version) {
		return false
	}
	slog.Error("gave up a candidate: "+tooSlow, "version", candidate.version)
	n.vitals.failed(health.Failure{Version: candidate.version, Words: tooSlow})
	n.step(now)
	return true
}
