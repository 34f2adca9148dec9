package swap

import (
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

// handover is for how long a node that has come back into service is not yet relied on.
// A station that it has just turned away must still find the next node serving.
const handover = 300 * time.Millisecond

// lostAfter is how long the line waits for a node that fell silent while it tried a version.
const lostAfter = 20 * time.Second

// restartsWithin is time enough for a node whose process was killed to be started again, and to say so.
const restartsWithin = 4 * time.Second

// lastSaid is what a line mate said last, and when.
type lastSaid struct {
	poll.LineMate
	heard time.Duration
}

// rollCall is a round of asking that needs no turn. Until next, its answers may still come.
type rollCall struct {
	due  bool
	next time.Duration
}

// Ask is an order to send Self to each address, and to hand all the answers to LineMatesAnswered.
// The zero Ask is none, and each new one has a new Nonce.
type Ask struct {
	Nonce uint64
	Addrs []string
	Self  poll.LineMate
}

// Asked takes a line mate's question, and returns the answer.
func (n *Node) Asked(now time.Duration, from poll.LineMate) poll.LineMate {
	n.now = now
	n.hearLineMate(from)
	// This only keeps the line mate from leaving. The node is still free for the parts of a line mate that is held up.
	return n.LineMate().Unreliable(func(fleet.ModelName) bool { return n.JustSentToLineMate(now) })
}

// LineMatesAnswered hands over the answers to an Ask.
func (n *Node) LineMatesAnswered(nonce uint64, answers []poll.LineMate) {
	if nonce != n.ask.Nonce {
		return
	}
	for _, t := range n.tracks {
		if t.awaitsAnswers() {
			t.turn.answered, t.turn.answers = true, answers
		}
	}
	n.ask = Ask{}
	for _, answer := range answers {
		n.hearLineMate(answer)
	}
}

func (n *Node) hearLineMate(m poll.LineMate) {
	// Questions and answers overtake each other, and what a line mate said last decides what its silence means.
	if last := n.lastSaid[m.ID]; last.Boot == m.Boot && last.Said > m.Said {
		return
	}
	if m.ID != n.id && slices.ContainsFunc(n.line.Nodes, func(mate fleet.Node) bool { return mate.ID == m.ID }) {
		n.lastSaid[m.ID] = lastSaid{m, n.now}
		n.hearUsage(m.Usage)
	}
}

// lastSaidBy returns what a line mate said last of the track's name.
func (t *Track) lastSaidBy(id fleet.NodeID) lastSaid {
	last := t.lastSaid[id]
	return lastSaid{last.Track(t.model), last.heard}
}

// oneSlot reports whether the track must leave service in order to load, by the newest plan or for want of a free slot.
func (t *Track) oneSlot() bool { return t.cramped || t.budget() == 1 }

// firstBeside reports whether the node may be the first of its line to load the version beside another. What has loaded
// alone on a line mate with one slot may still kill this node.
func (t *Track) firstBeside(g goal) bool {
	oneSlot := func(mate fleet.Node) bool { return mate.OneSlot }
	proof := func(mate fleet.Node) bool {
		return !mate.OneSlot && t.worksOn(mate.ID, g.Version)
	}
	return g.why == forward && t.serving != "" && !t.oneSlot() && !slices.Contains(t.versions.passed(), g.Version) &&
		slices.ContainsFunc(t.line.Nodes, oneSlot) && !slices.ContainsFunc(t.line.Nodes, proof)
}

// Stays reports whether the node's line can rely on it for the track's name.
func (t *Track) Stays(now time.Duration) bool {
	self, _ := t.fence().Node(t.id)
	m := t.AsLineMate()
	m.Returned = m.Returned && now < t.returned+handover // the last Step may be seconds ago
	return m.Stays(self)
}

// LineMate returns what the node says of itself to its line mates.
func (n *Node) LineMate() (m poll.LineMate) {
	for _, t := range n.tracks {
		if t.model == "" {
			m = t.AsLineMate() // it is the first
		} else {
			m.Tracks = append(m.Tracks, t.AsLineMate())
		}
	}
	m.ID, m.Boot, m.Said, m.Usage = n.id, n.boot, n.now, n.ownUsage()
	return m
}

// hasTurn reports whether the track claims the node's turn, or loads in it.
func (t *Track) hasTurn() bool {
	return t.turn.marked || t.load != nil && (t.load.first && !t.yieldsTurn() || t.turn.out)
}

// yieldsTurn reports whether a load that may hang would hold up a line mate's rollback. It has long failed to kill this node.
func (t *Track) yieldsTurn() bool {
	fallsBack := func(m poll.LineMate) bool { return m.FallingBack && m.Model != t.model }
	return t.isLoading(t.overdue) && slices.ContainsFunc(t.line.Nodes, func(mate fleet.Node) bool {
		last := t.lastSaid[mate.ID]
		return t.now < last.heard+poll.Window && (fallsBack(last.LineMate) || slices.ContainsFunc(last.Tracks, fallsBack))
	})
}

// AsLineMate returns what the node says to its line mates of the track's name. A node has one turn, so while it has that for
// one name, it is no cover for any.
func (t *Track) AsLineMate() poll.LineMate {
	m := poll.LineMate{
		Model: t.model, Serving: t.serving != "", Version: t.serving, Cramped: t.cramped,
		Leaving:  t.hasTurn() || t.turn.out || t.quit.granted || t.serves() && t.anyTrack((*Track).hasTurn),
		Quitting: t.ending().asked, Untried: t.serving != "" && t.serving != t.history.Judge && len(t.slots) == 1,
		FallingBack: t.rolledBack() && !t.turn.request.forGood(), LoadTime: t.versions.loadTimes[t.serving],
		Works: t.passed(), Failed: t.versions.failures(), Unjudging: t.unjudging(),
	}
	m.Returned = m.Serving && t.now < t.returned+handover
	m.Rejoining = m.Serving && t.now < max(t.returned+rejoinsIn, t.rejoined)
	if t.turn.marked {
		m.Claims = t.turn.request.first
	}
	for _, s := range t.versions.strikes {
		switch {
		case t.versions.working(s.Version):
		case !t.versions.failed(s.Version):
			m.Trying = append(m.Trying, s.Version)
		case !s.Survived:
			m.Fatal = append(m.Fatal, s.Version)
		}
	}
	return m
}

// proven reports whether the version, as this node's variant, has loaded on some node of the line.
func (t *Track) proven(v plan.Version) bool {
	relayed := slices.ContainsFunc(t.agents, func(a agent) bool { return slices.Contains(a.line.Works, v) })
	return relayed || slices.Contains(t.passed(), v) || slices.ContainsFunc(t.line.Nodes, func(mate fleet.Node) bool { return t.worksOn(mate.ID, v) })
}

// failedOnLineMate reports whether the line has given up on a version that none of its nodes has loaded: it has killed a line mate,
// or failed on two. An error on one alone may be that machine's fault, and costs the next one nothing.
func (t *Track) failedOnLineMate(v plan.Version) bool {
	failed := 0
	for _, last := range t.witnesses(v) {
		if slices.Contains(last.Failed, v) {
			failed++
		}
	}
	return failed >= 2 || t.killedLineMate(v)
}

func (t *Track) killedLineMate(v plan.Version) bool {
	return slices.ContainsFunc(t.witnesses(v), func(last lastSaid) bool { return slices.Contains(last.Fatal, v) })
}

// deadly reports whether the version has killed this node, or has killed a line mate and loaded on none.
func (t *Track) deadly(v plan.Version) bool {
	return t.versions.failed(v) && !t.versions.record(v).Survived || t.killedLineMate(v)
}

// trials reports whether a line mate is finding out if the version works, and how many have been lost in the attempt.
// A line mate that falls silent after claiming the version may have been killed by it, and has lostAfter to come back.
func (t *Track) trials(v plan.Version, answers []poll.LineMate) (running bool, lost int) {
	for _, last := range t.witnesses(v) {
		silent := !slices.ContainsFunc(answers, func(m poll.LineMate) bool { return m.ID == last.ID })
		switch {
		case !slices.Contains(last.Trying, v) && (last.Claims != v || !silent):
		case silent && last.Quitting:
		case silent && !t.waitsOutSilence(last, lostAfter):
			lost++
		default:
			running = true
		}
	}
	return running, lost
}

// waitsOutSilence reports whether the track still waits for a line mate that has not answered. While parts come that no node
// serves, that lasts only as long as a restart, unless this node is the last to serve another name.
func (t *Track) waitsOutSilence(last lastSaid, patience time.Duration) bool {
	uncovered := func(of *Track) bool {
		return !slices.ContainsFunc(t.turn.answers, func(m poll.LineMate) bool { return m.Track(of.model).Serving })
	}
	switch {
	case t.serves() || !uncovered(t) || !t.busy(t.model):
	case slices.ContainsFunc(t.others(), uncovered):
		patience = min(patience, lostAfter)
	default:
		patience = min(patience, restartsWithin)
	}
	return t.now < last.heard+patience
}

// outOfSight reports whether an earlier line mate that does not answer may be trying the version all the same. It is taken to
// be off only if no agent hears it, and the node hears every agent.
func (t *Track) outOfSight(v plan.Version, answers []poll.LineMate) bool {
	if v == "" {
		return false
	}
	for _, mate := range t.fence().Roster().Nodes {
		if mate.ID == t.id {
			break
		}
		answered := slices.ContainsFunc(answers, func(m poll.LineMate) bool { return m.ID == mate.ID })
		mayHear := func(a agent) bool {
			stale := a.view.Epoch < t.obeyed.Epoch() || t.now-a.asked >= poll.MaxPollWait+poll.Window
			return stale || slices.Contains(a.line.Moving, mate.ID)
		}
		if !answered && !mate.Maintenance && t.lineMates[mate.ID] != "" && t.someAgentMay(mayHear) {
			return true
		}
	}
	return false
}

// witnesses returns the last words of the line mates whose experience of the version decides whether this node may try it.
// A node that has tried it too goes by its own record, or two that had both failed would wait for each other.
func (t *Track) witnesses(v plan.Version) []lastSaid {
	if v == "" || t.proven(v) || t.versions.count(v) > 0 {
		return nil
	}
	var words []lastSaid
	for _, mate := range t.line.Nodes {
		if last := t.lastSaidBy(mate.ID); last.ID != "" && !mate.Maintenance {
			words = append(words, last)
		}
	}
	return words
}
