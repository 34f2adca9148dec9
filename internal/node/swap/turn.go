package swap

import (
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

const (
	// AskTimeout is how long to wait for a line mate. Silence counts as not serving.
	AskTimeout = 500 * time.Millisecond
	// askAgain is the pause between rounds while a mate is swapping. It is ten times as long while the line is too thin.
	askAgain = 40 * time.Millisecond
	// refuseAfter is how long the line must be too thin before the node reports its swap as refused.
	refuseAfter = 3 * time.Second
)

// Ask is an order to ask each address for its poll.Mate, and to hand all the answers to MatesAnswered.
// The zero Ask is none, and each new one has a new Nonce.
type Ask struct {
	Nonce uint64
	Addrs []string
}

// turn is a one-slot node's way out of service and back. The node marks itself as leaving before it asks, so of two
// mates that leave, at least one sees the other's mark.
type turn struct {
	nonce uint64
	ask   Ask
	// marked is set while the node wants to leave. yielding is set instead while it lets an earlier mate go first.
	marked, yielding bool
	asked, nextAsk   time.Duration
	answered         bool
	answers          []poll.Mate
	thin             bool
	thinSince        time.Duration
	// out is set from leaving until the node serves again. leftFor is the newer version that it left for.
	out     bool
	leftFor plan.Version
	// since is when the node left, or its load ended.
	since time.Duration
}

// Mate returns the node's answer to a line mate.
func (n *Node) Mate() poll.Mate {
	return poll.Mate{ID: n.id, Serving: n.serving != "", Leaving: n.turn.marked || n.turn.out}
}

// MatesAnswered hands over the answers to an Ask.
func (n *Node) MatesAnswered(nonce uint64, answers []poll.Mate) {
	if nonce == n.turn.ask.Nonce {
		n.turn.answered, n.turn.answers = true, answers
	}
}

// giveWay drops any wish to leave, and with it any answers on their way.
func (n *Node) giveWay() {
	t := n.turn
	n.turn = turn{nonce: t.nonce, out: t.out, leftFor: t.leftFor, since: t.since}
}

// takeTurn takes the node out of service if its line can spare it, and otherwise returns why not.
// It runs only while the goal stands, so a turn that comes after the plan has changed is never used.
func (n *Node) takeTurn(g goal) health.Cause {
	line, settings := n.fence().Roster(), n.memory.Plan.Settings
	if n.notice != nil {
		line, settings = n.notice.Line, n.notice.Settings
	}
	if n.mayStop() {
		settings.MinServing = 0
	}
	if !line.CanSwap(fleet.Node{ID: n.id, OneSlot: true}, settings) {
		n.giveWay()
		return health.LineMinimum
	}
	// A disk that is behind would keep the load from beginning, with the node out of service.
	if g.why == forward && (!n.cleared(g.Version) || n.saved.Seq < n.changes) {
		n.giveWay()
		return health.Unconfirmed
	}
	t := &n.turn
	if t.answered && n.weighAnswers(line, settings) {
		n.serving = ""
		*t = turn{nonce: t.nonce, out: true, since: n.now}
		if g.why == forward {
			t.leftFor = g.Version
		}
		return ""
	}
	if t.ask.Nonce == 0 && !n.before(t.nextAsk) {
		n.askMates(line)
	}
	if t.thin && !n.before(t.thinSince+refuseAfter) {
		return health.LineMinimum
	}
	return health.WaitingForTurn
}

func (n *Node) askMates(line fleet.Line) {
	t := &n.turn
	t.nonce++
	t.marked, t.asked, t.ask = !t.yielding, n.now, Ask{Nonce: t.nonce}
	for _, mate := range line.Nodes {
		if addr := n.mates[mate.ID]; mate.ID != n.id && addr != "" {
			t.ask.Addrs = append(t.ask.Addrs, addr)
		}
	}
}

// weighAnswers ends a round of asking, and reports whether the node may leave now.
func (n *Node) weighAnswers(line fleet.Line, settings fleet.Settings) bool {
	t := &n.turn
	staying, leaving, earlierWaits := countMates(line, n.id, t.answers)
	room := staying >= settings.MinServing && leaving < settings.MaxUnavailable
	if room && t.marked && n.now-t.asked <= poll.Window {
		return true
	}
	t.ask, t.answered, t.answers = Ask{}, false, nil
	t.yielding = !room && earlierWaits
	t.marked = t.marked && !t.yielding
	thin := staying+leaving < settings.MinServing
	if thin && !t.thin {
		t.thinSince = n.now
	}
	switch t.thin = thin; {
	case room:
		t.nextAsk = n.now
	case thin:
		t.nextAsk = n.now + 10*askAgain
	default:
		t.nextAsk = n.now + askAgain
	}
	return false
}

// countMates counts the mates that the line can rely on and those that are leaving, and reports whether one that is
// earlier in the roster is waiting to leave.
func countMates(line fleet.Line, self fleet.NodeID, answers []poll.Mate) (staying, leaving int, earlierWaits bool) {
	earlier := true
	for _, node := range line.Nodes {
		i := slices.IndexFunc(answers, func(m poll.Mate) bool { return m.ID == node.ID })
		switch {
		case node.ID == self:
			earlier = false
		case i < 0:
		case answers[i].Leaving:
			leaving++
			earlierWaits = earlierWaits || earlier && answers[i].Serving
		case answers[i].Serving && !node.Maintenance:
			staying++
		}
	}
	return staying, leaving, earlierWaits
}
