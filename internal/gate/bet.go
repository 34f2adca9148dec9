package gate

import (
	"math"
	"slices"
)

// stakes are the shares of its wealth that each of the test's five gamblers risks. A small stake does best on noisy
// counts and a large one on a clear difference, and their mean is never far behind the best.
var stakes = [...]float64{0.15, 0.3, 0.5, 0.7, 0.9}

// side is the claim that a bet makes about the mean payoff.
type side float64

const (
	above side = +1
	below side = -1
)

// term is n parts with one payoff x and one weight w.
type term struct {
	x, w, n float64
	// run is the length of the run that a typical one of them came in, over the length that chance would give.
	run float64
}

// sample is the parts that bear on one test.
type sample []term

// add appends the term. Most terms have full weight, and merging those keeps a long wave's sample short.
func (s sample) add(t term) sample {
	const lookAt = 8
	for i := range min(len(s), lookAt) {
		if u := &s[i]; u.x == t.x && u.w == t.w {
			u.run = (u.n*u.run + t.n*t.run) / (u.n + t.n)
			u.n += t.n
			return s
		}
	}
	return append(s, t)
}

// wealth is the logarithm of each gambler's wealth.
type wealth [len(stakes)]float64

// shared returns a start that gives each stake its share of the wealth. Any shares that sum to one keep the test valid.
func shared(shares ...float64) (w wealth) {
	for i, share := range shares {
		w[i] = math.Log(share * float64(len(w)))
	}
	return w
}

// lnE returns the logarithm of the gamblers' mean wealth, which is the e-value. If the claim is false, the chance that
// the e-value ever reaches 1/p is at most p.
func (w wealth) lnE() float64 {
	top := slices.Max(w[:])
	var sum float64
	for _, v := range w {
		sum += math.Exp(v - top)
	}
	return top + math.Log(sum/float64(len(w)))
}

// plus returns w + times*other.
func (w wealth) plus(other wealth, times float64) wealth {
	for i, v := range other {
		w[i] += times * v
	}
	return w
}

// play bets that the mean payoff lies on the given side of m, as if every part were independent of the others.
func (s sample) play(m float64, claim side) wealth {
	var w wealth
	for _, t := range s {
		gain := float64(claim) * t.w * (t.x - m) / (1 + m)
		for i, stake := range stakes {
			w[i] += t.n * math.Log(1+stake*gain)
		}
	}
	return w
}

// bet is play with the counts divided by the design effect, so that a run of parts with one cause counts about once.
func (s sample) bet(m float64, claim side) wealth {
	return wealth{}.plus(s.play(m, claim), 1/s.spread(m).designEffect())
}

// spread is the sum of squares of the payoffs about a limit.
type spread struct{ independent, withRuns float64 }

func (s sample) spread(m float64) spread {
	var v spread
	for _, t := range s {
		gain := t.w * (t.x - m)
		v.independent += t.n * gain * gain
		v.withRuns += t.n * gain * gain * t.run
	}
	return v
}

// designEffect is the factor by which runs raise the variance. One factor for all cells leaves the mean as it is, which
// counting each run once would not: that would excuse a candidate whose misses are the long runs.
func (v spread) designEffect() float64 {
	if v.withRuns <= v.independent {
		return 1
	}
	return v.withRuns / v.independent
}

// mean returns the weighted mean of the payoffs, and the sum of the weights.
func (s sample) mean() (mean, mass float64) {
	var sum float64
	for _, t := range s {
		sum += t.n * t.w * t.x
		mass += t.n * t.w
	}
	if mass == 0 {
		return 0, 0
	}
	return sum / mass, mass
}

// size returns the number of parts.
func (s sample) size() float64 {
	var n float64
	for _, t := range s {
		n += t.n
	}
	return n
}
