package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/catchup"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/tracker"
	"kestrel/internal/hq/trust"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/plant/poll"
	"kestrel/internal/site/relay"
)

// works is a plant of TestCatchingUp: one agent, which stands for both, and two nodes.
type works struct {
	*company
	id        fleet.PlantID
	certified bool
	agent     *relay.Agent
	copy      *revision
	// image is an old disk of the agent, and imageCopy the copy on it.
	image     relay.Memory
	imageCopy *revision
	nodes     []*camera
	// late is an answer of HQ that is held up on the link.
	late func()
	// letGo has the revisions whose plans an admin has let HQ replace.
	letGo []*revision
	// witnessed says that another plant had its enrolment when it got its certificate.
	witnessed bool
}

// camera is a node that swaps at once.
type camera struct {
	fence.Memory
	id      fleet.NodeID
	serving plan.Version
	off     bool
	seq     uint64
	last    poll.Answer
}

type issuedPlan struct {
	*plan.Plan
	from *revision
}

func (c *company) addPlant() {
	p := &works{company: c, id: fleet.PlantID(fmt.Sprint("p", len(c.sites)+1)), copy: c.past[0], imageCopy: c.past[0]}
	p.nodes = []*camera{{id: fleet.NodeID(p.id + "/l1/n1")}, {id: fleet.NodeID(p.id + "/l1/n2")}}
	p.agent = relay.New(c.now, 1, 1, c.Uint64()|1, relay.Memory{})
	c.sites = append(c.sites, p)
	c.applyFleet(0)
}

// forgotten reports whether HQ has lost the plant's enrolment, and too few copies had it to bring it back. That takes a loss
// of HQ before half of the plants have a new one on record, or of their own disks.
func (p *works) forgotten() bool {
	return !slices.Contains(p.head.Enrolled(), p.id) && (p.overruled || !p.witnessed)
}

func (p *works) enrol(names ...string) {
	var command trust.Enrol
	for _, name := range names {
		command.Applicants = append(command.Applicants, trust.Applicant{Name: name, Key: plan.KeyID(name), Certified: true})
	}
	p.do(rollout.Trust(command))
}

func (p *works) restartAgent(disk int) {
	p.say("%s: the agent restarts with its %s disk", p.id, []string{"own", "old", "empty", "old (and so does a node)"}[disk])
	memory := p.agent.Unsaved().Memory
	switch disk {
	case 3:
		p.nodes[0] = &camera{id: p.nodes[0].id}
		fallthrough
	case 1:
		memory, p.copy = p.image, p.imageCopy
	case 2:
		memory, p.copy = relay.Memory{}, p.past[0]
	}
	p.agent, p.late = relay.New(p.now, 1, 1, p.Uint64()|1, memory), nil
	if disk > 0 {
		for _, other := range p.sites {
			other.witnessed = false
		}
	}
}

// call is an exchange with HQ and the polls beside it, between two rounds of the nodes' polls.
func (p *works) call(withCopy, held bool) {
	if p.enrol(string(p.id) + "/site/1"); !p.certified {
		if p.closed || !slices.Contains(p.head.Enrolled(), p.id) || len(p.roll.AwaitsWitness(p.head.State, p.id)) > 0 {
			return
		}
		// Of an even number of other plants, one half may be the witnesses, and the other let HQ open.
		p.certified, p.witnessed = true, len(p.head.Enrolled()) == 2 && len(p.sites) == 2
		p.seen["new plant"]++
	}
	p.enrol(string(p.nodes[0].id), string(p.nodes[1].id))
	p.say("%s calls%s%s", p.id, map[bool]string{false: ", and gets no copy"}[withCopy], map[bool]string{true: ", and the answer is held up"}[held])
	hearAnswers := p.hearNodes()
	p.exchange()
	hearAnswers()
	p.late = p.askForPlan(withCopy)
	if !held {
		p.deliver()
	}
	p.hearNodes()()
	if p.imageCopy.Seq == 0 || p.IntN(10) == 0 {
		p.image, p.imageCopy = p.agent.Unsaved().Memory, p.copy
	}
}

// poll gets HQ's plan and log before HQ has had a report.
func (p *works) poll() {
	if p.certified {
		p.say("%s polls", p.id)
		p.late = p.askForPlan(true)
		p.deliver()
	}
}

func (p *works) sign() {
	_ = p.agent.Sign(func(d plan.Decision) (plan.Order, error) { return plan.NewOrder(d), nil }) // it cannot fail
}

func (p *works) exchange() {
	e, from := p.agent.Begin(p.now, nil, nil), catchup.Agent{Plant: p.id, Number: 1}
	if e.Report.Agent.Copy = (&plan.LogPosition{Head: p.copy.Head()}); len(e.Report.Agent.Strays) > 0 {
		p.seen["stray node"]++
	}
	p.roll.Hear(from, e.Report.Agent)
	switch {
	case !p.roll.Wants(p.head.State, 0, p.closed, from):
	case !p.closed:
		p.do(rollout.Bury{Plant: p.id, Copy: p.copy.State})
	case p.roll.Show(p.head.State, p.copy.State):
		p.say("  HQ takes its copy, of change %d", p.copy.Seq)
		p.seen["caught up"]++
		if !p.copy.continues(p.head.recorded()) && !p.wentOn && !p.overruled {
			p.fail("HQ drops its log for a copy that does not continue it")
		}
		p.become(p.head.CatchUp(p.copy.State), p.copy)
	}
	var answer health.Confirmation
	if p.closed {
		answer = p.roll.Answer(p.head.State, p.id)
		answer.Withdrawn = append(answer.Withdrawn, p.suspended...)
	} else {
		arrival := tracker.Arrival{Plant: p.id, Agent: 1, Report: e.Report}
		if e.Plan != nil {
			arrival.Plan = p.plans[e.Plan].Plan
		}
		answer = p.tracker.Exchange(p.head.State, arrival, p.now)
	}
	p.agent.Confirmed(p.now, e, answer)
	p.sign()
}

// askForPlan returns the arrival of HQ's answers to the polls for a plan and for the log.
func (p *works) askForPlan(withCopy bool) func() {
	asking, ready := p.agent.Ask(p.now)
	head, held, plans := p.head, p.copy, append(slices.Clip(asking.Strays), asking.Has)
	if !ready || p.closed {
		return nil
	}
	var signed *plan.Signed
	if next := head.Plan(p.id); next != nil && head.GivesPlan(p.id, plans) {
		signed = &plan.Signed{}
		from := head.planned
		for from.Epoch > next.Epoch && from.parent.planned != nil {
			from = from.parent.planned
		}
		p.plans[signed] = &issuedPlan{next, from}
	}
	return func() {
		if withCopy && head.GivesCopy(p.id, held.Head(), plans) && p.copy == held && p.agent.Memory().Plan.Point() == asking.Has {
			p.replaceCopy(head)
		}
		if signed != nil {
			p.agent.Answered(p.now, asking, p.plans[signed].Plan, signed)
			p.sign()
		}
	}
}

func (p *works) deliver() {
	if late := p.late; late != nil {
		p.late = nil
		late()
	}
}

func (p *works) replaceCopy(next *revision) {
	old := p.copy.recorded()
	for _, v := range trialVersions {
		if old.IsWithdrawn(v) && !next.IsWithdrawn(v) {
			p.fail("%s drops a copy with the rollback of %s for one without", p.id, v)
		}
	}
	if own := p.plans[p.agent.Memory().Signed]; own != nil && old.continues(own.from) && !p.mayLeave(own.from, next) {
		p.fail("%s loses the copy of its own history before an admin has chosen", p.id)
	}
	p.copy = next
}

func (p *works) mayLeave(old, next *revision) bool {
	return next.continues(old) || slices.ContainsFunc(p.letGo, func(r *revision) bool { return r.continues(old) })
}

// hearNodes hands the agent the nodes' polls, and returns the arrival of its answers.
func (p *works) hearNodes() func() {
	held := map[*camera]relay.WaitingPoll{}
	for _, n := range p.nodes {
		if n.off {
			continue
		}
		if n.Plan != nil {
			p.agent.Take(p.now, n.Plan, n.Signed)
			p.agent.Withdraw(p.plans[cmp.Or(n.Earlier, n.Signed)].Withdrawn)
			p.agent.Obey(n.Orders...)
		}
		n.seq++
		report := health.Node{
			ID: n.id, Boot: 1, Seq: n.seq, Beacon: n.last.Beacon, Withdrawn: append([]plan.Version{}, n.Withdrawn...),
			Default: health.Track{Epoch: n.Epoch(), Serving: n.serving, State: health.Current},
		}
		statement := poll.Statement{Format: poll.Format, Report: report, Epoch: n.Epoch(), Place: n.Plan.Point(), Orders: n.Orders.IDs(), Confirm: true}
		held[n] = p.agent.Hear(p.now, poll.Poll{Statement: statement, Seen: n.last.View})
	}
	p.sign()
	return func() {
		for _, n := range p.nodes {
			if h, polled := held[n]; polled {
				n.last, _ = p.agent.Answer(p.now+time.Millisecond, h)
				p.obey(n)
			}
		}
	}
}

func (p *works) obey(n *camera) {
	// A line mate shows its plan too, whatever the agent does.
	for _, signed := range []*plan.Signed{n.last.Plan, p.nodes[0].Signed} {
		next, old := p.plans[signed], p.plans[n.Signed]
		if next == nil || !n.Take(next.Plan, signed) || old == nil {
			continue
		}
		if next.Epoch <= old.Epoch {
			p.fail("%s goes from epoch %d to %d", n.id, old.Epoch, next.Epoch)
		}
		if !p.mayLeave(old.from, next.from) {
			p.fail("%s leaves its plan for one of another history, and nobody was asked", n.id)
		}
	}
	n.Obey(n.last.Orders...)
	f := n.Line(n.id.Line())
	var allowed []plan.Version
	if candidate, ok := f.Candidate(); ok {
		allowed = append(allowed, candidate.Version)
	}
	for _, r := range f.Good() {
		allowed = append(allowed, r.Version)
	}
	was := n.serving
	switch {
	case len(allowed) > 0 && allowed[0] != was && n.last.Confirmed == n.Epoch():
		n.serving = allowed[0]
		p.checkStart(n, n.serving)
	case was != "" && !slices.Contains(allowed, was):
		n.serving = "v1"
	}
	if n.serving != was {
		p.say("  %s serves %s at epoch %d", n.id, n.serving, n.Epoch())
	}
}
