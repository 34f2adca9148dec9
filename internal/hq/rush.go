package hq

import (
	"time"

	"kestrel/internal/hq/catchup"
)

// rush counts the agents whose plants are changing. While they are few, each may report at once, however large the fleet is.
type rush struct {
	// since has when each was counted, and order the same agents, oldest first.
	since map[catchup.Agent]time.Duration
	order []catchup.Agent
}

// gap notes an exchange, and returns the least time that the agent should leave before it reports the next change.
func (r *rush) gap(agent catchup.Agent, changed bool, now time.Duration) time.Duration {
	const (
		counts = 3 * time.Second
		// Up to 24 plants never wait. Beyond them, the leader gets about 250 such reports a second.
		freeAgents, perAgent = 48, 4 * time.Millisecond
	)
	for len(r.order) > 0 && now-r.since[r.order[0]] > counts {
		delete(r.since, r.order[0])
		r.order = r.order[1:]
	}
	if _, counted := r.since[agent]; changed && !counted {
		if r.since == nil {
			r.since = map[catchup.Agent]time.Duration{}
		}
		r.since[agent], r.order = now, append(r.order, agent)
	}
	return perAgent * time.Duration(max(0, len(r.order)-freeAgents))
}
