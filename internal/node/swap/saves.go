package swap

import (
	"time"

	"kestrel/internal/plan"
)

// saveDelay is how long a minor change may wait for another change to take it to the disk.
const saveDelay = time.Second

// minorChanges are those that nothing waits for, and that a crash may lose: it would lose them as well if it came a
// moment sooner. A rollback brings several within milliseconds of its plan, and then costs a node one sync.
type minorChanges struct {
	// ordered is the last change that the node was told to write. count minor ones have followed, the first at since.
	ordered, count uint64
	since          time.Duration
}

func (n *Node) changeMinor(now time.Duration) {
	if n.minor.count == 0 {
		n.minor.since = now
	}
	n.minor.count++
	n.changes++
}

// changeFrom notes that the memory is about to name another version in the place of this one. That is minor in a
// rollback, since a node that boots on a stopped version falls back again.
func (n *Node) changeFrom(now time.Duration, v plan.Version) {
	if f := n.fence(); f.Suspended(v) || f.Withdrawn(v) {
		n.changeMinor(now)
	} else {
		n.changes++
	}
}

// saveSeq returns the last change that must be written now.
func (n *Node) saveSeq() uint64 {
	onlyMinor := n.minor.count > 0 && n.minor.ordered+n.minor.count == n.changes
	if !onlyMinor || !n.before(n.minor.since+saveDelay) {
		n.minor = minorChanges{ordered: n.changes}
	}
	return n.minor.ordered
}
