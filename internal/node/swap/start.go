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

// A node that has booted may be on an old disk. It gives no verdict until others have had their chance to say so, and marks
// its verdicts until it has heard a disk that must have every epoch which it ever stamped.

const (
	// StartPatience is how long a booted node waits for all of its agents, or all other nodes, before fewer will do.
	StartPatience = 10 * time.Second
	// answerPatience is how long it waits after a late first answer. A network that comes up lets all answer at about the same time.
	answerPatience = 3 * time.Second
	// maxNotes is how many events a node keeps for an audit that it cannot reach.
	maxNotes = 16
)

// start is what a node has learned since it booted about the age of its disk.
type start struct {
	// empty says that the disk had no plan.
	empty bool
	// vouched says that HQ or all agents know no newer plan, and permitted that an operator has said to start.
	vouched, permitted bool
	// confirmed says that HQ has called its plan current, however long the answer took.
	confirmed bool
	// caughtUp says that the node has missed no epoch that it stamped before, or that an operator answers for that.
	caughtUp bool
	// heard says that some machine with a plan has answered, first at firstHeard.
	heard      bool
	firstHeard time.Duration
	// ended is when it had heard enough.
	ended time.Duration
	// first is the first epoch that the node stamped in this boot, and stampedBefore the highest of earlier boots, as far
	// as its agents know.
	first, stampedBefore plan.Epoch
	wentBack             bool
}

func (s *start) answered(now time.Duration) {
	if !s.heard {
		s.heard, s.firstHeard = true, now
	}
}

// ready reports whether the node may give verdicts.
func (n *Node) ready() bool { return n.stamp.plan != nil }

// Alone reports whether the node has a plan, and waits to start because no other machine has answered.
func (n *Node) Alone() bool { return !n.ready() && n.memory.Plan != nil && !n.start.heard }

// tryToStart stamps the node's first epoch, once that is allowed.
func (n *Node) tryToStart() {
	if n.ready() || n.memory.Plan == nil {
		return
	}
	// A full disk does not keep a node from starting.
	if (n.disk.epoch() >= n.memory.Epoch() || n.disk.failed) && n.mayStart() {
		n.stamp.plan, n.start.ended = n.memory.Plan, n.now
		for _, t := range n.tracks {
			t.stamped = n.stamp.plan
		}
	}
}

// noteCaughtUp needs no young answers: any from this boot is later than the node's earlier stamps.
func (n *Node) noteCaughtUp() {
	mayKnowMore := func(a agent) bool { return !a.view.Settled || a.view.Epoch > n.memory.Epoch() }
	s := &n.start
	s.caughtUp = s.caughtUp || n.ready() && (s.vouched || s.confirmed || s.permitted || !n.someAgentMay(mayKnowMore) || n.allPlantNodesAnswered())
}

func (n *Node) mayStart() bool {
	s := &n.start
	copied := n.stamp.copied >= n.memory.Epoch()
	switch {
	case s.permitted:
		return true
	case (s.vouched || n.allPlantNodesAnswered()) && copied:
		return true
	case !s.heard && !s.vouched:
		return false
	case n.before(n.patienceEnds()), n.searching():
		return false
	}
	return copied || !n.awaitsCopy()
}

// patienceEnds returns when the answers so far will do.
func (n *Node) patienceEnds() time.Duration {
	return max(n.booted+StartPatience, n.start.firstHeard+answerPatience)
}

// hearAddresses remembers where the roster's nodes are, for a boot at which no agent answers.
func (n *Node) hearAddresses(heard map[fleet.NodeID]string) {
	maps.Copy(n.lineMates, heard)
	if len(heard) == 0 {
		return
	}
	addresses := maps.Clone(n.lineMates)
	maps.DeleteFunc(addresses, func(id fleet.NodeID, addr string) bool { return id == n.id || addr == "" })
	if !maps.Equal(addresses, n.memory.Addresses) {
		n.memory.Addresses = addresses
		n.disk.change()
	}
}

// lacksSavedAddress reports whether a power cut would cost the node a line mate that it knows of, or all that it knows.
// Other newcomers do not count, or each would make the whole plant report twice.
func (n *Node) lacksSavedAddress() bool {
	known, saved := n.memory.Addresses, n.disk.saved.Memory.Addresses
	return len(known) > 0 && len(saved) == 0 ||
		slices.ContainsFunc(n.line.Nodes, func(mate fleet.Node) bool { return known[mate.ID] != "" && saved[mate.ID] == "" })
}

// Start is an operator's command, on this machine, to judge unmarked without word from others. It returns the entry for the
// plant's audit, or why the command does not apply.
func (n *Node) Start(command poll.Start, wall time.Time) (plan.Decision, error) {
	switch {
	case n.start.caughtUp:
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
	n.disk.change()
	return d
}
