package gate

import (
	"slices"
	"time"
)

// Twenty defects from one broken tool are one piece of evidence. So each count goes with the number of its pairs that
// came close together, less those that chance gives. The pairs a little further apart measure chance.
const (
	// gapParts is how many places apart two like parts may be and still be close. It must span a whole run, in which good
	// parts come between the defects.
	gapParts = 80
	// quarters is how many times wider the ring around a gap is. A close pair counts that many, and one in the ring minus one.
	quarters = 4
	// keptTimes bounds what a line remembers of each kind.
	keptTimes = 2048
)

// runExcess returns by how much runs raise the variance of n parts, as a share of it.
func runExcess(runs, n float64) float64 { return max(0, min(n-1, 2*runs/quarters/max(1, n))) }

// times is some parts' Unix microseconds, in order.
type times []int64

func (t times) within(at time.Time, distance time.Duration) int64 {
	from, _ := slices.BinarySearch(t, at.Add(-distance).UnixMicro())
	to, _ := slices.BinarySearch(t, at.Add(distance).UnixMicro()+1)
	return int64(to - from)
}

// reach returns the gap for a new defect. Among more of them than chance gives, it widens to the ring, which would
// otherwise take the rest of a long run for chance. Parts keep the narrow gap, so that a flood is still held at once.
func (t times) reach(at time.Time, p *pace) time.Duration {
	const wider, crowd = quarters + 1, 5
	gap := p.gap()
	for _, many := range [...]int64{crowd, wider * crowd} {
		if t.within(at, gap) >= many && 2*wider*wider*gap <= p.Worked {
			gap *= wider
		}
	}
	return gap
}

// add notes a part, and returns what it adds to the runs. At one gap, their total does not depend on the order of adding.
func (t *times) add(at time.Time, gap time.Duration) int64 {
	near := t.within(at, gap)
	ring := t.within(at, (quarters+1)*gap) - near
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
	// Undated counts the newest parts that have added no time, as when they come out of order. A step that spans them is no break.
	Undated int64
}

func (p *pace) add(at time.Time, n int64, reject bool) {
	const breakParts, fadeAt = 20, 100_000
	if step := at.Sub(p.Newest); p.Parts == 0 || step > 0 || step < -6*time.Hour {
		each := time.Minute / breakParts
		if p.Worked > 0 {
			each = max(time.Millisecond/breakParts, p.Worked/time.Duration(p.Parts))
		}
		if step > each*time.Duration(breakParts*n+p.Undated) {
			step, p.Undated = each*time.Duration(breakParts*n), 0
		}
		step = time.Duration(one(p.Parts > 0)) * max(0, step)
		p.Worked, p.Newest, p.Undated = p.Worked+step, at, p.Undated-int64(step.Round(each)/each)
	}
	p.Parts, p.Undated, p.Rejects = p.Parts+n, max(0, p.Undated+n), p.Rejects+n*one(reject)
	if p.Parts > fadeAt {
		p.Worked, p.Parts, p.Rejects = p.Worked/2, p.Parts/2, p.Rejects/2
	}
}

// gap returns how far apart close parts may be. Where rejects are frequent it shrinks to their usual distance, or every
// one would have many close to it by chance. On a new line it leaves room for the ring.
func (p *pace) gap() time.Duration {
	// The first few rejects may all be of one run.
	const oneRun = 50
	return p.Worked / time.Duration(max(p.Parts/gapParts, p.Rejects-oneRun, quarters+1))
}

// burst returns the line's parts that span so many of its newest rejects, which a minute's counts would dilute.
func (l *lineWatch) burst(rejects int) signs {
	var newest times
	for _, t := range l.rejects[:neither] {
		newest = append(newest, t[max(0, len(t)-rejects):]...)
	}
	if slices.Sort(newest); len(newest) < rejects || l.Pace.Worked < time.Microsecond {
		return signs{}
	}
	newest = newest[len(newest)-rejects:]
	count := func(k kind) float64 {
		from, _ := slices.BinarySearch(l.rejects[k], newest[0])
		return float64(len(l.rejects[k]) - from)
	}
	s := signs{lostParts: count(lost), gainedParts: count(gained), jointParts: count(joint)}
	places := float64(newest[rejects-1]-newest[0]) * float64(l.Pace.Parts) / float64(l.Pace.Worked.Microseconds())
	s.parts = max(places, s.lostParts+s.gainedParts+s.jointParts)
	return s
}
