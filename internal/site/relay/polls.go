package relay

import (
	"math"
	"slices"
	"time"

	"kestrel/internal/account"
	"kestrel/internal/health"
	"kestrel/internal/plant/poll"
	"kestrel/internal/timing"
)

const (
	// busyPollWait is the pace of reports from a node that downloads, or has a plan that it cannot obey yet.
	busyPollWait = time.Second
)

type node struct {
	said   poll.Statement
	addr   string
	vitals health.Vitals
	heard  time.Duration
	// addrChange is the number of the change that brought addr.
	addrChange uint64
	// changed is when its statement last changed.
	changed time.Duration
	// waiting is since when it has dropped each poll for a newer one, with no sign of having had an answer.
	waiting time.Duration
	// tenure is that of the leader whose beacon the report names.
	tenure uint64
	// revision is the link's revision at which the report last changed.
	revision uint64
	boots    account.Boots
}

// WaitingPoll is a poll that waits for its answer.
type WaitingPoll struct {
	poll             poll.Poll
	arrived, waiting time.Duration
	// steady is how long the node had been making this statement by then.
	steady time.Duration
	// exchanges is how many exchanges with HQ had begun when the poll arrived. Only a later one confirms anything for it.
	exchanges uint64
}

// Hear takes a node's poll. What it shows goes to Take, Obey and Withdraw first, once verified.
func (a *Agent) Hear(now time.Duration, p poll.Poll) WaitingPoll {
	old, known := a.nodes[p.Report.ID]
	sameBoot := known && old.said.Report.Boot == p.Report.Boot
	var boots account.Boots
	if known {
		boots = old.boots
	}
	if p.Report.Cloned = a.hearBoot(now, &boots, p); p.Report.Cloned {
		p.Report.ClonedKey = p.Key
	}
	changed, waiting := now, now
	if sameBoot && old.said.Report.Seq == p.Report.Seq {
		changed = old.changed
	}
	if sameBoot && old.said.Report.Seq < p.Report.Seq && old.said.Report.Beacon == p.Report.Beacon {
		waiting = old.waiting
	}
	if !sameBoot || old.said.Report.Seq <= p.Report.Seq {
		if !sameBoot || old.said.Report.Seq < p.Report.Seq || p.Seen.Tenure != old.tenure || p.Report.Cloned != old.said.Report.Cloned {
			a.urgent++
		}
		if a.awaitsDisks(p.SavedOrders) && (!known || !slices.Equal(old.said.SavedOrders, p.SavedOrders)) {
			a.news++
		}
		a.noteNeeds(p.Report)
		a.link.revision++
		n := &node{said: p.Statement, addr: p.Addr, vitals: p.Vitals, heard: now, changed: changed, waiting: waiting, revision: a.link.revision, tenure: p.Seen.Tenure}
		if known && old.addr == p.Addr {
			n.addrChange = old.addrChange
		} else {
			a.noteAddress(now, n)
		}
		a.countCopy(p.Report.ID, -1)
		a.nodes[p.Report.ID] = n
		a.countCopy(p.Report.ID, 1)
		a.rankCopies()
	}
	a.nodes[p.Report.ID].boots = boots
	if a.stray(p.Statement) || a.cannotRead(p.Statement) {
		a.recallFor(p.Statement)
	}
	a.noteLaggard(now, p.Report)
	a.hearQueued(now, p.Statement)
	a.noteStamp(p.Statement)
	a.noteLeft(p.Statement)
	a.record(notes(p.Statement)...)
	h := WaitingPoll{poll: p, arrived: now, waiting: waiting, steady: now - changed, exchanges: a.link.begun}
	a.hearOfOtherAgent(now, h)
	return h
}

// hearBoot reports whether another machine has run under the node's name during this boot of it.
func (a *Agent) hearBoot(now time.Duration, boots *account.Boots, p poll.Poll) bool {
	answers, newest := time.Duration(math.MinInt64), boots.Newest()
	if p.Seen.Boot == a.boot && p.Seen.Rival != 0 {
		answers = p.Seen.Rival
	}
	cloned := boots.Hear(p.Report.Boot, now, answers)
	if boots.Newest() != newest {
		// The earlier boot's poll is answered at once. If that machine asks again, it is still running.
		a.news++
	}
	return cloned
}

// Answer returns the answer to a held poll, and when it is due. Ask again then, or sooner if News changes.
func (a *Agent) Answer(now time.Duration, h WaitingPoll) (answer poll.Answer, due time.Duration) {
	p := h.poll
	memory := &a.memory.Memory
	f := memory.Line(p.Report.ID.Line(), p.Withdrawn...)
	answer = poll.Answer{Beacon: a.link.last.Beacon, OnDisk: a.onDiskFor(p.Report.ID)}
	answer.View = poll.View{Boot: a.boot, Epoch: memory.Epoch(), Settled: now >= a.Settles(), Tenure: a.link.last.Tenure}
	// These three are news only as far as addProtocols says.
	answer.View.Orders, answer.View.Addresses, answer.View.Rival = p.Seen.Orders, p.Seen.Addresses, p.Seen.Rival
	stray := a.stray(p.Statement)
	if stray {
		answer.View.Epoch = p.Epoch // or it would wait for a plan that it cannot take
	} else if memory.Epoch() > p.Epoch && !a.cannotRead(p.Statement) {
		answer.Plan = memory.Signed
	}
	confirmed := a.link.answered > h.exchanges && !stray
	if confirmed {
		answer.Confirmed, answer.RoundTrip = a.link.last.Epoch, a.RoundTrip()
		answer.Starts, answer.Withheld = a.link.last.Lease(p.Report.ID.Line()), a.link.last.Withheld
	}
	news := answer.Plan != nil || answer.View != p.Seen || answer.View.Epoch < p.Epoch && p.Plan == nil
	answer.MayCap = a.caps.of(now, p.Report.ID.Line())
	news = news || slices.ContainsFunc(p.MayCap, func(c poll.Comparison) bool { return !slices.Contains(answer.MayCap, c) })
	answer.Admits, answer.Admitted = true, a.admittedOf(p.Statement)
	news = news || slices.ContainsFunc(p.Wants, a.onDisk) || len(answer.Admitted) > 0
	switch {
	case news:
		due = now
	case p.Confirm && confirmed && slices.ContainsFunc(p.Report.AllTracks(), mayAwaitLease):
		due = now
	case p.Confirm && confirmed:
		// The node is not waiting for it. To answer each exchange would keep a whole plant polling through a download.
		due = h.arrived + a.settings().HealthMaxAge/6
	case !answer.View.Settled:
		due = a.Settles()
	default:
		due = h.arrived + poll.MaxPollWait
	}
	due = min(due, a.addProtocols(now, h, &answer))
	// A node whose statement keeps changing needs beacons too, or HQ would take it for silent.
	if due = min(due, h.arrived+a.pollWait(h), h.waiting+a.longestPollWait()); due <= now {
		if answer.View.Addresses != p.Seen.Addresses {
			answer.Addresses = a.addressesSince(p.Seen)
		}
		answer.Download = a.download(now)
		answer.LineMates = a.lineMates(f, p.Report.ID)
		if p.Confirm || answer.Plan != nil {
			answer.Line = a.lineNews(now, f, p.Report.ID)
		}
		answer.Feeders, answer.Laggards = a.feeders(now, f, p.Report), a.countLaggards(p.Report)
	}
	return answer, due
}

func mayAwaitLease(t health.Track) bool {
	return t.State != health.Current && t.Cause != health.Downloading && t.Cause != health.Loading
}

// addProtocols adds what stop orders and cold starts need to an answer, and returns when that makes it due.
func (a *Agent) addProtocols(now time.Duration, h WaitingPoll, answer *poll.Answer) (due time.Duration) {
	p := h.poll
	due = h.arrived + poll.MaxPollWait
	answer.View.Orders, answer.View.Addresses = a.boot+a.orderChanges, a.boot+a.addresses.changes
	answer.View.Rival = a.nodes[p.Report.ID].boots.Newest()
	answer.Orders, answer.WantProof = a.memory.Orders.Without(p.Orders), a.wantsProof(p.Statement)
	if a.stray(p.Statement) || a.cannotRead(p.Statement) {
		answer.Orders = append(answer.Orders, a.forStrays.Without(p.Orders)...)
	}
	answer.Noted, answer.StampedBefore = a.noted(p.Statement), a.memory.Stamps[p.Report.ID].before(p.Report.Boot)
	if a.permits(p.Awaits) {
		answer.Permit = p.Awaits
	} else if a.permits(p.Report.Boot) && p.Report.Impaired(health.UnconfirmedPlan) {
		answer.Permit = p.Report.Boot
	}
	var giveUp time.Duration
	answer.Copied, giveUp = a.copied(now, p.Report.ID)
	switch {
	// An order that the node has been offered and has not taken is no news, or the two would never rest.
	case len(answer.Orders) > 0 && answer.View.Orders != p.Seen.Orders,
		answer.View.Rival != p.Seen.Rival,
		answer.WantProof && p.Proof == nil,
		answer.Noted, answer.Permit != 0,
		p.Uncopied && answer.Copied >= p.Saved():
		return now
	case p.Uncopied && giveUp != 0:
		due = giveUp
	}
	if answer.View.Addresses != p.Seen.Addresses {
		due = min(due, h.arrived+a.addressPace())
	} else if now < a.addresses.quietUntil {
		due = min(due, a.addresses.quietUntil)
	}
	return due
}

func (a *Agent) longestPollWait() time.Duration {
	return min(poll.MaxPollWait, a.settings().HealthMaxAge/6)
}

// pollWait returns how long a poll may wait when there is no news.
func (a *Agent) pollWait(h WaitingPoll) time.Duration {
	p, hold := h.poll, a.longestPollWait()
	confirmHold := timing.LeasePollWait(a.RoundTrip())
	switch {
	case p.Confirm && p.OtherAgent == nil && !slices.ContainsFunc(p.Report.AllTracks(), func(t health.Track) bool { return t.State != health.Current }):
		// It only renews its confirmation. Its reports are frequent while a gate may wait for the first ones, and then thin out.
		return max(confirmHold, min(hold, h.steady/2))
	case p.Confirm:
		return confirmHold
	case p.Epoch > p.Saved() || p.Report.Fetch.Version != "" || p.OtherAgent != nil:
		return min(hold, busyPollWait)
	}
	return hold
}
