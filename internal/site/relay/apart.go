package relay

import (
	"slices"
	"time"

	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

// Agents that do not hear each other may still share nodes. Those tell each what the other downloads, and carry the bytes.

// relaySlack is how late a node's word of the other agent may be before this one turns to HQ.
const relaySlack = time.Second

// relayedOtherAgent is what nodes have said of the other agent, as of heard. moved is when that last changed, and by expires
// newer word is due.
type relayedOtherAgent struct {
	poll.AgentDownload
	heard, moved, expires time.Duration
	// awaited is the last download that it was given until beginsBy to begin.
	awaited  plan.Version
	beginsBy time.Duration
	// unshared is a download that the nodes have failed to bring from it.
	unshared plan.Version
}

func (a *Agent) apart(now time.Duration) bool {
	for _, p := range a.otherAgents {
		if !p.alive(now) || p.said.Boot == 0 {
			return true
		}
	}
	return false
}

// download returns what nodes are to tell the other agent, or nil.
func (a *Agent) download(now time.Duration) *poll.AgentDownload {
	if !a.apart(now) {
		return nil
	}
	_, connected := a.Link(now)
	d := &poll.AgentDownload{Idle: connected && !a.stock.pulling}
	if a.stock.pulling && a.stock.fetch.Trouble == "" {
		d.Pulling = a.stock.fetch
	}
	return d
}

func (a *Agent) hearOfOtherAgent(now time.Duration, h WaitingPoll) {
	r, d := &a.stock.relayed, h.poll.OtherAgent
	if d == nil {
		return
	}
	heard := now - max(0, d.Age)
	// The node's next word waits out a poll at the other agent, and then one at this agent.
	r.expires = max(r.expires, heard+2*a.pollWait(h)+relaySlack)
	if heard <= r.heard {
		return
	}
	if d.Pulling != r.Pulling {
		r.moved = now
	}
	r.AgentDownload, r.heard = *d, heard
}

// yieldsThroughNodes reports whether the other agent, which this one does not hear, brings the download into the plant.
func (a *Agent) yieldsThroughNodes(now time.Duration, number int) bool {
	r, mine := &a.stock.relayed, a.stock.fetch
	if r.awaited != mine.Version {
		r.awaited, r.beginsBy, r.moved = mine.Version, now+otherAgentSilence, now
	}
	switch {
	case now >= r.expires:
		return false
	case mine.Trouble == health.SourceFailing && (a.isGood(mine.Version) || now-r.moved >= otherAgentStall):
		// No node passes the bytes on, and a rollback may be waiting for them.
		r.unshared = mine.Version
		return false
	case mine.Version == r.unshared:
		return false
	case r.Idle && number < a.number && r.heard < r.beginsBy:
		return true
	case r.Pulling.Version == mine.Version && r.Pulling.Slow != mine.Slow && a.movesToFaster(now, true):
		return mine.Slow
	}
	return slices.Contains(r.OnDisk, mine.Version) || r.Pulling.Version == mine.Version && (number < a.number || !a.stock.pulling)
}
