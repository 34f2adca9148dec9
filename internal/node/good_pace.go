package node

import (
	"time"

	"kestrel/internal/platform/clock"
)

// goodPace is how fast the version before a rollout's candidate worked. A node with one slot has no other comparison.
type goodPace struct {
	perPart time.Duration
	// next is when to measure it again.
	next time.Duration
}

// weighLateness notes in the job whether a candidate was late only because the line sends more parts than the good version
// could have judged either. A second opinion shows that by itself.
func (n *node) weighLateness(j *job) {
	n.mu.Lock()
	defer n.mu.Unlock()
	pace, model := &n.stream(j.model).goodPace, j.first.slot.model
	switch now := clock.Now(); {
	case j.isCandidate(j.first):
		j.overloaded = j.second == nil && j.late(j.first) && model.Workload().OverloadsToo(pace.perPart)
	case j.first.err == nil && now >= pace.next:
		*pace = goodPace{model.Workload().PerPart, now + time.Second}
	}
}
