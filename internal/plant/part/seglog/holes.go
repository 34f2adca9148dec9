package seglog

import "slices"

// maxHoles bounds the memory of a log whose holes nobody takes.
const maxHoles = 10_000

// Hole is a stretch of a segment that cannot be read.
type Hole struct {
	End  Position `json:"end"`
	Size int64    `json:"size"`
}

// Hole returns the stretch of a damaged entry.
func (e Entry) Hole() Hole { return Hole{e.Next, e.Size} }

// Within reports whether one of the others covers all of the hole.
func (h Hole) Within(others []Hole) bool {
	return slices.ContainsFunc(others, func(o Hole) bool {
		return o.End.Segment == h.End.Segment && o.End.Tag == h.End.Tag && o.End.Offset >= h.End.Offset && o.End.Offset-o.Size <= h.End.Offset-h.Size
	})
}

func (l *Log) noteHole(h Hole) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.holes == nil {
		l.holes = map[Hole]bool{}
	}
	if len(l.holes) < maxHoles {
		l.holes[h] = true
	}
}

// TakeHoles returns the damage that any reader has met since the last call. A segment that was dropped while it was being
// read is none.
func (l *Log) TakeHoles() (holes []Hole) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for h := range l.holes {
		if find(l.segments, h.End) >= 0 {
			holes = append(holes, h)
		}
	}
	l.holes = nil
	return holes
}
