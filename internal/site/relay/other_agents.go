package relay

import (
	"reflect"
	"slices"
	"time"

	"kestrel/internal/plant/poll"
	"kestrel/internal/platform/build"
)

const (
	// OtherAgentPollWait is the longest that an agent holds the other's question.
	OtherAgentPollWait = time.Second
	// otherAgentSilence is how long the other agent may be silent before this one stops counting on it for downloads.
	otherAgentSilence = 2*OtherAgentPollWait + OtherAgentPollWait/2
	// otherAgentStall is how long its download may stand still, and feed nothing, before this agent takes over.
	otherAgentStall = 30 * time.Second
)

type otherAgent struct {
	said  poll.OtherAgent
	heard time.Duration
	// moved is when its download last changed.
	moved time.Duration
	lost  bool
	// leadsUntil is until when it is left the download, whatever has been heard of it.
	leadsUntil time.Duration
}

// Tell returns what to say to another agent. Its Seq changes when that agent should hear it at once.
func (a *Agent) Tell(now time.Duration, to int) poll.OtherAgent {
	memory := &a.memory
	_, connected := a.Link(now)
	said := poll.OtherAgent{
		Boot: a.boot, Seq: a.told.Seq, Epoch: memory.Epoch(), Level: build.Level,
		Orders: memory.Orders, SavedOrders: a.saved.Memory.Orders.IDs(), AuditSum: memory.auditSum, SavedAuditSum: a.saved.Memory.auditSum,
		OnDisk: a.stock.onDisk, Fetch: a.stock.fetch, Connected: connected, Pulling: a.stock.pulling,
	}
	if a.told.Fetch.Have = said.Fetch.Have; !reflect.DeepEqual(a.told, said) {
		said.Seq++
	}
	a.told = said
	if p := a.otherAgents[to]; p != nil && p.said.Boot != 0 {
		if p.said.Epoch < said.Epoch && (p.said.Level > 0 || !memory.Signed.InSections()) {
			said.Plan = memory.Signed
		}
		said.Orders = said.Orders.Without(p.said.SavedOrders)
		if p.said.AuditSum != said.AuditSum {
			said.Audit = memory.Audit
		}
	}
	return said
}

// HearOtherAgent takes what another agent says. A plan that it shows goes to Take first, and its orders to Obey.
func (a *Agent) HearOtherAgent(now time.Duration, from int, said poll.OtherAgent) {
	p := a.otherAgents[from]
	if p == nil || p.said.Boot == said.Boot && p.said.Seq > said.Seq {
		return
	}
	if p.lost || p.said.Boot != said.Boot || p.said.Seq != said.Seq {
		a.news++
	}
	if p.said.Fetch != said.Fetch {
		p.moved = now
	}
	p.said, p.heard, p.lost = said, now, false
	a.record(said.Audit...)
}

// LostOtherAgent reports that a call to another agent failed.
func (a *Agent) LostOtherAgent(number int) {
	// Two agents that start together must find each other before either takes the download for itself.
	if p := a.otherAgents[number]; !p.lost && p.said.Boot != 0 {
		p.lost = true
		a.news++
	}
}

// Idled reports that the agent has had no event between two times. A download makes several a second, so a long gap in one
// is a freeze. The other agent has then taken over, and its silence and the calls to it that timed out are this one's doing.
func (a *Agent) Idled(from, to time.Duration) {
	if to-from <= otherAgentSilence-OtherAgentPollWait || a.stock.fetch.Version == "" {
		return
	}
	for _, p := range a.otherAgents {
		if p.alive(from) {
			p.leadsUntil, a.stock.pulling = to+otherAgentSilence, false
		}
	}
}

func (p *otherAgent) alive(now time.Duration) bool { return !p.lost && now-p.heard < otherAgentSilence }

// SilentOtherAgents returns the numbers of the other agents that this one does not hear.
func (a *Agent) SilentOtherAgents(now time.Duration) []int {
	return slices.DeleteFunc(sortedKeys(a.otherAgents), func(number int) bool { return a.otherAgents[number].alive(now) })
}
