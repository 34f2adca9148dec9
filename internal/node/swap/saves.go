package swap

import (
	"time"

	"kestrel/internal/plan"
)

// saveDelay is how long a minor change may wait for another change to take it to the disk.
const saveDelay = time.Second

// disk follows the changes of the node's memory until they are saved.
type disk struct {
	// changes counts the changes, and saved is the newest state known to be on disk.
	changes uint64
	saved   Save
	minor   minorChanges
	// failed says that the last write did.
	failed bool
	// took is when the newest plan or order came, and tookSeq the change that it made.
	took    time.Duration
	tookSeq uint64
}

// epoch is that of the plan on disk.
func (d *disk) epoch() plan.Epoch { return d.saved.Memory.Epoch() }

// behind reports whether any change has yet to be saved, and lacksNews whether a plan or order has.
func (d *disk) behind() bool    { return d.saved.Seq < d.changes }
func (d *disk) lacksNews() bool { return d.saved.Seq < d.tookSeq }

func (d *disk) wrote(save Save, err error) {
	if d.failed = err != nil; err == nil && save.Seq > d.saved.Seq {
		d.saved = save
	}
}

func (d *disk) change() { d.changes++ }

// tookNews notes a change that must reach the disk at once.
func (d *disk) tookNews(now time.Duration) {
	d.change()
	d.took, d.tookSeq = now, d.changes
}

// minorChanges are those that nothing waits for, and that a crash may lose: it would lose them as well if it came a
// moment sooner. A rollback brings several within milliseconds of its plan, and then costs a node one sync.
type minorChanges struct {
	// ordered is the last change that the node was told to write. count minor ones have followed, the first at since.
	ordered, count uint64
	since          time.Duration
}

func (d *disk) changeMinor(now time.Duration) {
	if d.minor.count == 0 {
		d.minor.since = now
	}
	d.minor.count++
	d.change()
}

// changeFrom notes that the memory is about to name another version in the place of this one. That is minor in a
// rollback, since a node that boots on a stopped version falls back again.
func (t *Track) changeFrom(now time.Duration, v plan.Version) {
	if f := t.fence(); f.Suspended(v) || f.Withdrawn(v) {
		t.disk.changeMinor(now)
	} else {
		t.disk.change()
	}
}

// saveSeq returns the last change that must be written now.
func (n *Node) saveSeq() uint64 {
	onlyMinor := n.disk.minor.count > 0 && n.disk.minor.ordered+n.disk.minor.count == n.disk.changes
	if !onlyMinor || !n.before(n.disk.minor.since+saveDelay) {
		n.disk.minor = minorChanges{ordered: n.disk.changes}
	}
	return n.disk.minor.ordered
}
