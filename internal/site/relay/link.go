package relay

import (
	"maps"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/timing"
)

// The time between exchanges with HQ.
const (
	// leastGap gathers the reports of nodes that change together into one exchange.
	leastGap = 50 * time.Millisecond
	busyPace = time.Second
	restPace = 3 * time.Second
	// closedPace is that while HQ catches up, which everybody is waiting for.
	closedPace = 250 * time.Millisecond
	// linkSilence is how long HQ may be silent before the agent counts as cut off, on a link with no delay.
	linkSilence = 3 * restPace
	// countsPerGap is how many tallies and reference counts an agent sends in each of HQ's gaps, on average. Every busy
	// line's counts change all the time, and would otherwise be most of what the leader reads.
	countsPerGap = 12
)

// link is the state of the agent's exchanges with HQ.
type link struct {
	// begun counts the exchanges. last is the newest answer, to exchange number answered, which began at asked.
	begun, answered uint64
	last            health.Confirmation
	asked           time.Duration
	// answers counts those that HQ has answered.
	answers uint64
	// took has the times of the last two exchanges.
	took [2]time.Duration
	// revision rises with each node's report. This leader has the reports up to delivered, and these tallies.
	revision, delivered uint64
	tallies             map[health.Key]health.Tally
	// marks has those of the reports that it has had whole.
	marks map[fleet.NodeID]health.Mark
	// references has what this leader knows of each track's reference set.
	references map[fleet.TrackID]health.References
	// vitals has what it knows of each node's machine.
	vitals map[fleet.NodeID]health.Vitals
	// counted dates the tallies that this leader has.
	counted map[fleet.NodeID]health.Beacon
	// notBuilt has the nodes that HQ last said have never enrolled, and finished the rollbacks that the plant has confirmed to it.
	// recorded says that HQ knows which nodes have enrolled, and has said so.
	recorded bool
	notBuilt []fleet.NodeID
	finished []plan.Version
}

// Exchange is one report on its way to HQ.
type Exchange struct {
	Report health.Report
	// Plan is set when HQ has asked for it.
	Plan *plan.Signed
	// Orders has the suspensions that stand, for the leader to decide.
	Orders plan.Orders
	// WantTerms is set while a plan is set aside.
	WantTerms        bool
	number, revision uint64
	asked            time.Duration
	counted          map[fleet.NodeID]health.Beacon
	marks            map[fleet.NodeID]health.Mark
}

// Begin returns the next exchange. counted dates the tallies, and so must have been read before them.
//
// The report is built anew, field by field, from values that the plan or this program defines, so that nothing
// else can leave the plant through it.
func (a *Agent) Begin(now time.Duration, counted map[fleet.NodeID]health.Beacon, tallies []health.Tally) Exchange {
	a.link.begun++
	e := Exchange{number: a.link.begun, revision: a.link.revision, asked: now, counted: a.link.counted, WantTerms: a.offer.plan != nil}
	changed := a.link.changedTallies(tallies)
	e.Report.NewMisses = a.link.hasNewMisses(changed)
	if e.Report.NewMisses || a.countsDue(now, len(changed)) {
		e.counted, e.Report.Tallies = counted, changed
	}
	if a.link.last.WantPlan {
		e.Plan = a.planToShow()
	}
	e.Report.Agent = health.Agent{Beacon: a.link.last.Beacon, Epoch: a.memory.Epoch(), OnDisk: a.stock.onDisk, Fetch: a.stock.fetch}
	e.Report.Agent.Boot, e.Report.Agent.Exchange, e.Report.Agent.RoundTrip = a.boot, e.number, a.RoundTrip()
	e.Report.Agent.Saved, e.Report.Agent.Silent = max(a.saved.Memory.Epoch(), a.copies.first), a.silences(now)
	e.Report.Agent.Retiring, e.Report.Agent.Lacks = a.retiring(now), a.Lacks()
	if !sameTrust(a.saved.Memory.Plan, a.memory.Plan) {
		e.Report.Agent.FallsBackTo = new(a.saved.Memory.Epoch())
	}
	place := a.memory.Plan.Point()
	e.Report.Agent.Mark, e.Report.Agent.Run, e.Report.Agent.Strays, e.Report.Agent.Booting = place.Mark, place.Run, a.strays(), a.booting(now)
	for _, line := range a.lines() {
		for _, listed := range line.Nodes {
			if n := a.nodes[listed.ID]; n != nil && n.revision > a.link.delivered {
				report := n.said.Report
				report.OnDisk = a.worthTelling(&line, report.OnDisk)
				e.Report.Nodes = append(e.Report.Nodes, a.clean(line.Line, report, e.counted[listed.ID]))
				a.addVitals(&e, n)
			}
		}
	}
	e.marks = e.Report.GroupNodes(a.link.marks)
	e.Orders = a.suspensions()
	for _, l := range a.effects() {
		if a.fitToLeave(l) {
			e.Report.Locals = append(e.Report.Locals, l)
		}
		if l.Kind == plan.Remembered {
			e.Report.Withdrawals = a.memory.Withdrawals
		}
	}
	return e
}

// suspensions returns those that stand, as they arrived.
func (a *Agent) suspensions() (orders plan.Orders) {
	for _, o := range a.memory.Orders {
		if o.Kind == plan.Suspension {
			orders = append(orders, o)
		}
	}
	return orders
}

// worthTelling returns those of a node's stored versions that HQ follows: the default name's, and any that a rollout brings.
// The others may be hundreds.
func (a *Agent) worthTelling(line *plan.Line, held []plan.Version) (told []plan.Version) {
	var coming []plan.Version
	for i := range line.Tracks {
		if t := &line.Tracks[i]; t.Candidate != nil {
			coming = append(coming, t.Candidate.Version, t.Prefetch)
		} else if t.Prefetch != "" {
			coming = append(coming, t.Prefetch)
		}
	}
	for _, v := range held {
		if a.memory.Plan.Models[v].Name == "" || slices.Contains(coming, v) {
			told = append(told, v)
		}
	}
	return told
}

// countsDue reports whether so many counts may go in an exchange that begins now. They go once in each period, whose length
// grows with their number. Each agent's periods begin at their own time, or the whole fleet would send its counts together.
func (a *Agent) countsDue(now time.Duration, counts int) bool {
	period := min(time.Duration(counts)*a.link.last.Gap/countsPerGap, a.settings().HealthMaxAge/8)
	if period <= 0 {
		return true
	}
	offset := time.Duration(a.boot % uint64(period))
	return (now+offset)/period > (a.link.asked+offset)/period
}

// changedTallies returns those that this leader lacks, and forgets what it sent of those that the plant no longer keeps.
func (l *link) changedTallies(all []health.Tally) (changed []health.Tally) {
	known := make(map[health.Key]health.Tally, len(all))
	for _, t := range all {
		sent, wasSent := l.tallies[t.Key]
		if wasSent {
			known[t.Key] = sent
		}
		if !sent.Equal(&t) {
			changed = append(changed, t)
		}
	}
	l.tallies = known
	return changed
}

// AddReferences adds to an exchange those of the lines' reference counts that this leader has not had. Counts may wait for
// their period. An outcome never does, since the same report may let a wave pass.
func (a *Agent) AddReferences(e *Exchange, lines []health.References) {
	var counts []health.References
	for _, r := range lines {
		switch sent, known := a.link.references[r.Model.On(r.Line)]; {
		case known && sent == r:
		case sent.Rollout != r.Rollout || sent.Outcome != r.Outcome:
			e.Report.References = append(e.Report.References, r)
		default:
			counts = append(counts, r)
		}
	}
	if a.countsDue(e.asked, len(counts)) {
		e.Report.References = append(e.Report.References, counts...)
	}
	// If the answer is lost, the leader may have either entry.
	for _, r := range e.Report.References {
		delete(a.link.references, r.Model.On(r.Line))
	}
}

// Confirmed takes HQ's answer to an exchange.
func (a *Agent) Confirmed(now time.Duration, e Exchange, c health.Confirmation) {
	l := &a.link
	if e.number <= l.answered {
		return
	}
	if c.Tenure != l.last.Tenure {
		l.tallies = map[health.Key]health.Tally{}
	}
	if c.Tenure != l.last.Tenure || l.references == nil {
		l.references = map[fleet.TrackID]health.References{}
		l.vitals = map[fleet.NodeID]health.Vitals{}
	}
	if c.Tenure != l.last.Tenure || c.WantPlan && e.Plan == nil && a.memory.Signed != nil {
		l.delivered, l.counted, l.marks = 0, nil, nil
		a.urgent++
	} else {
		l.delivered, l.counted = e.revision, e.counted
		a.noteMarks(e, c)
		for _, t := range e.Report.Tallies {
			l.tallies[t.Key] = t
		}
		for _, r := range e.Report.References {
			l.references[r.Model.On(r.Line)] = r
		}
		for _, v := range e.Report.Vitals {
			l.vitals[v.ID] = v
		}
	}
	l.answered, l.last, l.asked = e.number, c, e.asked
	l.answers++
	if c.Recorded {
		a.recordedByHQ(e.Report.Locals)
	}
	l.took = [2]time.Duration{now - e.asked, l.took[0]}
	a.revokeTokens(plan.SetOf(c.RevokedTokens...))
	a.news++
	a.Withdraw(c.Withdrawn, c.Withdrawals...)
	a.repeatAlarms(c)
	a.settleOffer(now, e, c)
	a.takeRecord(c)
}

// noteMarks keeps the marks of the reports that HQ has had, and has those sent whole that it could not renew: it has
// another report of that node, or has dropped this one.
func (a *Agent) noteMarks(e Exchange, c health.Confirmation) {
	l := &a.link
	if !c.Renews {
		l.marks = nil
		return
	}
	if l.marks == nil {
		l.marks = map[fleet.NodeID]health.Mark{}
	}
	maps.Copy(l.marks, e.marks)
	if len(c.Unknown) == 0 {
		return
	}
	l.revision++
	a.urgent++
	for id, mark := range l.marks {
		if n := a.nodes[id]; n != nil && slices.Contains(c.Unknown, mark) {
			n.revision = l.revision
			delete(l.marks, id)
		}
	}
}

// Pace returns the time between exchanges when HQ should hear of something at once, and when nothing has changed.
func (a *Agent) Pace() (gap, pace time.Duration) {
	pace = restPace
	for _, n := range a.nodes {
		if n.said.Confirm || n.said.Report.Fetch.Version != "" {
			pace = busyPace
		}
	}
	if a.stock.fetch.Version != "" {
		pace = busyPace
	}
	if a.link.last.Closed {
		pace = closedPace
	}
	longest := min(restPace, a.settings().HealthMaxAge/8)
	gap = min(max(leastGap, a.link.last.Rush), longest)
	return gap, min(max(pace, gap), longest)
}

// Complete returns the plan's epoch once every node has saved it, and otherwise zero. Whoever waits for a rollback
// waits for that news, so it is worth one exchange out of turn. While so many plants change that HQ has asked for a longer gap,
// it is only while HQ lacks the plant's confirmation of a rollback.
func (a *Agent) Complete() plan.Epoch {
	p := a.memory.Plan
	if p == nil || a.copies.lacking > 0 || a.link.last.Rush > leastGap && len(p.Withdrawn) <= len(a.link.finished) {
		return 0
	}
	return p.Epoch
}

// Current reports whether the plan in force is the one that HQ last called current.
func (a *Agent) Current() bool {
	return a.link.last.Epoch != 0 && a.link.last.Epoch == a.memory.Epoch()
}

// Link returns how long HQ has been silent, and whether the agent still counts as connected.
func (a *Agent) Link(now time.Duration) (silence time.Duration, connected bool) {
	if a.link.answered == 0 {
		return now - a.booted, false
	}
	return now - a.link.asked, now-a.link.asked < a.silenceLimit()
}

// RoundTrip returns the link's usual round trip. One exchange that was held up does not change it.
func (a *Agent) RoundTrip() time.Duration {
	return timing.Supported(min(a.link.took[0], a.link.took[1]))
}

// silenceLimit allows for two exchanges, since the silence counts from the start of the last that was answered.
func (a *Agent) silenceLimit() time.Duration { return linkSilence + 2*a.RoundTrip() }
