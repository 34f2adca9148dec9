package swap

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

// A node that has booted may be on an old disk. It gives no verdict until others have had their chance to say so.

const (
	// StartPatience is how long a booted node waits for all of its agents, or all other nodes, before fewer will do.
	StartPatience = 10 * time.Second
	// HailPace is the time between the rounds in which it asks the other nodes.
	HailPace = time.Second
	// maxNotes is how many events a node keeps for an audit that it cannot reach.
	maxNotes = 16
)

// Hail is an order to send the node's Fellow to each address, and to hand each answer to HailAnswered.
// The zero Hail is none, and each new one has a new Round.
type Hail struct {
	Round uint64
	Addrs []string
}

// start is what a node has learned since it booted about the age of its disk.
type start struct {
	// empty says that the disk had no plan.
	empty bool
	// vouched says that HQ or all agents know no newer plan, and permitted that an operator has said to start.
	vouched, permitted bool
	// heard says that some machine with a plan has answered, first at firstHeard.
	heard      bool
	firstHeard time.Duration
	fellows    map[fleet.NodeID]fellow
	hail       Hail
	// nextHail is zero until the node knows an address to ask.
	nextHail time.Duration
	// first is the first epoch that the node stamped in this boot, and stampedBefore the highest of earlier boots, as far
	// as its agents know.
	first, stampedBefore plan.Epoch
	wentBack             bool
}

// fellow is what another node said last.
type fellow struct {
	diskFailed bool
	heard      time.Duration
}

func (s *start) answered(now time.Duration) {
	if !s.heard {
		s.heard, s.firstHeard = true, now
	}
}

// ready reports whether the node may give verdicts.
func (n *Node) ready() bool { return n.stamped != nil }

// Alone reports whether the node has a plan, and waits to start because no other machine has answered.
func (n *Node) Alone() bool { return !n.ready() && n.memory.Plan != nil && !n.start.heard }

// tryToStart stamps the node's first epoch, once that is allowed.
func (n *Node) tryToStart() {
	if n.ready() || n.memory.Plan == nil {
		return
	}
	// A full disk does not keep a node from starting.
	if (n.onDisk() || n.diskFailed) && n.mayStart() {
		n.stamped, n.start.hail = n.memory.Plan, Hail{}
		return
	}
	n.hailFellows()
}

func (n *Node) mayStart() bool {
	s := &n.start
	copied := n.copied >= n.memory.Epoch()
	switch {
	case s.permitted:
		return true
	case (s.vouched || n.allFellowsAnswered()) && copied:
		return true
	case !s.heard && !s.vouched:
		return false
	case n.before(max(n.booted+StartPatience, s.firstHeard+2*HailPace)):
		// A network that comes up late lets all answer at about the same time, so the first answer alone is not enough.
		return false
	}
	return copied || !n.awaitsCopy()
}

// fellowIDs returns the plant's other nodes.
func (n *Node) fellowIDs() []fleet.NodeID {
	var ids []fleet.NodeID
	for _, line := range n.memory.Plan.Lines {
		for _, listed := range line.Nodes {
			if listed.ID != n.id {
				ids = append(ids, listed.ID)
			}
		}
	}
	return ids
}

func (n *Node) hasAnswered(id fleet.NodeID) bool {
	_, answered := n.start.fellows[id]
	return answered
}

func (n *Node) allFellowsAnswered() bool {
	return len(n.start.fellows) > 0 && !slices.ContainsFunc(n.fellowIDs(), func(id fleet.NodeID) bool { return !n.hasAnswered(id) })
}

// awaitsCopy reports whether a node that still answers is about to save this one's plan.
func (n *Node) awaitsCopy() bool {
	for _, f := range n.start.fellows {
		if !f.diskFailed && n.now < f.heard+poll.Window {
			return true
		}
	}
	return false
}

// hailFellows begins the next round of asking. The first waits too, since a plant that HQ answers starts sooner than
// its nodes could all connect to each other.
func (n *Node) hailFellows() {
	s := &n.start
	if s.nextHail == 0 && len(n.memory.Addresses) > 0 {
		s.nextHail = n.now + HailPace
	}
	if s.nextHail == 0 || n.before(s.nextHail) {
		return
	}
	s.hail = Hail{Round: s.hail.Round + 1}
	for _, id := range n.fellowIDs() {
		if addr := n.memory.Addresses[id]; addr != "" && (!n.hasAnswered(id) || n.copied < n.memory.Epoch()) {
			s.hail.Addrs = append(s.hail.Addrs, addr)
		}
	}
	s.nextHail = n.now + HailPace
	n.before(s.nextHail)
}

// Fellow returns what the node says when it hails another.
func (n *Node) Fellow() poll.Fellow {
	return poll.Fellow{
		ID: n.id, Nonce: n.boot, Epoch: n.highest(), Saved: n.saved.Memory.Epoch(),
		DiskFailed: n.diskFailed || n.diskHangs(),
		Plan:       n.toSave().Signed, Orders: n.memory.Orders,
	}
}

// Hailed takes the plan and orders of a node that is booting, and returns the answer. The orders must have been
// verified. opened is the plan, verified, or nil.
func (n *Node) Hailed(now time.Duration, from poll.Fellow, opened *plan.Plan) poll.Fellow {
	n.now = now
	if n.retires(opened) {
		opened = nil // only an agent's fresh answer retires a node
	}
	n.receive(opened, from.Plan, from.Orders)
	if n.start.empty && !n.start.vouched && (!n.ready() || now < n.booted+StartPatience) {
		// Its disk may have held the only copy, so it must not hurry the other node past a late answer.
		return poll.Fellow{}
	}
	answer := n.Fellow()
	answer.Nonce = from.Nonce
	answer.DiskFailed = answer.DiskFailed || answer.Epoch < from.Epoch
	if answer.Epoch <= from.Epoch {
		answer.Plan = nil
	}
	return answer
}

// HailAnswered takes another node's answer, verified as for Hailed.
func (n *Node) HailAnswered(now time.Duration, answer poll.Fellow, opened *plan.Plan) {
	if n.ready() || answer.Nonce != n.boot || answer.ID == n.id {
		return
	}
	n.now = now
	n.receive(opened, answer.Plan, answer.Orders)
	if answer.Epoch > n.highest() {
		return
	}
	n.start.fellows[answer.ID] = fellow{diskFailed: answer.DiskFailed, heard: now}
	n.start.answered(now)
	n.copied = max(n.copied, answer.Saved)
}

// hearAddresses remembers where the roster's nodes are, for a boot at which no agent answers.
func (n *Node) hearAddresses(heard map[fleet.NodeID]string) {
	maps.Copy(n.mates, heard)
	if len(heard) == 0 {
		return
	}
	addresses := map[fleet.NodeID]string{}
	for id, addr := range n.mates {
		if id != n.id && addr != "" {
			addresses[id] = addr
		}
	}
	if !maps.Equal(addresses, n.memory.Addresses) {
		n.memory.Addresses = addresses
		n.changes++
	}
}

// Start is an operator's command, on this machine, to start without word from any other. It returns the entry for the
// plant's audit, or why the command does not apply.
func (n *Node) Start(command poll.Start, wall time.Time) (plan.Decision, error) {
	switch {
	case n.ready():
		return plan.Decision{}, fmt.Errorf("%s is not waiting to be started", n.id)
	case n.memory.Plan == nil:
		return plan.Decision{}, fmt.Errorf("%s has no plan on its disk, so it needs a site agent", n.id)
	}
	n.start.permitted = true
	return n.note(plan.StartNode, command.By, command.Reason, wall), nil
}

// WentBack reports, once, that the node has stamped a lower epoch in this boot than in an earlier one, and returns the
// entry that it has made for the plant's audit.
func (n *Node) WentBack(wall time.Time) (plan.Decision, bool) {
	s := &n.start
	if s.wentBack || s.first == 0 || s.first >= s.stampedBefore {
		return plan.Decision{}, false
	}
	s.wentBack = true
	reason := fmt.Sprintf("it started on epoch %d, and had stamped epoch %d before: its disk was old", s.first, s.stampedBefore)
	return n.note(plan.WentBack, string(n.id), reason, wall), true
}

func (n *Node) note(kind plan.LocalKind, by, reason string, wall time.Time) plan.Decision {
	d := plan.Decision{
		Local: plan.Local{Kind: kind, Line: n.id.Line(), Boot: n.boot},
		Node:  n.id, Epoch: n.memory.Epoch(), By: by, Time: wall.UTC(), Reason: reason,
	}
	kept := n.memory.Notes[max(0, len(n.memory.Notes)+1-maxNotes):]
	n.memory.Notes = append(slices.Clip(kept), d)
	n.changes++
	return d
}
