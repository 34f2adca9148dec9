package plan

import (
	"encoding/binary"
	"iter"
	"slices"
)

// Mark is a hash of the change that began an epoch. An HQ that is put back in time gives out the same epochs again, but
// with other marks. Zero is no mark, as in a plan of release 1.
type Mark uint32

// Point is a place in one of HQ's histories. The zero Point is the start of them all.
type Point struct {
	Epoch Epoch `json:"epoch"`
	Mark  Mark  `json:"mark,omitempty"`
}

// HistoryLength is how many marks a plan carries.
const HistoryLength = 32

const markSize = 4

// History has the marks of a plan's epoch and of those before it, newest first. From them HQ can tell where a history
// that it has lost parted from its own. They are packed, since a rollback waits for every byte of a plan.
type History []byte

// With returns the history with one older mark added.
func (h History) With(m Mark) History { return binary.BigEndian.AppendUint32(h, uint32(m)) }

// Marks yields the marks, newest first.
func (h History) Marks() iter.Seq[Mark] {
	return func(yield func(Mark) bool) {
		for packed := range slices.Chunk(h, markSize) {
			if len(packed) < markSize || !yield(Mark(binary.BigEndian.Uint32(packed))) {
				return
			}
		}
	}
}

// Has reports whether the mark is among those of the history.
func (h History) Has(m Mark) bool { return slices.Contains(slices.Collect(h.Marks()), m) }

// Point returns the plan's place in HQ's history. That of no plan is the zero Point.
func (p *Plan) Point() Point {
	if p == nil {
		return Point{}
	}
	for mark := range p.History.Marks() {
		return Point{p.Epoch, mark}
	}
	return Point{Epoch: p.Epoch}
}
