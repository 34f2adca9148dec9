package plan

import "encoding/binary"

// Mark is a hash of one change in HQ's history. An HQ that is put back in time gives out the same numbers again, but
// with other marks. Zero is no mark, as in a plan of release 1.
type Mark uint32

// RunID is random for each time that HQ opens. Zero stands for all that releases 1 to 3 did.
type RunID uint32

// Point is the place of a plan in one of HQ's histories. The zero Point is the start of them all.
type Point struct {
	Epoch Epoch `json:"epoch"`
	// Mark is that of the change that began the epoch, and Run the run in which HQ made it.
	Mark Mark  `json:"mark,omitempty"`
	Run  RunID `json:"run,omitempty"`
}

// Runs has the last epoch of each of some runs.
type Runs map[RunID]Epoch

// Cover reports whether the plan at the point is from one of the runs, up to its last epoch.
func (r Runs) Cover(at Point) bool { return at.Epoch <= r[at.Run] }

// Last returns the run with the latest epoch, or zero if there is none.
func (r Runs) Last() (last RunID) {
	for run, epoch := range r {
		if epoch > r[last] || epoch == r[last] && run > last {
			last = run
		}
	}
	return last
}

// PackedMark is a Mark as plans carry it. Releases 2 and 3 put those of earlier epochs behind it.
type PackedMark []byte

// Pack returns the mark for a plan.
func (m Mark) Pack() PackedMark { return binary.BigEndian.AppendUint32(nil, uint32(m)) }

// Point returns the plan's place in HQ's history. That of no plan is the zero Point.
func (p *Plan) Point() Point {
	if p == nil {
		return Point{}
	}
	at := Point{Epoch: p.Epoch, Run: p.Run}
	if len(p.Mark) >= 4 {
		at.Mark = Mark(binary.BigEndian.Uint32(p.Mark))
	}
	return at
}

// Covers reports whether HQ made the plan in the knowledge of the one at the point. A higher epoch does not show that,
// since HQ may have lost the history that the other is from.
func (p *Plan) Covers(at Point) bool {
	return at.Run == p.Run && at.Epoch <= p.Epoch || p.Runs.Cover(at)
}

// Follows reports whether a machine may take the plan in the place of the one at the point.
func (p *Plan) Follows(at Point) bool { return p.Epoch > at.Epoch && p.Covers(at) }

// Head names a history of HQ by its last change, whether or not that began an epoch. The zero Head is the empty history.
type Head struct {
	Seq  uint64 `json:"seq,omitempty"`
	Mark Mark   `json:"mark,omitempty"`
}

// LogPosition says how far a copy of HQ's log goes.
type LogPosition struct {
	Head
	// Entries also counts those that the history does not show, such as the plants' totals.
	Entries uint64 `json:"entries,omitempty"`
}
