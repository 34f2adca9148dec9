package gate

import (
	"slices"
	"time"
)

// Twenty defects from one broken tool are one piece of evidence. So each count goes with the number of its pairs that
// came close together, less those that chance gives. The pairs a little further apart measure chance.
const (
	// gapParts is how many places apart two like parts may be and still be close. Good parts come between the defects of
	// one tool, and the clocks of a line's nodes may differ by a second.
	gapParts = 48
	// quarters is how many times wider the ring around a gap is. A close pair counts that many, and one in the ring minus one.
	quarters = 4
	// keptTimes bounds what a line remembers of each kind.
	keptTimes = 2048
)

// runExcess returns by how much runs raise the variance of n parts, as a share of it.
func runExcess(runs, n float64) float64 { return max(0, min(n-1, 2*runs/quarters/max(1, n))) }

// times is some parts' Unix microseconds, in order.
type times []int64

// add notes a part, and returns what it adds to the runs. That does not depend on the order of adding.
func (t *times) add(at time.Time, gap time.Duration) int64 {
	within := func(distance time.Duration) int64 {
		from, _ := slices.BinarySearch(*t, at.Add(-distance).UnixMicro())
		to, _ := slices.BinarySearch(*t, at.Add(distance).UnixMicro()+1)
		return int64(to - from)
	}
	near := within(gap)
	ring := within((quarters+1)*gap) - near
	i, _ := slices.BinarySearch(*t, at.UnixMicro())
	if *t = slices.Insert(*t, i, at.UnixMicro()); len(*t) > keptTimes {
		*t = slices.Delete(*t, 0, keptTimes/4)
	}
	return quarters*near - ring
}

// pace is how a line has lately worked. Breaks do not count, so it is the pace within a burst.
type pace struct {
	Newest         time.Time
	Worked         time.Duration
	Parts, Rejects int64
}

func (p *pace) add(at time.Time, n int64, reject bool) {
	const breakParts, fadeAt = 20, 100_000
	if step := at.Sub(p.Newest); p.Parts == 0 || step > 0 || step < -6*time.Hour {
		longest := time.Minute
		if p.Worked > 0 {
			longest = max(time.Millisecond, breakParts*p.Worked/time.Duration(p.Parts))
		}
		p.Worked += time.Duration(one(p.Parts > 0)) * max(0, min(step, longest*time.Duration(n)))
		p.Newest = at
	}
	p.Parts, p.Rejects = p.Parts+n, p.Rejects+n*one(reject)
	if p.Parts > fadeAt {
		p.Worked, p.Parts, p.Rejects = p.Worked/2, p.Parts/2, p.Rejects/2
	}
}

// gap returns how far apart close parts may be. Where rejects are frequent it shrinks to half of their usual distance,
// or every one would have many close to it by chance.
func (p *pace) gap() time.Duration {
	// The first few rejects may all be of one run.
	const oneRun = 50
	return min(gapParts*p.Worked/time.Duration(max(1, p.Parts)), p.Worked/time.Duration(2*max(1, p.Rejects-oneRun)))
}
