package swap

import (
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

const (
	// AskTimeout is how long to wait for a line mate. Silence counts as not serving.
	AskTimeout = 500 * time.Millisecond
	// askAgain is the shortest pause between rounds, and askLater the longest. That is for a line that is too thin, or
	// has given up on the version.
	askAgain = 40 * time.Millisecond
	askLater = 10 * askAgain
	// refuseAfter is how long the line must be too thin before the node reports its swap as refused.
	refuseAfter = 3 * time.Second
	// rollbackBudget is the promised time less what the rollback may have taken to reach the node.
	rollbackBudget = plan.RollbackPromise - 30*time.Second
)

// turn is a node's way to have a request granted. The node marks itself as leaving before it asks, so of two mates that
// ask at once, at least one sees the other's mark.
type turn struct {
	request request
	nonce   uint64
	ask     Ask
	// marked is set while the node claims its turn. yielding is set instead while it only watches for one.
	marked, yielding bool
	asked, nextAsk   time.Duration
	answered         bool
	answers          []poll.Mate
	thin             bool
	thinSince        time.Duration
	// untried says that the node waits for a mate to judge a part, and toTry lists those that it may send one.
	untried bool
	toTry   []fleet.NodeID
	// out is set from leaving for a swap until the node serves again. leftFor is the newer version that it left for.
	out     bool
	leftFor plan.Version
	// since is when the node left, or its load ended.
	since time.Duration
}

// giveWay drops the request, and with it any answers on their way.
func (t *turn) giveWay() { *t = turn{nonce: t.nonce, out: t.out, leftFor: t.leftFor, since: t.since} }

// want begins anew if the request has changed.
func (t *turn) want(r request) {
	if r != t.request {
		t.giveWay()
		t.request = r
	}
}

// use ends the wait for the request, which has been granted.
func (t *turn) use(now time.Duration) {
	*t = turn{nonce: t.nonce, out: t.request.leaves() && !t.request.forGood(), since: now}
}

// end is for a node that has switched versions, and so needs no turn any more.
func (t *turn) end() { *t = turn{nonce: t.nonce} }

// claim begins a round of asking.
func (t *turn) claim(now time.Duration) {
	t.nonce++
	t.marked, t.asked = !t.yielding, now
	t.ask = Ask{Nonce: t.nonce}
}

// holds reports whether the mates have seen the node's mark, and their answers are young enough to go by.
func (t *turn) holds(now time.Duration) bool { return t.marked && now-t.asked <= poll.Window }

// missed ends a round that did not give the node its turn.
func (t *turn) missed(now time.Duration, thin, yield bool) {
	if thin && !t.thin {
		t.thinSince = now
	}
	t.ask, t.answered, t.answers = Ask{}, false, nil
	t.thin, t.yielding, t.marked = thin, yield, t.marked && !yield
}

// takeTurn carries out the request if the line allows it, and otherwise returns why not.
// It runs only while the goal stands, so a turn that comes after the plan has changed is never used.
func (n *Node) takeTurn(g goal, r request) health.Cause {
	t := &n.turn
	if t.want(r); r.reason == noReason {
		return ""
	}
	line, s := n.roster(), n.situation(g)
	terms := s.terms(r)
	if r.leaves() && s.mates < terms.need {
		t.giveWay()
		return health.LineMinimum
	}
	// A node that stops starts no newer version, so nothing that holds that version holds the node.
	swaps := r.leaves() && r.reason != toQuit && g.why == forward
	if swaps && n.heldByReferences(g.Version) && !n.scoresFirst(g.Version) {
		t.giveWay()
		return health.ScoringReferences
	}
	// A disk that is behind would keep the load from beginning, with the node out of service.
	if swaps && (!n.clearedByHQ(g.Version) && !n.needsNoWord(g.Version) || n.disk.behind()) {
		t.giveWay()
		return n.awaitedWord(g.Version)
	}
	if t.answered && n.weighAnswers(g, line, terms) {
		n.useTurn(g, r)
		return ""
	}
	if t.ask.Nonce == 0 && !n.before(t.nextAsk) {
		n.askMates(line)
	}
	switch {
	case g.why != backward && n.failedOnMate(r.first):
		return health.FailedOnMate
	case t.thin && !n.before(t.thinSince+refuseAfter):
		return health.LineMinimum
	case r.first != "":
		return health.WaitingForMate
	case t.untried:
		return health.WaitingForPart
	}
	return health.WaitingForTurn
}

func (n *Node) situation(g goal) situation {
	line, q := n.roster(), n.ending()
	s := situation{
		settings: n.memory.Plan.Settings, nodes: len(line.Nodes), mates: line.Mates(n.id),
		fallingBack: g.why == backward, mayStop: n.mayStop(),
		hurried: n.now >= q.lenient || n.rolledBack(), desperate: n.now >= q.desperate,
	}
	if n.notice != nil {
		s.settings = n.notice.settings
	}
	return s
}

func (n *Node) useTurn(g goal, r request) {
	if r.reason == toQuit {
		n.ending().granted = true
		n.weighNextPlan()
		if _, listed := n.fence().Node(n.id); !listed {
			n.serving = "" // no further Step may come until an agent answers
		}
		return
	}
	n.turn.use(n.now)
	if !r.leaves() {
		return
	}
	n.unload(func(s plan.Item) bool { return s.Version == n.serving })
	n.serving = ""
	if g.why == forward {
		n.turn.leftFor = g.Version
	}
}

func (n *Node) askMates(line fleet.Line) {
	t := &n.turn
	t.claim(n.now)
	t.ask.Self = n.Mate()
	for _, mate := range line.Nodes {
		if addr := n.mates[mate.ID]; mate.ID != n.id && addr != "" {
			t.ask.Addrs = append(t.ask.Addrs, addr)
		}
	}
}

// weighAnswers ends a round of asking, and reports whether the node has its turn now.
func (n *Node) weighAnswers(g goal, line fleet.Line, terms terms) bool {
	t := &n.turn
	r, c := t.request, n.takeCensus(g, line)
	first := n.weighFirstLoad(g, c)
	cover := c.staying
	if !r.leaves() {
		cover += c.relayed
	}
	untried := n.awaitsFirstPart(g, c, terms)
	needed := r.reason == toStepAside && (c.sound == 0 || c.toSwap > 0) || r.reason == toRisk && c.sound == 0 && !n.mayStop()
	taken := first.failed || first.running || first.lost || untried || needed
	room := !taken && cover >= terms.need && c.leaving < max(terms.cap, n.swapsNeeded(g, c))
	if room && t.holds(n.now) {
		return true
	}
	thin := !first.running && (cover+c.coming+c.leaving < terms.need || first.lost && g.why == backward || r.reason == toRisk && needed)
	t.untried, t.toTry = untried, nil
	if untried {
		t.toTry = c.untried
	}
	// A node that cannot expect its turn drops its mark, so that its mates may rely on it. A mate that has loaded the
	// version may need that, to stay out and score references.
	yield := c.yields || thin || taken || c.leaving > c.asking && n.proven(r.first)
	t.missed(n.now, thin, !room && yield)
	switch {
	case room:
		t.nextAsk = n.now
	case thin || first.failed || untried:
		t.nextAsk = n.now + askLater
	default:
		// What it waits for is a mate's load, so a pause of a hundredth of that costs the line little.
		t.nextAsk = n.now + min(max(askAgain, n.versions.loadTimes[n.serving]/100), askLater)
	}
	return false
}

// firstLoad is what keeps a node from being the first of its line to load a version.
type firstLoad struct {
	// failed says that the line has given the version up, and running that a mate is trying it. lost says that one may
	// have died of it, and that the line cannot spare another.
	failed, running, lost bool
}

func (n *Node) weighFirstLoad(g goal, c census) (first firstLoad) {
	v, answers := n.turn.request.first, n.turn.answers
	running, lost := n.trials(v, answers)
	if g.why == backward {
		first.running = running && (!n.rolledBack() || n.roundsLeft(g, c) >= 1)
		// A node that the load had killed would have restarted and said so, and one dead mate must not block a rollback.
		lost = max(0, lost-1)
	} else {
		first.running, first.failed = running, n.failedOnMate(v)
		if lost == 0 && n.outOfSight(v, answers) {
			lost = 1
		}
	}
	// One lost node may be a power cut, so another tries if the line could spare it too.
	spared := lost == 0 || lost == 1 && c.staying >= max(1, n.memory.Plan.Settings.MinServing)
	first.lost = !spared && !n.mayStop()
	return first
}

// awaitsFirstPart reports whether the node must keep its version because those of its mates have yet to meet a part.
// A load shows little, and a version that fails on the line's frames would take them all at once.
func (n *Node) awaitsFirstPart(g goal, c census, terms terms) bool {
	return g.why == forward && n.turn.request.leaves() && terms.need > 0 && c.tried == 0 && c.staying+len(c.untried) > 0
}

// roundsLeft returns how many loads, one after the other, still fit in the time that a rollback may take.
func (n *Node) roundsLeft(g goal, c census) int {
	load := max(n.versions.loadTimes[g.Version], n.versions.loadTimes[n.serving], c.loadTime, time.Millisecond)
	return int((n.rollbackBegan + rollbackBudget - n.now) / load)
}

// swapsNeeded returns how many nodes must be out at once if the line is to finish its rollback in the promised time.
// It is zero outside a rollback.
func (n *Node) swapsNeeded(g goal, c census) int {
	if !n.rolledBack() {
		return 0
	}
	rounds, waiting := n.roundsLeft(g, c), c.toSwap+1
	if rounds < 1 {
		return c.leaving + waiting
	}
	return (waiting + rounds - 1) / rounds
}
