package swap

import (
	"slices"
	"time"

	"kestrel/internal/plan"
)

// ToScore returns the loaded versions that some agent has references left for.
func (n *Node) ToScore() (versions []plan.Version) {
	f := n.fence()
	candidate, _ := f.Candidate()
	if candidate.Version == "" && f.Prefetch() == "" {
		return nil
	}
	for _, v := range n.loaded() {
		asks := func(a agent) bool { return slices.Contains(a.references.Unscored, v) }
		if (v == candidate.Version || f.IsGood(v)) && slices.ContainsFunc(n.agents, asks) {
			versions = append(versions, v)
		}
	}
	return versions
}

// Scoring reports that the node has references to score, and that a mate is free to carry the line. A one-slot node stays
// out of service only while that is repeated.
func (n *Node) Scoring(now time.Duration) {
	if v := n.turn.leftFor; n.scoresFirst(v) && n.isLoaded(v) {
		n.turn.since = now
	}
}

// heldByReferences reports whether the line's references keep the node from starting to serve the version.
func (n *Node) heldByReferences(v plan.Version) bool {
	return v != "" && n.confirm.references.Hold == v
}

// scoresFirst reports whether a one-slot node must load the version in order to score the references, out of service. It
// waits until the incumbent has scored them, since its mates may have no time for that while it is gone.
func (n *Node) scoresFirst(v plan.Version) bool {
	return n.heldByReferences(v) && slices.Equal(n.confirm.references.Unscored, []plan.Version{v})
}
