package ledger

import (
	"hash/crc32"
	"slices"
	"sync"

	"kestrel/internal/plant/part/seglog"
)

// An agent that is resumed from an image of its memory goes on in the segment that it had open, and so puts other blocks at
// offsets that its readers have passed. So each reader's position comes with a digest: the checksum of the segment's blocks
// before it. Zero stands for none.

// keptDigests is enough for each of a plant's readers to find the one of its last call.
const keptDigests = 64

type digest struct {
	at  seglog.Position
	sum uint32
}

// digests has the latest ones, so that a reader costs only the blocks that it has gained.
type digests struct {
	mu     sync.Mutex
	latest []digest
}

func (d *digests) nearest(p seglog.Position) digest {
	d.mu.Lock()
	defer d.mu.Unlock()
	best := digest{at: seglog.Position{Segment: p.Segment, Tag: p.Tag}}
	for _, known := range d.latest {
		if best.at.Before(known.at) && !p.Before(known.at) {
			best = known
		}
	}
	return best
}

func (d *digests) keep(used digest) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.latest = append(slices.DeleteFunc(d.latest, func(known digest) bool { return known.at == used.at }), used)
	d.latest = d.latest[max(0, len(d.latest)-keptDigests):]
}

// digestAt returns the digest of a position in the log of records.
func (l *Ledger) digestAt(p seglog.Position) (uint32, error) {
	// Only a file from the other agent makes so long a segment, and nothing is ever appended to that.
	if p.Offset > 2*segmentSize {
		return 0, nil
	}
	d := l.digests.nearest(p)
	if d.at != p {
		for entry, err := range l.records.Read(d.at) {
			if err != nil {
				return 0, err
			} else if !sameSegment(entry.Next, p) || p.Before(entry.Next) {
				break
			}
			d = digest{entry.Next, crc32.Update(d.sum, crc32.IEEETable, entry.Data)}
		}
	}
	l.digests.keep(d)
	return d.sum, nil
}

// resumeAt returns a reader's position, or the start of its segment if that now has other blocks than the reader got.
func (l *Ledger) resumeAt(p seglog.Position, sum uint32) (seglog.Position, error) {
	if sum == 0 {
		return p, nil
	}
	now, err := l.digestAt(p)
	if now != sum {
		p.Offset = 0
	}
	return p, err
}
