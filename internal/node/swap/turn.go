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

// request is what a node needs its line's leave for. The zero request is nothing.
type request struct {
	// leave takes the node out of service, and stop does so with nothing to come back on.
	leave, stop bool
	// quit goes with both, when the node has been told to end its process or has been retired.
	quit bool
	// aside goes with leave, for a node that could load its fallback while it serves, but has a withdrawn version.
	aside bool
	// risky asks to load, beside the serving version, a fallback that has killed a node.
	risky bool
	// first is a version that no node of the line has loaded yet. It may kill the node, so only one at a time tries it.
	first plan.Version
}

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
func (n *Node) giveWay() {
	t := n.turn
	n.turn = turn{nonce: t.nonce, out: t.out, leftFor: t.leftFor, since: t.since}
}

// takeTurn carries out the request if the line allows it, and otherwise returns why not.
// It runs only while the goal stands, so a turn that comes after the plan has changed is never used.
func (n *Node) takeTurn(g goal, r request) health.Cause {
	t := &n.turn
	if r != t.request {
		n.giveWay()
		t.request = r
	}
	if r == (request{}) {
		return ""
	}
	line, settings := n.limits(g, r)
	if r.leave && !line.CanSwap(fleet.Node{ID: n.id, OneSlot: true}, settings) {
		n.giveWay()
		return health.LineMinimum
	}
	// A node that stops starts no newer version, so nothing that holds that version holds the node.
	swaps := r.leave && !r.quit && g.why == forward
	if swaps && n.heldByReferences(g.Version) && !n.scoresFirst(g.Version) {
		n.giveWay()
		return health.ScoringReferences
	}
	// A disk that is behind would keep the load from beginning, with the node out of service.
	if swaps && (!n.clearedByHQ(g.Version) && !n.needsNoWord(g.Version) || n.saved.Seq < n.changes) {
		n.giveWay()
		return n.awaitedWord(g.Version)
	}
	if t.answered && n.weighAnswers(g, line, settings) {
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

// limits returns the roster and the limits that the request must keep to.
func (n *Node) limits(g goal, r request) (fleet.Line, fleet.Settings) {
	line, settings := n.roster(), n.memory.Plan.Settings
	if n.notice != nil {
		settings = n.notice.settings
	}
	switch {
	case r.quit:
		return line, n.limitsToQuit(line, settings)
	case r.risky && !n.mayStop():
		settings.MinServing = 1
	case n.mayStop() || !r.leave && g.why == backward:
		// A dead mate must not hold up a rollback that costs the line no node.
		settings.MinServing = 0
	case !r.leave:
		settings.MinServing = min(1, line.Mates(n.id))
	}
	if r.first != "" {
		settings.MaxUnavailable = 1
	}
	return line, settings
}

func (n *Node) useTurn(g goal, r request) {
	if r.quit {
		n.ending().granted = true
		n.weighNextPlan()
		if _, listed := n.fence().Node(n.id); !listed {
			n.serving = "" // no further Step may come until an agent answers
		}
		return
	}
	n.turn = turn{nonce: n.turn.nonce, out: r.leave && !r.stop, since: n.now}
	if !r.leave {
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
	t.nonce++
	t.marked, t.asked = !t.yielding, n.now
	t.ask = Ask{Nonce: t.nonce, Self: n.Mate()}
	for _, mate := range line.Nodes {
		if addr := n.mates[mate.ID]; mate.ID != n.id && addr != "" {
			t.ask.Addrs = append(t.ask.Addrs, addr)
		}
	}
}

// weighAnswers ends a round of asking, and reports whether the node has its turn now.
func (n *Node) weighAnswers(g goal, line fleet.Line, settings fleet.Settings) bool {
	t := &n.turn
	r, c := t.request, n.takeCensus(g, line)
	first := n.weighFirstLoad(g, c)
	cover := c.staying
	if !r.leave {
		cover += c.relayed
	}
	untried := n.awaitsFirstPart(g, c, settings)
	needed := r.aside && (c.sound == 0 || c.toSwap > 0) || r.risky && c.sound == 0 && !n.mayStop()
	taken := first.failed || first.running || first.lost || untried || needed
	room := !taken && cover >= settings.MinServing && c.leaving < max(settings.MaxUnavailable, n.swapsNeeded(g, c))
	if room && t.marked && n.now-t.asked <= poll.Window {
		return true
	}
	thin := !first.running && (cover+c.coming+c.leaving < settings.MinServing || first.lost && g.why == backward || r.risky && needed)
	if thin && !t.thin {
		t.thinSince = n.now
	}
	t.ask, t.answered, t.answers, t.thin, t.untried = Ask{}, false, nil, thin, untried
	t.toTry = nil
	if untried {
		t.toTry = c.untried
	}
	// A node that cannot expect its turn drops its mark, so that its mates may rely on it. A mate that has loaded the
	// version may need that, to stay out and score references.
	t.yielding = !room && (c.yields || thin || taken)
	t.yielding = t.yielding || !room && c.leaving > c.asking && n.proven(r.first)
	t.marked = t.marked && !t.yielding
	switch {
	case room:
		t.nextAsk = n.now
	case thin || first.failed || untried:
		t.nextAsk = n.now + askLater
	default:
		// What it waits for is a mate's load, so a pause of a hundredth of that costs the line little.
		t.nextAsk = n.now + min(max(askAgain, n.loadTimes[n.serving]/100), askLater)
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
func (n *Node) awaitsFirstPart(g goal, c census, settings fleet.Settings) bool {
	return g.why == forward && n.turn.request.leave && settings.MinServing > 0 && c.tried == 0 && c.staying+len(c.untried) > 0
}

// roundsLeft returns how many loads, one after the other, still fit in the time that a rollback may take.
func (n *Node) roundsLeft(g goal, c census) int {
	load := max(n.loadTimes[g.Version], n.loadTimes[n.serving], c.loadTime, time.Millisecond)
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
