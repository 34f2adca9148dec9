package swap

import (
	"slices"

	"kestrel/internal/plan"
)

// A good version is watched after its promotion: the version that it replaced gives second opinions.

// replaced returns the version that the serving one replaced, and those before it that it has been said to equal.
func (n *Node) replaced() []plan.Version {
	if n.memory.Replaced == "" {
		return nil
	}
	return append([]plan.Version{n.memory.Replaced}, n.memory.ReplacedBefore...)
}

func (n *Node) setReplaced(versions []plan.Version) {
	n.memory.Replaced, n.memory.ReplacedBefore = "", nil
	if len(versions) > 0 {
		n.memory.Replaced, n.memory.ReplacedBefore = versions[0], versions[1:min(len(versions), plan.NewestGood)]
	}
}

// replacing returns what replaced will be after a move forward. A version that was accepted as weaker ends the chain.
// One that only stands in for a lost version does not take that one's place.
func (n *Node) replacing(next plan.Release) []plan.Version {
	if lost := n.memory.Lost; n.regains(lost.Version) && lost.Since < next.Since && lost.Version != next.Version {
		return []plan.Version{lost.Version}
	}
	served := n.fence().Place(n.memory.Served)
	if !served.Compared() {
		return []plan.Version{served.Version}
	}
	return append([]plan.Version{served.Version}, n.replaced()...)
}

// returningTo returns what replaced will be after a fall-back. A trial that ends takes up the earlier watch again, and
// a rollback ends it.
func (n *Node) returningTo(r plan.Release) []plan.Version {
	f, left := n.fence(), n.memory.Served.Version
	if r.Version != n.memory.Replaced || f.Withdrawn(left) || f.Suspended(left) {
		return nil
	}
	return n.memory.ReplacedBefore
}

// watchedAgainst returns the version that gives second opinions on the serving good one, or "". It is also the one
// before that on the line, or a node that has missed a version would blame its loss on the next.
//
// untested says that the two have never been compared, because the version between them has since been withdrawn.
func (n *Node) watchedAgainst() (v plan.Version, untested bool) {
	f, replaced := n.fence(), n.replaced()
	good := f.Good()
	at := slices.IndexFunc(good, func(r plan.Release) bool { return r.Version == n.serving })
	i := slices.IndexFunc(replaced, func(v plan.Version) bool { return !f.Withdrawn(v) })
	if at < 0 || at+1 == len(good) || i < 0 || good[at+1].Version != replaced[i] || !f.Place(n.memory.Served).Compared() {
		return "", false
	}
	return replaced[i], i > 0
}
