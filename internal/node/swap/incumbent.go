package swap

import (
	"slices"

	"kestrel/internal/plan"
)

// The gate takes whatever a candidate is compared with for the version that the line runs. A node that has another in its
// place gives no comparison, or a candidate could pass by being no worse than an older version. That must not last, since
// the candidate goes untested there meanwhile. So the node soon tries its own version, and if that keeps failing, the stand-in is what it runs.

// lackedIncumbent returns the good version that the candidate should be compared with, if the node has a stand-in for it or none.
func (n *Node) lackedIncumbent() plan.Release {
	f := n.fence()
	c, offered := n.offered()
	if !offered || c.Unwatched || n.onCandidate() && n.oneSlot() {
		return plan.Release{}
	}
	has := n.current()
	switch {
	case n.onCandidate() && n.fit():
		has = f.Fallback(c.Release, n.holdings())
	case n.serving != "" && n.serving != c.Version:
		has = f.Place(n.memory.Served)
	}
	if n.passesOver(has) || has.PassedOver && has.Version != n.memory.Served.Version {
		has = plan.Release{}
	}
	for _, r := range f.Good() {
		if r.Since > has.Since && r.Since < c.Since && r.Version != c.Version && n.returnsTo(r) {
			return r
		}
	}
	return plan.Release{}
}

// returnsTo reports whether the good version has worked on the node, and no further try has shown that it no longer does.
func (n *Node) returnsTo(r plan.Release) bool {
	s := n.record(r.Version)
	if n.isLoading(r.Version) && n.load.struck != 0 {
		s.Count--
	}
	worked := s.Worked || n.regains(r.Version) || slices.Contains(n.replaced(), r.Version)
	hopeless := s.GivenUp || s.Brief > failure || s.Count-s.Mended > failure || n.deadly(r.Version)
	unwanted := r.Missed || r.PassedOver || n.provenWorse(r.Version) || slices.ContainsFunc(n.avoided(), r.Same)
	return worked && !hopeless && !unwanted
}

// awaited reports whether a candidate may be waiting for the next try of the version.
func (n *Node) awaited(v plan.Version) bool {
	c, offered := n.offered()
	f := n.fence()
	return offered && !c.Unwatched && c.Version != v && f.IsGood(v) && n.returnsTo(f.Place(plan.Release{Version: v}))
}
