package swap

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
	"kestrel/internal/timing"
)

// agent is what was said last at one of the addresses in the node's file.
type agent struct {
	// name is that in the certificate which answered.
	name   string
	view   poll.View
	beacon health.Beacon
	onDisk []plan.Version
	line   poll.LineNews
	// download is for the other agent.
	download *poll.AgentDownload
	// asked is when the question left, and heard when the answer came.
	asked, heard time.Duration
	// behind says that it answered with a lower epoch than the node had told it of.
	behind     bool
	wantsProof bool
	mayCap     []poll.Comparison
	// references has what the line's references ask under each model name.
	references map[fleet.ModelName]poll.Scoring
}

// confirmation is the newest word that the node's plan was current at HQ. It ages from the moment of asking.
type confirmation struct {
	asked time.Duration
	// roundTrip is that of the link which it crossed.
	roundTrip time.Duration
	epoch     plan.Epoch
	starts    []plan.Version
	withheld  map[plan.Version]health.Cause
	// loaded lists the versions that were in memory when the node asked, and have been ever since.
	loaded []plan.Version
	// references is the word of the agent that passed the confirmation on.
	references poll.Scoring
}

// life is how long after the asking the node may start a version on it.
func (c confirmation) life() time.Duration { return timing.ConfirmationLife(c.roundTrip) }

// Question is a poll, with what the node needs in order to read its answer.
type Question struct {
	Poll  poll.Poll
	Agent int
	asked time.Duration
}

// Poll returns the next poll for an agent.
func (n *Node) Poll(now time.Duration, agent int) Question {
	a := n.agents[agent]
	p := poll.Poll{Statement: n.statement, Seen: a.view, MayCap: a.mayCap}
	p.Report.Beacon = a.beacon
	for _, other := range n.agents {
		if other.name != a.name && other.download != nil && now-other.heard < poll.MaxPollWait {
			p.OtherAgent = new(*other.download)
			p.OtherAgent.OnDisk, p.OtherAgent.Age = other.onDisk, now-other.heard
		}
	}
	if a.behind {
		p.Plan = n.memory.Signed
	}
	if a.wantsProof {
		p.Proof = &poll.Proof{Orders: n.memory.Orders, Plan: cmp.Or(n.memory.Earlier, n.memory.Signed)}
	}
	return Question{Poll: p, Agent: agent, asked: now}
}

// Answered takes an agent's answer. Its orders must have been verified. opened is its plan, verified, or nil.
// It reports false, and reads nothing, if the statement has changed since the question, or if a late answer would
// retire the node: HQ may have taken that back meanwhile.
func (n *Node) Answered(now time.Duration, q Question, a poll.Answer, opened *plan.Plan) bool {
	if q.Poll.Report.Seq != n.statement.Report.Seq {
		return false
	}
	if now-q.asked > poll.Window && n.retires(opened) {
		return false
	}
	n.now = now
	// What an agent hears later of another boot is a clone's doing.
	if n.agents[q.Agent].view.Boot == 0 {
		n.start.stampedBefore = max(n.start.stampedBefore, a.StampedBefore)
	}
	restocked := !slices.Equal(n.agents[q.Agent].onDisk, a.OnDisk)
	n.agents[q.Agent] = agent{
		name: a.Sender,
		view: a.View, beacon: a.Beacon, onDisk: a.OnDisk, line: a.Line, asked: q.asked, heard: now, behind: a.View.Epoch < q.Poll.Epoch, wantsProof: a.WantProof,
		references: a.Scorings(), download: a.Download, mayCap: a.MayCap,
	}
	if restocked {
		n.noteAgentsStock()
	}
	if q.asked >= n.thawed {
		n.thawed = 0
	} else {
		n.agents[q.Agent].view.Boot = 0 // the next poll is answered at once
	}
	n.stamp.heardOfCopy(a.Copied)
	maps.Copy(n.lineMates, a.LineMates)
	n.receive(opened, a.Plan, a.Orders)
	if a.View.Epoch >= n.highest() {
		n.hearFeeders(a.Feeders, a.Laggards)
	}
	n.hearAddresses(a.Addresses)
	n.hearPermit(a.Permit)
	n.hearAdmissions(a)
	if a.Noted {
		n.memory.Notes = nil
		n.disk.change()
	}
	for _, t := range n.tracks {
		t.hearConfirmation(q, a)
	}
	if confirms(a, n.memory.Epoch()) && now-q.asked <= timing.ConfirmationLife(a.RoundTrip) || n.allAgentsVouch(now) {
		n.start.vouched = true
	}
	n.start.confirmed = n.start.confirmed || confirms(a, n.memory.Epoch())
	if a.View.Settled && a.View.Epoch != 0 {
		n.start.answered(now)
	}
	return true
}

// Pushed takes stop orders that an agent has sent unasked. They may be of any age, since an order stands until a plan settles it.
func (n *Node) Pushed(now time.Duration, orders plan.Orders) (news bool) {
	if len(orders.Without(n.memory.Orders.IDs())) == 0 {
		return false
	}
	n.now = now
	n.receive(nil, nil, orders)
	return true
}

// confirms reports whether the answer says that the epoch was current at HQ. An agent with another plan cannot tell what
// the line's references hold under this one.
func confirms(a poll.Answer, epoch plan.Epoch) bool {
	return a.Confirmed != 0 && a.Confirmed == epoch && a.View.Epoch == a.Confirmed
}

func (t *Track) hearConfirmation(q Question, a poll.Answer) {
	// It ages from the asking, so a late one is only an old one. To start a version or end a boot, it must be young.
	if confirms(a, t.obeyed.Epoch()) && q.asked >= t.confirm.asked {
		t.confirm = confirmation{
			asked: q.asked, roundTrip: a.RoundTrip, epoch: a.Confirmed, starts: a.Starts, withheld: a.Withheld,
			loaded: q.Poll.Loaded, references: t.agents[q.Agent].references[t.model],
		}
	}
}

// allAgentsVouch reports whether no agent has a newer plan. A node stamps a plan once it is on some agent's disk, so
// only all of them together can say so.
func (n *Node) allAgentsVouch(now time.Duration) bool {
	return !n.someAgentMay(func(a agent) bool {
		return !a.view.Settled || now-a.asked > poll.Window || a.view.Epoch > n.memory.Epoch()
	})
}

// someAgentMay reports whether one of the plant's agents matches, or may do so because no address has led to it.
func (n *Node) someAgentMay(matches func(agent) bool) bool {
	reached := make([]string, len(n.agents))
	for i, a := range n.agents {
		if !matches(a) {
			reached[i] = a.name
		}
	}
	return !n.memory.Plan.AllAgents(reached)
}

// HearsTwice reports whether the agent at the address with that index has last answered at another too.
func (n *Node) HearsTwice(index int) bool {
	name := n.agents[index].name
	return name != "" && slices.ContainsFunc(slices.Delete(slices.Clone(n.agents), index, index+1), func(a agent) bool { return a.name == name })
}

// Settled reports whether the node has had its chance to hear of a newer plan than the one on its disk, which may list a
// token that has since been revoked.
func (n *Node) Settled(now time.Duration) bool { return n.ready() || now >= n.booted+poll.Window }

// confirmed reports whether the node has heard from HQ lately enough to load a newer version or keep a candidate.
func (t *Track) confirmed() bool {
	return t.confirm.epoch != 0 && t.before(t.confirm.asked+t.obeyed.Plan.Settings.HealthMaxAge)
}

// cleared reports whether HQ and the line's references both let the version start.
func (t *Track) cleared(v plan.Version) bool { return t.clearedByHQ(v) && !t.blockedByReferences(v) }

// clearedByHQ reports whether HQ has said, just now and of this very plan, that the version may start.
func (t *Track) clearedByHQ(v plan.Version) bool {
	return t.confirm.epoch == t.obeyed.Epoch() && t.synced() && t.before(t.confirm.asked+t.confirm.life()) && slices.Contains(t.lease(), v)
}

// lease returns the versions that HQ has lately let the line start. That is enough to load one.
func (t *Track) lease() []plan.Version {
	if !t.confirmed() {
		return nil
	}
	return t.confirm.starts
}

// awaitedLease says why the node lacks HQ's lease for the version.
func (t *Track) awaitedLease(v plan.Version) health.Cause {
	if cause := t.confirm.withheld[v]; cause != "" && t.confirmed() && !slices.Contains(t.confirm.starts, v) {
		return cause
	}
	return health.Unconfirmed
}

func (t *Track) needsConfirmation() bool {
	_, candidate := t.candidate()
	next, _ := t.next()
	return candidate || next.Version != ""
}

// Sources returns the agents to download from, best first. Nodes differ in their first choice, to share the load.
func (n *Node) Sources() []int {
	order := make([]int, len(n.agents))
	for i := range order {
		order[i] = (i + int(n.boot%uint64(len(order)))) % len(order)
	}
	return order
}
