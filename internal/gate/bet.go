package gate

import (
	"math"
	"slices"
)

// stakes are the shares of the largest safe stake that a test's gamblers risk. A small one does best on noisy counts
// and a large one on a clear difference, and their mean is never far behind the best.
var stakes = [...]float64{0.025, 0.1, 0.3, 0.6, 0.85}

// The gamblers' shares of the first wealth. A sound version clears a margin of wideMargin or more by far, so the large stakes
// get most of it there. That passes it sooner, and one that is a few points worse later.
var evenly, boldly = [len(stakes)]float64{0.2, 0.2, 0.2, 0.2, 0.2}, [len(stakes)]float64{0.02, 0.04, 0.09, 0.45, 0.4}

const wideMargin = 0.05

// balance is the parts that speak against the new version, those that speak for it, and those that do neither.
// Counts that have been scaled need not be whole.
type balance struct {
	against, even, favour float64
	// allowance is a number of parts that wrong labels could explain. It counts against whatever is claimed.
	allowance float64
	// runs is the factor by which runs of like parts raise the variance. Less than one counts as one.
	runs float64
}

func (b balance) base() float64 { return b.against + b.even + b.favour }

// harm returns the net share of the parts that speak against the new version.
func (b balance) harm() float64 {
	if b.base() <= 0 {
		return 0
	}
	return (b.against - b.favour) / b.base()
}

func (b balance) plus(other balance, times float64) balance {
	b.against += times * other.against
	b.even += times * other.even
	b.favour += times * other.favour
	b.allowance += times * other.allowance
	return b
}

// above returns the ln odds that the harm is over the margin. If it is not, the chance that the odds ever reach 1/p is
// at most p, however often one looks.
func (b balance) above(margin float64) float64 { return b.bet(margin, 1+margin, &evenly) }

// below returns the ln odds that the harm is under the margin.
func (b balance) below(margin float64) float64 {
	margin = min(margin, 0.999) // a limit of all defects leaves no room to bet
	if margin >= wideMargin {
		return b.bet(margin, margin-1, &boldly)
	}
	return b.bet(margin, margin-1, &evenly)
}

// shareAbove is above for parts of which none can speak for the new version. That allows far larger stakes.
func (b balance) shareAbove(margin float64) float64 { return b.bet(margin, margin, &evenly) }

// bet returns the logarithm of the gamblers' total wealth, or zero if they cannot have won. room is the margin less the
// outcome that costs them most.
func (b balance) bet(margin, room float64, shares *[len(stakes)]float64) float64 {
	if (b.against-b.favour-margin*b.base())/room <= b.allowance/math.Abs(room) || b.base() <= 0 {
		return 0
	}
	var wealth [len(stakes)]float64
	for i, share := range stakes {
		stake := share / room
		for x, n := range [...]float64{b.favour, b.even, b.against} {
			if n > 0 {
				wealth[i] += n * math.Log1p(stake*(float64(x-1)-margin))
			}
		}
		wealth[i] = (wealth[i] - math.Abs(stake)*b.allowance) / max(1, b.runs)
	}
	top, sum := slices.Max(wealth[:]), 0.0
	for i, w := range wealth {
		sum += shares[i] * math.Exp(w-top)
	}
	return max(0, top+math.Log(sum))
}

// ceiling returns the highest share that hits in n could plausibly come from.
func ceiling(hits, n float64) float64 { return (hits + 1 + 2*math.Sqrt(hits+1)) / (n + 1) }

// floor returns the lowest.
func floor(hits, n float64) float64 { return max(0, hits-2*math.Sqrt(hits)) / (n + 1) }
