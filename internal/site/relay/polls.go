package relay

import (
	"time"

	"kestrel/internal/health"
	"kestrel/internal/plant/poll"
)

const (
	// confirmHold leaves the answer time to arrive within poll.Window.
	confirmHold = 2 * time.Second
	// busyHold is the pace at which notices are repeated and downloads report their progress.
	busyHold = time.Second
)

type node struct {
	said  poll.Statement
	addr  string
	heard time.Duration
	// changed is when its statement last changed.
	changed time.Duration
	// waiting is since when it has dropped each poll for a newer one, with no sign of having had an answer.
	waiting time.Duration
	// tenure is that of the leader whose beacon the report names.
	tenure uint64
	// revision is the link's revision at which the report last changed.
	revision uint64
}

// Held is a poll that waits for its answer.
type Held struct {
	poll             poll.Poll
	arrived, waiting time.Duration
	// steady is how long the node had been making this statement by then.
	steady time.Duration
	// exchanges is how many exchanges with HQ had begun when the poll arrived. Only a later one confirms anything for it.
	exchanges uint64
}

// Hear takes a node's poll. A plan that the poll shows goes to Take first.
func (a *Agent) Hear(now time.Duration, p poll.Poll) Held {
	old, known := a.nodes[p.Report.ID]
	sameBoot := known && old.said.Report.Boot == p.Report.Boot
	changed, waiting := now, now
	if sameBoot && old.said.Report.Seq == p.Report.Seq {
		changed = old.changed
	}
	if sameBoot && old.said.Report.Seq < p.Report.Seq && old.said.Report.Beacon == p.Report.Beacon {
		waiting = old.waiting
	}
	if !sameBoot || old.said.Report.Seq <= p.Report.Seq {
		if !sameBoot || old.said.Report.Seq < p.Report.Seq || p.Seen.Tenure != old.tenure {
			a.urgent++
		}
		if p.SavedLocals > 0 && (!known || old.said.SavedLocals != p.SavedLocals) {
			a.news++
		}
		a.link.revision++
		a.nodes[p.Report.ID] = &node{said: p.Statement, addr: p.Addr, heard: now, changed: changed, waiting: waiting, revision: a.link.revision, tenure: p.Seen.Tenure}
	}
	a.Decide(p.Locals...)
	if a.memory.Plan != nil && p.Epoch <= a.memory.Epoch() {
		a.withdraw(p.Withdrawn)
	}
	return Held{poll: p, arrived: now, waiting: waiting, steady: now - changed, exchanges: a.link.begun}
}

// Answer returns the answer to a held poll, and when it is due. Ask again then, or sooner if News changes.
func (a *Agent) Answer(now time.Duration, h Held) (answer poll.Answer, due time.Duration) {
	p := h.poll
	memory, relayAt := a.relayed(now)
	f := memory.Line(p.Report.ID.Line(), p.Withdrawn...)
	answer = poll.Answer{Beacon: a.link.last.Beacon, Holds: a.stock.holds, Locals: p.Locals.Missing(memory.Locals)}
	// The view gives the highest epoch, saved or not, so that no booting node takes a lower one for the newest.
	answer.View = poll.View{Boot: a.boot, Epoch: a.memory.Epoch(), Settled: now >= a.Settles(), Tenure: a.link.last.Tenure}
	if memory.Epoch() > p.Epoch {
		if answer.Notice = notice(memory, f, p.Statement); answer.Notice == nil {
			answer.Plan = memory.Signed
		} else {
			answer.View.Notice = answer.Notice.Load
		}
	}
	confirmed := a.link.answered > h.exchanges
	if confirmed {
		answer.Confirmed, answer.Starts = a.link.last.Epoch, a.link.last.Starts
	}
	news := answer.Plan != nil || len(answer.Locals) > 0 || answer.View != p.Seen || answer.View.Epoch < p.Epoch && p.Plan == nil
	switch {
	case relayAt != 0 && len(answer.Locals) == 0:
		// An answer now would only put the node between two polls when the plan is ready.
		due = relayAt
	case news:
		due = now
	case p.Confirm && confirmed && p.Report.State != health.Current && p.Report.Cause != health.Downloading && p.Report.Cause != health.Loading:
		due = now
	case p.Confirm && confirmed:
		// The node is not waiting for it. To answer each exchange would keep a whole plant polling through a download.
		due = h.arrived + a.settings().HealthMaxAge/6
	case !answer.View.Settled:
		due = a.Settles()
	default:
		due = h.arrived + poll.MaxHold
	}
	// A node whose statement keeps changing needs beacons too, or HQ would take it for silent.
	if due = min(due, h.arrived+a.hold(h, answer), h.waiting+a.longestHold()); due <= now {
		answer.Mates = a.mates(f, p.Report.ID)
		answer.Feeders = a.feeders(now, f, p.Report)
	}
	return answer, due
}

func (a *Agent) longestHold() time.Duration { return min(poll.MaxHold, a.settings().HealthMaxAge/6) }

// hold returns how long a poll may wait when there is no news.
func (a *Agent) hold(h Held, answer poll.Answer) time.Duration {
	p, hold := h.poll, a.longestHold()
	switch {
	case p.Confirm && p.Report.State == health.Current:
		// It only renews its confirmation. Its reports are frequent while a gate may wait for the first ones, and then thin out.
		return max(confirmHold, min(hold, h.steady/2))
	case p.Confirm:
		return confirmHold
	case answer.Notice != nil || p.Report.Fetch.Version != "":
		return min(hold, busyHold)
	}
	return hold
}
