package swap

import (
	"slices"

	"kestrel/internal/plan"
)

// The gate takes whatever a candidate is compared with for the version that the line runs. A node that has another in its
// place gives no comparison, or a candidate could pass by being no worse than an older version.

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
		if r.Since > has.Since && r.Since < c.Since && r.Version != c.Version && n.isLinesOwn(r) {
			return r
		}
	}
	return plan.Release{}
}

// isLinesOwn reports whether the good version has worked on the line, and is still wanted there. One that has never loaded, or
// cannot read the line's frames, is no measure for the version that is to mend that.
func (n *Node) isLinesOwn(r plan.Release) bool {
	record := n.record(r.Version)
	worked := n.proven(r.Version) || record.Worked || n.regains(r.Version) || slices.Contains(n.replaced(), r.Version)
	return worked && !record.GivenUp && !r.PassedOver && !n.provenWorse(r.Version) && !slices.ContainsFunc(n.avoided(), r.Same)
}
