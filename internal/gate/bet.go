package gate

import (
	"math"
	"slices"

	"kestrel/internal/health"
)

// stakes are the shares of its wealth that each of a test's gamblers puts on a part. A small stake does best on noisy
// counts and a large one on a clear difference, and their mean is never far behind the best.
var stakes = [...]float64{0.03, 0.1, 0.2, 0.4, 0.6, 0.8}

// won and lost are what a part does to the logarithm of each gambler's wealth.
var won, lost = func() (won, lost wealth) {
	for i, stake := range stakes {
		won[i], lost[i] = math.Log1p(stake), math.Log1p(-stake)
	}
	return won, lost
}()

// wealth is the logarithm of each gambler's wealth.
type wealth [len(stakes)]float64

// bet returns the wealth after so many wins and losses, less a fee in parts. Runs divide it by the factor that they
// raise the variance by, so that a run of parts with one cause counts about once.
func bet(wins, losses, fee, runFactor float64) (w wealth) {
	for i, stake := range stakes {
		w[i] = (wins*won[i] + losses*lost[i] - stake*fee) / runFactor
	}
	return w
}

// lnE returns the logarithm of the gamblers' mean wealth, which is the e-value. If the claim that they bet on is false,
// the chance that the e-value ever reaches 1/p is at most p.
func (w wealth) lnE() float64 {
	top := slices.Max(w[:])
	var sum float64
	for _, v := range w {
		sum += math.Exp(v - top)
	}
	return top + math.Log(sum/float64(len(w)))
}

// reaches reports whether lnE is at least the threshold. The mean is at most the largest, which is far cheaper to find.
func (w wealth) reaches(threshold float64) bool {
	return slices.Max(w[:]) >= threshold && w.lnE() >= threshold
}

func runFactor(parts, runs float64) float64 {
	if parts <= 0 || runs <= 0 {
		return 1
	}
	return 1 + runs/parts
}

// above bets that the harm is over the limit, even after what wrong labels could explain.
func above(b health.Balance, limit float64) wealth {
	return bet(b.Against-b.UnsureAgainst, b.For, limit*b.Base+max(0, b.Wrong), runFactor(b.Against+b.For, b.Runs))
}

// passRunFactor also takes the base into account: while a candidate has shown few disagreements, the other defects tell
// how long the runs are.
func passRunFactor(b health.Balance) float64 {
	return max(runFactor(b.Against+b.For, b.Runs), runFactor(b.Base, b.BaseRuns))
}

// below bets that the harm is under the limit, even if wrong labels hide so many more parts.
func below(b health.Balance, limit, hidden float64) wealth {
	return bet(b.For-b.UnsureFor-b.SkewedFor, b.Against, hidden-limit*b.Base, passRunFactor(b))
}

// boldly returns the wealth if the gamblers with large stakes had started with most of it. That suits a limit which a
// sound candidate clears by far. Any shares that sum to one keep the test valid.
func (w wealth) boldly() wealth {
	for i := range w {
		w[i] += bold[i]
	}
	return w
}

var bold = func() (w wealth) {
	for i, share := range [len(stakes)]float64{0.02, 0.03, 0.04, 0.06, 0.45, 0.4} {
		w[i] = math.Log(share * float64(len(w)))
	}
	return w
}()

// harm returns the estimate of a balance's harm.
func harm(b health.Balance) float64 {
	if b.Base <= 0 {
		return 0
	}
	return max(-1, min(1, (b.Against-b.For)/b.Base))
}
