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

// lastWord is what a line mate said last, and when.
type lastWord struct {
	poll.Mate
	heard time.Duration
}

// rollCall is a round of asking that needs no turn. Until next, its answers may still come.
type rollCall struct {
	due  bool
	next time.Duration
}

// Ask is an order to send Self to each address, and to hand all the answers to MatesAnswered.
// The zero Ask is none, and each new one has a new Nonce.
type Ask struct {
	Nonce uint64
	Addrs []string
	Self  poll.Mate
}

// Asked takes a line mate's question, and returns the answer.
func (n *Node) Asked(now time.Duration, from poll.Mate) poll.Mate {
	n.now = now
	n.hearMate(from)
	// This only keeps the mate from leaving. The node is still free for the parts of a mate that is held up.
	return n.Mate().Unreliable(func(fleet.ModelName) bool { return n.JustSentToMate(now) })
}

// MatesAnswered hands over the answers to an Ask.
func (n *Node) MatesAnswered(nonce uint64, answers []poll.Mate) {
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
		n.hearMate(answer)
	}
}

func (n *Node) hearMate(m poll.Mate) {
	// Questions and answers overtake each other, and what a mate said last decides what its silence means.
	if last := n.lastWords[m.ID]; last.Boot == m.Boot && last.Said > m.Said {
		return
	}
	if m.ID != n.id && slices.ContainsFunc(n.line.Nodes, func(mate fleet.Node) bool { return mate.ID == m.ID }) {
		n.lastWords[m.ID] = lastWord{m, n.now}
		n.hearUsage(m.Usage)
	}
}

// lastWordOf returns what a mate said last of the track's name.
func (t *Track) lastWordOf(id fleet.NodeID) lastWord {
	last := t.lastWords[id]
	return lastWord{last.Track(t.model), last.heard}
}

// oneSlot reports whether the track must leave service in order to load, by the newest plan or for want of a free slot.
func (t *Track) oneSlot() bool { return t.cramped || t.budget() == 1 }

// firstBeside reports whether the node may be the first of its line to load the version beside another. What has loaded
// alone on a mate with one slot may still kill this node.
func (t *Track) firstBeside(g goal) bool {
	oneSlot := func(mate fleet.Node) bool { return mate.OneSlot }
	proof := func(mate fleet.Node) bool {
		return !mate.OneSlot && slices.Contains(t.lastWordOf(mate.ID).Works, g.Version)
	}
	return g.why == forward && t.serving != "" && !t.oneSlot() && !slices.Contains(t.versions.passed(), g.Version) &&
		slices.ContainsFunc(t.line.Nodes, oneSlot) && !slices.ContainsFunc(t.line.Nodes, proof)
}

// Stays reports whether the node's line can rely on it for the track's name.
func (t *Track) Stays(now time.Duration) bool {
	self, _ := t.fence().Node(t.id)
	m := t.AsMate()
	m.Returned = m.Returned && now < t.returned+handover // the last Step may be seconds ago
	return m.Stays(self)
}

// Mate returns what the node says of itself to its line mates.
func (n *Node) Mate() (m poll.Mate) {
	for _, t := range n.tracks {
		if t.model == "" {
			m = t.AsMate() // it is the first
		} else {
			m.Tracks = append(m.Tracks, t.AsMate())
		}
	}
	m.ID, m.Boot, m.Said, m.Usage = n.id, n.boot, n.now, n.ownUsage()
	return m
}

// hasTurn reports whether the track claims the node's turn, or loads in it.
func (t *Track) hasTurn() bool {
	return t.turn.marked || t.load != nil && (t.load.first && !t.yieldsTurn() || t.turn.out)
}

// yieldsTurn reports whether a load that may hang would hold up a mate's rollback. It has long failed to kill this node.
func (t *Track) yieldsTurn() bool {
	fallsBack := func(m poll.Mate) bool { return m.FallingBack && m.Model != t.model }
	return t.isLoading(t.overdue) && slices.ContainsFunc(t.line.Nodes, func(mate fleet.Node) bool {
		last := t.lastWords[mate.ID]
		return t.now < last.heard+poll.Window && (fallsBack(last.Mate) || slices.ContainsFunc(last.Tracks, fallsBack))
	})
}

// AsMate returns what the node says to its line mates of the track's name. A node has one turn, so while it has that for
// one name, it is no cover for any.
func (t *Track) AsMate() poll.Mate {
	m := poll.Mate{
		Model: t.model, Serving: t.serving != "", Version: t.serving, Cramped: t.cramped,
		Leaving:  t.hasTurn() || t.turn.out || t.quit.granted || t.serves() && t.anyTrack((*Track).hasTurn),
		Quitting: t.ending().asked, Untried: t.serving != "" && t.serving != t.history.Judge && len(t.slots) == 1,
		FallingBack: t.rolledBack() && !t.turn.request.forGood(), LoadTime: t.versions.loadTimes[t.serving],
		Works: t.versions.passed(), Failed: t.versions.failures(), Unjudging: t.unjudging(),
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

// proven reports whether the version has loaded on some node of the line.
func (t *Track) proven(v plan.Version) bool {
	relayed := slices.ContainsFunc(t.agents, func(a agent) bool { return slices.Contains(a.line.Works, v) })
	return relayed || slices.Contains(t.versions.passed(), v) || slices.ContainsFunc(t.line.Nodes, func(mate fleet.Node) bool {
		return slices.Contains(t.lastWordOf(mate.ID).Works, v)
	})
}

// failedOnMate reports whether the line has given up on a version that none of its nodes has loaded: it has killed a mate,
// or failed on two. An error on one alone may be that machine's fault, and costs the next one nothing.
func (t *Track) failedOnMate(v plan.Version) bool {
	failed := 0
	for _, last := range t.witnesses(v) {
		if slices.Contains(last.Failed, v) {
			failed++
		}
	}
	return failed >= 2 || t.killedMate(v)
}

func (t *Track) killedMate(v plan.Version) bool {
	return slices.ContainsFunc(t.witnesses(v), func(last lastWord) bool { return slices.Contains(last.Fatal, v) })
}

// deadly reports whether the version has killed this node, or has killed a mate and loaded on none.
func (t *Track) deadly(v plan.Version) bool {
	return t.versions.failed(v) && !t.versions.record(v).Survived || t.killedMate(v)
}

// trials reports whether a mate is finding out if the version works, and how many have been lost in the attempt.
// A mate that falls silent after claiming the version may have been killed by it, and has lostAfter to come back.
func (t *Track) trials(v plan.Version, answers []poll.Mate) (running bool, lost int) {
	for _, last := range t.witnesses(v) {
		silent := !slices.ContainsFunc(answers, func(m poll.Mate) bool { return m.ID == last.ID })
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

// waitsOutSilence reports whether the track still waits for a mate that has not answered. While parts come that no node
// serves, that lasts only as long as a restart, unless this node is the last to serve another name.
func (t *Track) waitsOutSilence(last lastWord, patience time.Duration) bool {
	uncovered := func(of *Track) bool {
		return !slices.ContainsFunc(t.turn.answers, func(m poll.Mate) bool { return m.Track(of.model).Serving })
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

// outOfSight reports whether an earlier mate that does not answer may be trying the version all the same. It is taken to
// be off only if no agent hears it, and the node hears every agent.
func (t *Track) outOfSight(v plan.Version, answers []poll.Mate) bool {
	if v == "" {
		return false
	}
	for _, mate := range t.fence().Roster().Nodes {
		if mate.ID == t.id {
			break
		}
		answered := slices.ContainsFunc(answers, func(m poll.Mate) bool { return m.ID == mate.ID })
		mayHear := func(a agent) bool {
			stale := a.view.Epoch < t.obeyed.Epoch() || t.now-a.asked >= poll.MaxHold+poll.Window
			return stale || slices.Contains(a.line.Moving, mate.ID)
		}
		if !answered && !mate.Maintenance && t.mates[mate.ID] != "" && slices.ContainsFunc(t.agents, mayHear) {
			return true
		}
	}
	return false
}

// witnesses returns the last words of the mates whose experience of the version decides whether this node may try it.
// A node that has tried it too goes by its own record, or two that had both failed would wait for each other.
func (t *Track) witnesses(v plan.Version) []lastWord {
	if v == "" || t.proven(v) || t.versions.count(v) > 0 {
		return nil
	}
	var words []lastWord
	for _, mate := range t.line.Nodes {
		if last := t.lastWordOf(mate.ID); last.ID != "" && !mate.Maintenance {
			words = append(words, last)
		}
	}
	return words
}
