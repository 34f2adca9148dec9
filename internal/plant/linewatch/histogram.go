package linewatch

import (
	"maps"
	"math"
	"slices"
)

const (
	binsPerOctave = 8
	// zeroBelow is the size under which a value counts as zero.
	zeroBelow = 1.0 / (1 << 30)
)

// Histogram counts values in bins of one ratio, in the values' order. A bin's sign is that of its values.
type Histogram map[int]float64

func binOf(value float64) int {
	if math.Abs(value) <= zeroBelow {
		return 0
	}
	return int(math.Copysign(math.Ceil(binsPerOctave*math.Log2(math.Abs(value)/zeroBelow)), value))
}

// lowerEdge is for a positive bin.
func lowerEdge(bin int) float64 { return zeroBelow * math.Exp2(float64(bin-1)/binsPerOctave) }

func (h *Histogram) put(bin int, n float64) {
	if *h == nil {
		*h = Histogram{}
	}
	(*h)[bin] += n
}

func (h *Histogram) add(other Histogram) {
	for bin, n := range other {
		h.put(bin, n)
	}
}

func (h Histogram) total() (sum float64) {
	for _, n := range h {
		sum += n
	}
	return sum
}

// near returns the rate of the values that lie at most so many bins from one.
func (h Histogram) near(bin, bins int) rate {
	r := rate{Chances: h.total()}
	for other := bin - bins; other <= bin+bins; other++ {
		r.Events += h[other]
	}
	return r
}

// shrink scales the counts down to a total, so that later ones weigh more.
func (h Histogram) shrink(total float64) {
	factor := total / h.total()
	if factor >= 1 {
		return
	}
	for bin := range h {
		if h[bin] *= factor; h[bin] < strayShare {
			delete(h, bin)
		}
	}
}

// strayShare is the share of values under which a bin is not common.
const strayShare = 0.002

// common returns the bins that hold more than strays, but for those in the given share at either end.
func (h Histogram) common(trim float64) (bins []int) {
	total, below := h.total(), 0.0
	for _, bin := range slices.Sorted(maps.Keys(h)) {
		n := h[bin]
		if n >= strayShare*total && below+n > trim*total && below < (1-trim)*total {
			bins = append(bins, bin)
		}
		below += n
	}
	return bins
}
