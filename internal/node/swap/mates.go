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

// lastWord is what a line mate said last, and when.
type lastWord struct {
	poll.Mate
	heard time.Duration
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
	answer := n.Mate()
	// This only keeps the mate from leaving. The node is still free for the parts of a mate that is held up.
	answer.Returned = answer.Returned || answer.Serving && n.JustSentToMate(now)
	return answer
}

// MatesAnswered hands over the answers to an Ask.
func (n *Node) MatesAnswered(nonce uint64, answers []poll.Mate) {
	if nonce != n.turn.ask.Nonce {
		return
	}
	n.turn.answered, n.turn.answers = true, answers
	for _, answer := range answers {
		n.hearMate(answer)
	}
}

func (n *Node) hearMate(m poll.Mate) {
	// Questions and answers overtake each other, and what a mate said last decides what its silence means.
	if last := n.lastWords[m.ID]; last.Boot == m.Boot && last.Said > m.Said {
		return
	}
	if m.ID != n.id && slices.ContainsFunc(n.roster().Nodes, func(mate fleet.Node) bool { return mate.ID == m.ID }) {
		n.lastWords[m.ID] = lastWord{m, n.now}
	}
}

// roster returns the line as the newest plan has it, so that a mate which was added to rescue the line counts.
func (n *Node) roster() fleet.Line {
	if n.notice != nil {
		return n.notice.line
	}
	return n.fence().Roster()
}

// oneSlot reports whether the newest plan gives the node one slot.
func (n *Node) oneSlot() bool {
	return slices.ContainsFunc(n.roster().Nodes, func(listed fleet.Node) bool { return listed.ID == n.id && listed.OneSlot })
}

// firstBeside reports whether the node may be the first of its line to load the version beside another. What has loaded
// alone on a mate with one slot may still kill this node.
func (n *Node) firstBeside(g goal) bool {
	oneSlot := func(mate fleet.Node) bool { return mate.OneSlot }
	proof := func(mate fleet.Node) bool {
		return !mate.OneSlot && slices.Contains(n.lastWords[mate.ID].Works, g.Version)
	}
	return g.why == forward && n.serving != "" && !n.oneSlot() && !slices.Contains(n.versions.passed(), g.Version) &&
		slices.ContainsFunc(n.roster().Nodes, oneSlot) && !slices.ContainsFunc(n.roster().Nodes, proof)
}

// Stays reports whether the node's line can rely on it.
func (n *Node) Stays(now time.Duration) bool {
	self, _ := n.fence().Node(n.id)
	m := n.Mate()
	m.Returned = m.Returned && now < n.returned+handover // the last Step may be seconds ago
	return m.Stays(self)
}

// Mate returns what the node says of itself to its line mates.
func (n *Node) Mate() poll.Mate {
	t := n.turn
	m := poll.Mate{
		ID: n.id, Boot: n.boot, Said: n.now, Serving: n.serving != "", Version: n.serving,
		Leaving:  t.marked || t.out || n.quit.granted || n.load != nil && n.load.first,
		Quitting: n.ending().asked, Untried: n.serving != "" && n.serving != n.memory.Judge && len(n.slots) == 1,
		FallingBack: n.rolledBack() && !t.request.forGood(), LoadTime: n.versions.loadTimes[n.serving],
		Works: n.versions.passed(), Failed: n.versions.failures(), Unjudging: n.unjudging(),
	}
	m.Returned = m.Serving && n.now < n.returned+handover
	if t.marked {
		m.Claims = t.request.first
	}
	for _, s := range n.versions.strikes {
		switch {
		case n.versions.working(s.Version):
		case !n.versions.failed(s.Version):
			m.Trying = append(m.Trying, s.Version)
		case !s.Survived:
			m.Fatal = append(m.Fatal, s.Version)
		}
	}
	return m
}

// proven reports whether the version has loaded on some node of the line.
func (n *Node) proven(v plan.Version) bool {
	relayed := slices.ContainsFunc(n.agents, func(a agent) bool { return slices.Contains(a.line.Works, v) })
	return relayed || slices.Contains(n.versions.passed(), v) || slices.ContainsFunc(n.roster().Nodes, func(mate fleet.Node) bool {
		return slices.Contains(n.lastWords[mate.ID].Works, v)
	})
}

// failedOnMate reports whether the line has given up on a version that none of its nodes has loaded: it has killed a mate,
// or failed on two. An error on one alone may be that machine's fault, and costs the next one nothing.
func (n *Node) failedOnMate(v plan.Version) bool {
	failed := 0
	for _, last := range n.witnesses(v) {
		if slices.Contains(last.Failed, v) {
			failed++
		}
	}
	return failed >= 2 || n.killedMate(v)
}

func (n *Node) killedMate(v plan.Version) bool {
	return slices.ContainsFunc(n.witnesses(v), func(last lastWord) bool { return slices.Contains(last.Fatal, v) })
}

// deadly reports whether the version has killed this node, or has killed a mate and loaded on none.
func (n *Node) deadly(v plan.Version) bool {
	return n.versions.failed(v) && !n.versions.record(v).Survived || n.killedMate(v)
}

// trials reports whether a mate is finding out if the version works, and how many have been lost in the attempt.
// A mate that falls silent after claiming the version may have been killed by it, and has lostAfter to come back.
func (n *Node) trials(v plan.Version, answers []poll.Mate) (running bool, lost int) {
	for _, last := range n.witnesses(v) {
		silent := !slices.ContainsFunc(answers, func(m poll.Mate) bool { return m.ID == last.ID })
		switch {
		case !slices.Contains(last.Trying, v) && (last.Claims != v || !silent):
		case silent && last.Quitting:
		case silent && n.now >= last.heard+lostAfter:
			lost++
		default:
			running = true
		}
	}
	return running, lost
}

// outOfSight reports whether an earlier mate that does not answer may be trying the version all the same. It is taken to
// be off only if no agent hears it, and the node hears every agent.
func (n *Node) outOfSight(v plan.Version, answers []poll.Mate) bool {
	if v == "" {
		return false
	}
	for _, mate := range n.fence().Roster().Nodes {
		if mate.ID == n.id {
			break
		}
		answered := slices.ContainsFunc(answers, func(m poll.Mate) bool { return m.ID == mate.ID })
		mayHear := func(a agent) bool {
			stale := a.view.Epoch < n.memory.Epoch() || n.now-a.asked >= poll.MaxHold+poll.Window
			return stale || slices.Contains(a.line.Moving, mate.ID)
		}
		if !answered && !mate.Maintenance && n.mates[mate.ID] != "" && slices.ContainsFunc(n.agents, mayHear) {
			return true
		}
	}
	return false
}

// witnesses returns the last words of the mates whose experience of the version decides whether this node may try it.
// A node that has tried it too goes by its own record, or two that had both failed would wait for each other.
func (n *Node) witnesses(v plan.Version) []lastWord {
	if v == "" || n.proven(v) || n.versions.count(v) > 0 {
		return nil
	}
	var words []lastWord
	for _, mate := range n.roster().Nodes {
		if last, heard := n.lastWords[mate.ID]; heard && !mate.Maintenance {
			words = append(words, last)
		}
	}
	return words
}
