// Package coverage works out for which stretches of a node's life a set of its blocks can vouch.
//
// The blocks of a boot are numbered without holes, each boot names the one before, and a boot that ends in good order
// says so. So a stretch is whole only if its blocks link up, and all else is a hole. The order in which blocks come,
// and who sends them, make no difference. The package does no I/O and reads no clock.
package coverage

import (
	"cmp"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
)

// Map has each node's boots, in the order in which they became known.
type Map map[fleet.NodeID][]*Boot

// Boot is the blocks of one start of one node.
type Boot struct {
	ID uint64 `json:"id"`
	// Previous and OtherDisk are from block 0, and Closed says that the last block has come.
	Previous  uint64 `json:"previous,omitempty"`
	OtherDisk bool   `json:"other_disk,omitempty"`
	Closed    bool   `json:"closed,omitempty"`
	// Bounded is that of its blocks.
	Bounded bool `json:"bounded,omitempty"`
	// Runs are in order, and never touch.
	Runs []Run `json:"runs"`
	// Shipped is the block after the last that the node itself has sent. It no longer has any earlier one that is missing.
	Shipped uint64 `json:"shipped,omitempty"`
}

// Run is blocks with consecutive numbers.
type Run struct {
	First Point `json:"first"`
	Last  Point `json:"last"`
	// No verdict before the run has an epoch above Opening, and none after it one below Closing. Zero is unknown.
	Opening plan.Epoch `json:"opening,omitempty"`
	Closing plan.Epoch `json:"closing,omitempty"`
	// Cleared is the highest of its blocks'.
	Cleared plan.Epoch `json:"cleared,omitempty"`
}

// Point is a block's place in its boot.
type Point struct {
	Seq    uint64        `json:"seq"`
	Sealed time.Time     `json:"sealed"`
	Uptime time.Duration `json:"uptime,omitempty"`
}

// PointOf returns a block's place.
func PointOf(h part.Header) Point { return Point{h.Seq, h.Sealed.UTC(), h.Uptime} }

// Earlier returns the lower of two epochs, where zero is unknown.
func Earlier(a, b plan.Epoch) plan.Epoch { return cmp.Or(min(a, b), a, b) }

// Boot returns nil for a boot of which no block is known.
func (m Map) Boot(node fleet.NodeID, id uint64) *Boot {
	for _, b := range slices.Backward(m[node]) {
		if b.ID == id {
			return b
		}
	}
	return nil
}

// Has reports whether the block is in the map.
func (m Map) Has(h part.Header) bool {
	b := m.Boot(h.Node, h.Boot)
	return b != nil && b.runWith(h.Seq) != nil
}

// Block names one of a node's blocks.
type Block struct {
	Boot uint64 `json:"boot"`
	Seq  uint64 `json:"seq"`
}

// End returns the boot's last block that is known, or zero for a nil boot.
func (b *Boot) End() Block {
	if b == nil {
		return Block{}
	}
	return Block{b.ID, b.Runs[len(b.Runs)-1].Last.Seq}
}

// Add enters a block.
func (m Map) Add(h part.Header, records []part.Record) {
	lowest, highest := part.Epochs(records)
	run := Run{First: PointOf(h), Last: PointOf(h), Opening: cmp.Or(h.Ceiling, highest), Closing: cmp.Or(h.Floor, lowest), Cleared: h.Cleared}
	m.join(h.Node, &Boot{ID: h.Boot, Previous: h.Previous, OtherDisk: h.OtherDisk, Closed: h.Last, Bounded: h.Bounded, Runs: []Run{run}})
}

// Merge enters all of another map's blocks, and reports whether any was new.
func (m Map) Merge(other Map) (grew bool) {
	for node, boots := range other {
		for _, b := range boots {
			grew = m.join(node, b) || grew
		}
	}
	return grew
}

// ForSeveralNames returns a node's boots with only the epochs that hold for each of its model names. Unless a boot is
// Bounded, a name may have stayed on a withdrawn version and its old epoch. No name does so at a start.
func (m Map) ForSeveralNames(node fleet.NodeID) Map {
	boots := slices.Clone(m[node])
	for i, b := range boots {
		if b.Bounded {
			continue
		}
		boots[i] = new(*b)
		boots[i].Runs = nil
		for _, run := range b.Runs {
			run.Closing = 0
			if run.First.Seq > 0 {
				run.Opening = 0
			}
			boots[i].Runs = append(boots[i].Runs, run)
		}
	}
	return Map{node: boots}
}

// Forget removes a boot.
func (m Map) Forget(node fleet.NodeID, id uint64) {
	m[node] = slices.DeleteFunc(m[node], func(b *Boot) bool { return b.ID == id })
}

// Exceeds reports whether the map has a block of the boot that the other lacks.
func (m Map) Exceeds(other Map, node fleet.NodeID, id uint64) bool {
	mine, theirs := m.Boot(node, id), other.Boot(node, id)
	return mine != nil && (theirs == nil || slices.ContainsFunc(mine.Runs, theirs.lacks))
}

// Lacking counts the other map's blocks that are not in this one.
func (m Map) Lacking(other Map) (blocks uint64) {
	for node, boots := range other {
		for _, theirs := range boots {
			mine := cmp.Or(m.Boot(node, theirs.ID), &Boot{})
			for _, run := range theirs.Runs {
				blocks += run.Last.Seq + 1 - run.First.Seq
				for i := mine.reaching(run.First.Seq); i < len(mine.Runs) && mine.Runs[i].First.Seq <= run.Last.Seq; i++ {
					blocks -= min(mine.Runs[i].Last.Seq, run.Last.Seq) + 1 - max(mine.Runs[i].First.Seq, run.First.Seq)
				}
			}
		}
	}
	return blocks
}

// Opening returns an epoch that no verdict before the boot exceeds, or zero.
func (m Map) Opening(node fleet.NodeID, id uint64) plan.Epoch {
	if b := m.Boot(node, id); b != nil {
		return b.Runs[0].Opening
	}
	return 0
}

func (b *Boot) lacks(run Run) bool {
	had := b.runWith(run.First.Seq)
	return had == nil || had.Last.Seq < run.Last.Seq
}

func (m Map) join(node fleet.NodeID, from *Boot) (grew bool) {
	b := m.Boot(node, from.ID)
	if b == nil {
		b = &Boot{ID: from.ID}
		m[node] = append(m[node][max(0, len(m[node])+1-part.MaxBoots):], b)
	}
	b.Previous = cmp.Or(b.Previous, from.Previous)
	b.OtherDisk = b.OtherDisk || from.OtherDisk
	b.Closed = b.Closed || from.Closed
	b.Bounded = b.Bounded || from.Bounded
	for _, run := range from.Runs {
		grew = grew || b.lacks(run)
		b.insert(run)
	}
	return grew
}

// reaching returns the index of the first run that ends at the block or later.
func (b *Boot) reaching(seq uint64) int {
	i, _ := slices.BinarySearchFunc(b.Runs, seq, func(r Run, seq uint64) int { return cmp.Compare(r.Last.Seq, seq) })
	return i
}

func (b *Boot) runWith(seq uint64) *Run {
	if i := b.reaching(seq); i < len(b.Runs) && b.Runs[i].First.Seq <= seq {
		return &b.Runs[i]
	}
	return nil
}

// insert makes one of the run and all that it touches.
func (b *Boot) insert(run Run) {
	from := b.reaching(max(run.First.Seq, 1) - 1)
	to := from
	for ; to < len(b.Runs) && b.Runs[to].First.Seq <= run.Last.Seq+1; to++ {
		old := b.Runs[to]
		if old.First.Seq < run.First.Seq {
			run.First = old.First
		}
		if old.Last.Seq > run.Last.Seq {
			run.Last = old.Last
		}
		run.Opening = Earlier(run.Opening, old.Opening)
		run.Closing, run.Cleared = max(run.Closing, old.Closing), max(run.Cleared, old.Cleared)
	}
	b.Runs = slices.Replace(b.Runs, from, to, run)
}

// Next returns the first block to ask the node for.
func (b *Boot) Next() uint64 {
	if run := b.runWith(b.Shipped); run != nil {
		return run.Last.Seq + 1
	}
	return b.Shipped
}

// Closing returns the highest epoch at which the boot is known to have stood.
func (b *Boot) Closing() plan.Epoch { return b.Runs[len(b.Runs)-1].Closing }

// Reach notes that the node has shipped all it had, and stood at the epoch then. It reports whether that is news.
func (b *Boot) Reach(epoch plan.Epoch) bool {
	last := &b.Runs[len(b.Runs)-1]
	was := *last
	last.Opening = cmp.Or(last.Opening, epoch) // the epoch is that of the slowest model name
	last.Closing = max(last.Closing, epoch)
	return *last != was
}
