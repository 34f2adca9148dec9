package gatebench

import "math"

// skip draws how many parts pass before the next one with the given chance.
func (w *world) skip(chance float64) int64 {
	return int64(min(math.MaxInt32, w.random.ExpFloat64()/-math.Log1p(-chance)))
}

// binomial draws how many of n parts have the given chance come true.
func (w *world) binomial(n int64, chance float64) (hits int64) {
	const nearlyNormal = 30
	mean := float64(n) * chance
	switch {
	case n == 0 || chance <= 0:
		return 0
	case chance >= 1:
		return n
	case chance > 0.5:
		return n - w.binomial(n, 1-chance)
	case mean > nearlyNormal:
		return max(0, min(n, int64(math.Round(mean+math.Sqrt(mean*(1-chance))*w.random.NormFloat64()))))
	}
	exactly := math.Exp(float64(n) * math.Log1p(-chance))
	for left := w.random.Float64() - exactly; left > 0 && hits < n && exactly > 0; left -= exactly {
		exactly *= float64(n-hits) / float64(hits+1) * chance / (1 - chance)
		hits++
	}
	return hits
}
