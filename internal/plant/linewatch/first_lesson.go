package linewatch

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"
)

// A camera may fade while its line's first parts are learnt, and the lesson then has both the sound and the faded frames.
// Their order shows which came first. Their pace tells a fade from a darker camera that has joined: a camera that fades takes
// frames away from the sound ones, and one that joins does not.

const (
	// earlyFrames is how many frames the review reads: the first lesson, and as many again.
	earlyFrames = 2 * firstLesson
	// leastOpening is the fewest first frames that are taken for sound. It is well over those of a camera that warms up.
	leastOpening = 20
)

// EarlyFrame is one of an input's first frames.
type EarlyFrame struct {
	// At is the node's clock in Counts, and the track's age at an agent.
	At   time.Duration `json:"at"`
	Bins [features]int `json:"bins"`
}

func (c *Counter) noteEarly(counts *FrameCounts, p Part, input string, look Look) {
	left := entry(&c.earlyLeft, input)
	if _, learnt := c.Limits[input]; !learnt {
		*left = earlyFrames
	}
	if *left == 0 || len(counts.Early) == earlyFrames {
		return
	}
	*left--
	frame := EarlyFrame{At: p.At}
	for f, value := range look.Values {
		frame.Bins[f] = binOf(value)
	}
	counts.Early = append(counts.Early, frame)
}

// noteEarly takes one node's frames, and dates the last of them now.
func (c *camera) noteEarly(age time.Duration, frames []EarlyFrame) {
	if len(frames) == 0 || c.ready() && c.Early == nil {
		return
	}
	last := frames[len(frames)-1].At
	for _, frame := range frames {
		frame.At += age - last
		c.Early = append(c.Early, frame)
	}
	slices.SortStableFunc(c.Early, func(a, b EarlyFrame) int { return cmp.Compare(a.At, b.At) })
	c.Early = c.Early[:min(len(c.Early), earlyFrames)]
}

// review reads the early frames once, when every node has sent its share of them.
func (c *camera) review(age time.Duration) {
	if len(c.Early) < earlyFrames || age-c.Early[earlyFrames-1].At < 2*CountEvery {
		return
	}
	for f := range features {
		best, bestOdds := band{}, math.Log(odds)
		for opening := leastOpening; f != Headroom && opening <= firstLesson; opening += leastOpening / 2 {
			if sound, lnOdds := fallAfter(c.Early[:opening], c.Early[firstLesson:], f); lnOdds > bestOdds {
				best, bestOdds = sound, lnOdds
			}
		}
		if best.ready() {
			c.Bands[f].keepNear(age, best)
		}
	}
	c.Early = nil
}

// fallAfter returns the band of the opening frames, and the ln odds that enough of them for an alarm have later given way
// to far lower ones.
func fallAfter(opening, later []EarlyFrame, f Feature) (sound band, lnOdds float64) {
	first, rest := histogramOf(opening, f), histogramOf(later, f)
	sound.anchor(0, first.common(tails))
	lowFirst, _ := sound.unusual(first, ordinary)
	lowRest, _ := sound.unusual(rest, ordinary)
	before, after := rate{lowFirst, first.total()}, rate{lowRest, rest.total()}
	// After a fade the sound frames' pace is down by the low ones' share, and after a join by nothing.
	joined := (1-after.share())*paceOf(later) > (1-after.share()/2)*paceOf(opening)
	if joined || after.share() <= shiftSlack {
		return sound, 0
	}
	return sound, likelihood(before) + likelihood(after) - likelihood(before.plus(after))
}

// likelihood is the log of the chance of the events at their own share.
func likelihood(r rate) (sum float64) {
	for _, n := range [...]float64{r.Events, r.Chances - r.Events} {
		if n > 0 {
			sum += n * math.Log(n/r.Chances)
		}
	}
	return sum
}

func histogramOf(frames []EarlyFrame, f Feature) (h Histogram) {
	for _, frame := range frames {
		if frame.Bins[f] != 0 {
			h.put(frame.Bins[f], 1)
		}
	}
	return h
}

// paceOf is in frames a second while the line runs. A stop would make a camera that has joined look like one that has faded.
func paceOf(frames []EarlyFrame) float64 {
	const stopGaps = 10 // a stop outlasts so many mean gaps
	stop := stopGaps * (frames[len(frames)-1].At - frames[0].At) / time.Duration(len(frames)-1)
	var gaps float64
	var running time.Duration
	for i, frame := range frames[1:] {
		if gap := frame.At - frames[i].At; gap <= stop {
			gaps, running = gaps+1, running+gap
		}
	}
	return gaps / max(time.Millisecond, running).Seconds()
}

// keepNear forgets the bins that the other band would call too low.
func (b *band) keepNear(age time.Duration, sound band) {
	low := func(bin int) bool {
		n, _ := sound.unusual(Histogram{bin: 1}, ordinary)
		return n > 0
	}
	maps.DeleteFunc(b.Seen, func(bin int, _ time.Duration) bool { return low(bin) })
	b.Anchors, b.Away = slices.DeleteFunc(b.Anchors, low), nil
	b.anchor(age, sound.Anchors)
}
