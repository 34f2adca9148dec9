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
	// askAgain is the shortest pause between rounds, and askLater the longest. That is for a line that is too thin, or
	// has given up on the version.
	askAgain = 40 * time.Millisecond
	askLater = 10 * askAgain
	// refuseAfter is how long the line must be too thin before the node reports its swap as refused.
	refuseAfter = 3 * time.Second
	// rollbackBudget is the promised time less what the rollback may have taken to reach the node.
	rollbackBudget = plan.RollbackPromise - 30*time.Second
)

// RestAfter returns the least pause after calls that took so long, if nothing urgent waits for the next. Machines that are slow
// from load are then asked less often.
func RestAfter(took time.Duration) time.Duration { return min(5*took, poll.Window) }

// turn is a node's way to have a request granted. The node marks itself as leaving before it asks, so of two line mates that
// ask at once, at least one sees the other's mark.
type turn struct {
	request request
	// round is the number of the node's round of asking in which the track takes part, or zero.
	round uint64
	// marked is set while the node claims its turn. yielding is set instead while it only watches for one.
	marked, yielding bool
	asked, nextAsk   time.Duration
	answered         bool
	answers          []poll.LineMate
	thin             bool
	thinSince        time.Duration
	// follows is the line mate whose first load this round only looks at. Such a round gives no turn.
	follows fleet.NodeID
	// earlier has the answers of the round before.
	earlier []poll.LineMate
	// untried says that the node waits for a line mate to judge a part, and toTry lists those that it may send one.
	untried bool
	toTry   []fleet.NodeID
	// out is set from leaving for a swap until the node serves again. leftFor is the newer version that it left for.
	out     bool
	leftFor plan.Version
	// aside says that it left only so that a line mate's sound version would judge its parts.
	aside bool
	// since is when the node left, or its load ended.
	since time.Duration
}

// giveWay drops the request, and with it any answers on their way.
func (t *turn) giveWay() { *t = turn{out: t.out, aside: t.aside, leftFor: t.leftFor, since: t.since} }

// want begins anew if the request has changed.
func (t *turn) want(r request) {
	if r != t.request {
		t.giveWay()
		t.request = r
	}
}

// use ends the wait for the request, which has been granted.
func (t *turn) use(now time.Duration) {
	*t = turn{out: t.request.leaves() && !t.request.forGood(), aside: t.request.reason == toStepAside, since: now}
}

// end is for a node that has switched versions, and so needs no turn any more.
func (t *turn) end() { *t = turn{} }

// claim joins a round of asking that is about to begin.
func (t *turn) claim(now time.Duration, round uint64, follows fleet.NodeID) {
	t.marked, t.asked, t.round, t.follows = !t.yielding && follows == "", now, round, follows
}

// stands reports whether the line mates have seen the node's mark, and their answers are young enough to go by.
func (t *turn) stands(now time.Duration) bool { return t.marked && now-t.asked <= poll.Window }

// missed ends a round that did not give the node its turn.
func (t *turn) missed(now time.Duration, thin, yield bool) {
	if thin && !t.thin {
		t.thinSince = now
	}
	t.round, t.answered, t.answers, t.earlier = 0, false, nil, t.answers
	t.thin, t.yielding, t.marked = thin, yield, t.marked && !yield
}

// takeTurn carries out the request if the line allows it, and otherwise returns why not.
// It runs only while the goal stands, so a turn that comes after the plan has changed is never used.
func (t *Track) takeTurn(g goal, r request) health.Cause {
	fresh := r != t.turn.request
	if t.turn.want(r); r.reason == noReason {
		return ""
	}
	// A line's nodes get a new version together. If each asked all the others until one had loaded it, the calls would grow
	// with the square of the line. So they begin one after the other, and then ask only the one that has come first.
	queues := r.reason == toTry && g.why == forward
	if fresh && queues {
		place := slices.IndexFunc(t.line.Nodes, func(listed fleet.Node) bool { return listed.ID == t.id })
		t.turn.nextAsk = t.now + min(time.Duration(place)*askAgain, askLater)
	}
	s := t.situation(g)
	terms := s.terms(r)
	if r.leaves() && s.lineMates < terms.need {
		t.turn.giveWay()
		return health.LineMinimum
	}
	// A node that stops starts no newer version, so nothing that holds that version holds the node.
	swaps := r.leaves() && r.reason != toQuit && g.why == forward
	if swaps && t.blockedByReferences(g.Version) && !t.scoresFirst(g.Version) {
		t.turn.giveWay()
		return health.ScoringReferences
	}
	// A disk that is behind would keep the load from beginning, with the node out of service.
	if swaps && (!t.clearedByHQ(g.Version) && !t.needsNoLease(g.Version) || t.disk.behind()) {
		t.turn.giveWay()
		return t.awaitedLease(g.Version)
	}
	ended := t.turn.answered
	if ended && t.turn.follows != "" {
		t.turn.missed(t.now, false, true)
		t.turn.nextAsk = t.now + t.loadPause()
	}
	if t.turn.answered && t.weighAnswers(g, terms) {
		t.useTurn(g, r)
		return ""
	}
	if ended && queues && t.turn.yielding {
		t.turn.nextAsk = max(t.turn.nextAsk, t.now+RestAfter(t.now-t.turn.asked))
	}
	if t.turn.round == 0 && !t.before(t.turn.nextAsk) && !t.anyTrack((*Track).awaitsAnswers) {
		var follows fleet.NodeID
		if queues && !t.turn.marked {
			follows = t.tryingLineMate(r.first)
		}
		t.turn.claim(t.now, t.rounds+1, follows)
	}
	switch {
	case g.why != backward && t.failedOnLineMate(r.first):
		return health.FailedOnLineMate
	case t.turn.thin && !t.before(t.turn.thinSince+refuseAfter):
		return health.LineMinimum
	case r.first != "":
		return health.WaitingForLineMate
	case t.turn.untried:
		return health.WaitingForPart
	}
	return health.WaitingForTurn
}

// tryingLineMate returns the line mate that has lately said that it tries the version, or asks to. It is "" if there is none, or
// if that one has been silent in the last round.
func (t *Track) tryingLineMate(v plan.Version) fleet.NodeID {
	for _, last := range t.witnesses(v) {
		heard := t.turn.asked == 0 || slices.ContainsFunc(t.turn.earlier, func(m poll.LineMate) bool { return m.ID == last.ID })
		if last.Leaving && (last.Claims == v || slices.Contains(last.Trying, v)) && heard {
			return last.ID
		}
	}
	return ""
}

// loadPause is the time between the rounds of a node that waits for a line mate's load. A hundredth of that costs the line little.
func (t *Track) loadPause() time.Duration {
	return min(max(askAgain, t.versions.loadTimes[t.serving]/100), askLater)
}

func (t *Track) situation(g goal) situation {
	q := t.ending()
	// A node with nothing in service takes nothing from its line, so one line mate is enough from the start.
	unused := !t.anyTrack((*Track).serves)
	return situation{
		settings: t.memory.Plan.Settings, nodes: len(t.line.Nodes), lineMates: t.line.LineMates(t.id),
		fallingBack: g.why == backward, out: !t.serves(), mayStop: t.mayStop() && (!t.turn.request.risksNode() || len(t.others()) == 0),
		hurried: t.now >= q.lenient || t.rolledBack() || unused, desperate: t.now >= q.desperate || unused,
	}
}

func (t *Track) useTurn(g goal, r request) {
	if r.reason == toQuit {
		t.ending().granted = true
		t.weighNextPlan()
		for _, each := range t.tracks {
			if !t.listed() {
				each.serving = "" // no further Step may come until an agent answers
			}
		}
		return
	}
	t.turn.use(t.now)
	if !r.leaves() {
		return
	}
	t.leaveService()
	if g.why == forward {
		t.turn.leftFor = g.Version
	}
}

func (t *Track) awaitsAnswers() bool { return t.turn.round != 0 && t.turn.round == t.ask.Nonce }

// askLineMates begins one round for all the tracks that have just claimed one, or ends a round that nothing waits for.
func (n *Node) askLineMates() {
	n.noteCovers()
	follower := n.firstTrack(func(t *Track) bool { return t.turn.round > n.rounds })
	needsAll := func(t *Track) bool {
		return t.turn.round > n.rounds && (t.turn.follows == "" || t.turn.follows != follower.turn.follows)
	}
	switch {
	case n.anyTrack(needsAll) || n.ask.Nonce == 0 && (n.hasUsageToTell() || n.rollCall.due):
		n.rollCall.due = false
		n.rounds++
		n.ask = Ask{Nonce: n.rounds, Addrs: n.LineMateAddresses(), Self: n.LineMate()}
		n.usage.untold, n.usage.nextTell = false, n.now+tellEvery
	case follower != nil:
		n.rounds++
		n.ask = Ask{Nonce: n.rounds, Addrs: []string{n.lineMates[follower.turn.follows]}, Self: n.LineMate()}
	case !n.line.Parks() && !n.anyTrack((*Track).awaitsAnswers) && n.now >= n.rollCall.next:
		n.ask = Ask{}
	}
}

// weighAnswers ends a round of asking, and reports whether the node has its turn now.
func (t *Track) weighAnswers(g goal, terms terms) bool {
	r, c := t.turn.request, t.takeCensus(g)
	first := t.weighFirstLoad(g, c)
	cover := c.staying
	if !r.leaves() {
		cover += c.relayed
	}
	untried := t.awaitsFirstPart(g, c, terms)
	needed := r.reason == toStepAside && (c.sound == 0 || c.toSwap > 0) || r.reason == toRisk && t.serves() && c.sound == 0 && !t.mayStop()
	taken := first.failed || first.running || first.lost || untried || needed
	room := !taken && cover >= terms.need && (c.leaving < max(terms.cap, t.swapsNeeded(g, c)) || t.inheritsTurn())
	if room && t.turn.stands(t.now) {
		return true
	}
	thin := !first.running && (cover+c.coming+c.leaving < terms.need || first.lost && g.why == backward || r.reason == toRisk && needed)
	t.turn.untried, t.turn.toTry = untried, nil
	if untried {
		t.turn.toTry = c.untried
	}
	// A node that cannot expect its turn drops its mark, so that its line mates may rely on it. A line mate that has loaded the
	// version may need that, to stay out and score references.
	yield := c.yields || thin || taken || c.leaving > c.asking && t.proven(r.first)
	// Beside a lost or untried node, later line mates that ask too will give way, and may then be the cover that this node lacks.
	// If it gave way as well, all would see cover and ask again at the same moment.
	outlasts := t.turn.marked && (first.lost || untried) && !first.running && !first.failed && c.asking > 0 && !c.yields
	t.turn.missed(t.now, thin, !room && yield && !outlasts)
	switch {
	case room:
		t.turn.nextAsk = t.now
	case thin || first.failed || untried:
		t.turn.nextAsk = t.now + askLater
	default:
		t.turn.nextAsk = t.now + t.loadPause()
	}
	return false
}

// inheritsTurn reports whether the track only wants a first load, and the node has its turn for a less urgent one, which it
// then drops. Mates that ask for theirs are waiting for this node, so it must not wait for them.
func (t *Track) inheritsTurn() bool {
	return t.turn.request.reason == toTry && t.anyTrack(func(other *Track) bool { return other != t && other.load != nil && other.load.first })
}

// firstLoad is what keeps a node from being the first of its line to load a version.
type firstLoad struct {
	// failed says that the line has given the version up, and running that a line mate is trying it. lost says that one may
	// have died of it, and that the line cannot spare another.
	failed, running, lost bool
}

func (t *Track) weighFirstLoad(g goal, c census) (first firstLoad) {
	v, answers := t.turn.request.first, t.turn.answers
	running, lost := t.trials(v, answers)
	if g.why == backward {
		first.running = running && (!t.rolledBack() || t.roundsLeft(g, c) >= 1)
		// A node that the load had killed would have restarted and said so, and one dead line mate must not block a rollback.
		// But a line's last node stays, with marked verdicts, since it would take the line with it.
		if c.staying+c.coming+c.asking > 0 || !t.serves() {
			lost = max(0, lost-1)
		}
	} else {
		first.running, first.failed = running, t.failedOnLineMate(v)
		if lost == 0 && t.outOfSight(v, answers) {
			lost = 1
		}
	}
	// One lost node may be a power cut, so another tries if the line could spare it too.
	spared := lost == 0 || lost == 1 && c.staying >= max(1, t.obeyed.Plan.Settings.MinServing)
	first.lost = !spared && !t.mayStop()
	return first
}

// awaitsFirstPart reports whether the node must keep its version because those of its line mates have yet to meet a part.
// A load shows little, and a version that fails on the line's frames would take them all at once.
func (t *Track) awaitsFirstPart(g goal, c census, terms terms) bool {
	return g.why == forward && t.turn.request.leaves() && terms.need > 0 && c.tried == 0 && c.staying+len(c.untried) > 0
}

// roundsLeft returns how many loads, one after the other, still fit in the time that a rollback may take.
func (t *Track) roundsLeft(g goal, c census) int {
	load := max(t.versions.loadTimes[g.Version], t.versions.loadTimes[t.serving], c.loadTime, time.Millisecond)
	return int((t.rollbackBegan + rollbackBudget - t.now) / load)
}

// swapsNeeded returns how many nodes must be out at once if the line is to finish its rollback in the promised time.
// It is zero outside a rollback.
func (t *Track) swapsNeeded(g goal, c census) int {
	if !t.rolledBack() {
		return 0
	}
	rounds, waiting := t.roundsLeft(g, c), c.toSwap+1
	if rounds < 1 {
		return c.leaving + waiting
	}
	return (waiting + rounds - 1) / rounds
}
