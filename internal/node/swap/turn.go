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
	// quit goes with both, when the node has been told to end its process.
	quit bool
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
	line, settings := n.limits(r)
	if r.leave && !line.CanSwap(fleet.Node{ID: n.id, OneSlot: true}, settings) {
		n.giveWay()
		return health.LineMinimum
	}
	if r.leave && g.why == forward && n.heldByReferences(g.Version) && !n.scoresFirst(g.Version) {
		n.giveWay()
		return health.ScoringReferences
	}
	// A disk that is behind would keep the load from beginning, with the node out of service.
	if r.leave && g.why == forward && (!n.clearedByHQ(g.Version) || n.saved.Seq < n.changes) {
		n.giveWay()
		return health.Unconfirmed
	}
	if t.answered && n.weighAnswers(g, line, settings) {
		n.useTurn(g, r)
		return ""
	}
	if t.ask.Nonce == 0 && !n.before(t.nextAsk) {
		n.askMates(line)
	}
	switch {
	case n.failedOnMate(r.first):
		return health.FailedOnMate
	case t.thin && !n.before(t.thinSince+refuseAfter):
		return health.LineMinimum
	case r.first != "":
		return health.WaitingForMate
	}
	return health.WaitingForTurn
}

// limits returns the roster and the limits that the request must keep to.
func (n *Node) limits(r request) (fleet.Line, fleet.Settings) {
	line, settings := n.fence().Roster(), n.memory.Plan.Settings
	if n.notice != nil {
		line, settings = n.notice.Line, n.notice.Settings
	}
	if !r.leave || n.mayStop() {
		settings.MinServing = 0
	}
	if r.first != "" {
		settings.MaxUnavailable = 1
	}
	if r.quit {
		settings.MinServing = n.minServingToQuit(line, settings)
	}
	return line, settings
}

func (n *Node) useTurn(g goal, r request) {
	if r.quit {
		n.quit.granted = true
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
	c := takeCensus(line, n.id, t.request, t.answers)
	if t.request.quit {
		c.leaving += n.restarting(line, t.answers)
	}
	failed := n.failedOnMate(t.request.first)
	running, lost := n.trials(t.request.first, t.answers)
	if lost == 0 && n.outOfSight(t.request.first, t.answers) {
		lost = 1
	}
	// One lost node may be a power cut, so another tries if the line could spare it too.
	spared := lost == 0 || lost == 1 && c.staying >= max(1, n.memory.Plan.Settings.MinServing)
	taken := failed || running || !spared
	room := !taken && c.staying >= settings.MinServing && c.leaving < max(settings.MaxUnavailable, n.swapsNeeded(g, c))
	if room && t.marked && n.now-t.asked <= poll.Window {
		return true
	}
	thin := c.staying+c.coming+c.leaving < settings.MinServing
	if thin && !t.thin {
		t.thinSince = n.now
	}
	t.ask, t.answered, t.answers, t.thin = Ask{}, false, nil, thin
	// A node that cannot expect its turn drops its mark, so that its mates may rely on it.
	t.yielding = !room && (c.yields || thin || taken)
	t.marked = t.marked && !t.yielding
	switch {
	case room:
		t.nextAsk = n.now
	case thin || failed:
		t.nextAsk = n.now + askLater
	default:
		// What it waits for is a mate's load, so a pause of a hundredth of that costs the line little.
		t.nextAsk = n.now + min(max(askAgain, n.loadTimes[n.serving]/100), askLater)
	}
	return false
}

// swapsNeeded returns how many nodes must be out at once if the line is to finish its rollback in the promised time.
// It is zero outside a rollback.
func (n *Node) swapsNeeded(g goal, c census) int {
	if !n.rolledBack() {
		return 0
	}
	load := max(n.loadTimes[g.Version], n.loadTimes[n.serving], c.loadTime, time.Millisecond)
	rounds := int((n.rollbackBegan + rollbackBudget - n.now) / load)
	waiting := c.toSwap + 1
	if rounds < 1 {
		return c.leaving + waiting
	}
	return (waiting + rounds - 1) / rounds
}
