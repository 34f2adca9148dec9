package gate

import (
	"math"
	"slices"
	"sort"

	"kestrel/internal/plan"
)

const (
	// typicalMisses is the share of defects that a sound model is taken to miss before its labels say otherwise, and
	// typicalDefects is how many labels that guess is worth.
	typicalMisses  = 0.02
	typicalDefects = 100
	// mostLabels is the number past which an estimate is as good as never.
	mostLabels = 1 << 20
)

// Needed estimates how many labelled defects a candidate as good as the incumbent needs to pass a wave with the given
// number of strata that send labels: in each of them, and in all. It takes both versions to miss 2% of defects, and each
// kind of part to be labelled as often as the others.
func Needed(c plan.Criteria, strata int) (each, all int) {
	if strata < 1 {
		return 0, 0
	}
	all = c.MinLabelledDefects
	for _, r := range rulesOf(c) {
		if r.ofRecall() {
			each = max(each, r.missing(nil, r.stratum, passThreshold(c)))
			all = max(all, r.missing(nil, r.wave, passThreshold(c)))
		}
	}
	// The wave waits for its unluckiest stratum.
	slowest := float64(each) * (1 + math.Log(float64(strata))/4)
	return each, max(all, int(slowest)*strata)
}

// typical returns the payoffs of a sound candidate under a rule about recall.
func (r *rule) typical() sample {
	misses := typicalDefects * min(typicalMisses, r.wave.pass/2)
	if !r.compares {
		return sample{{0, 1, typicalDefects - misses, 1}, {1, 1, misses, 1}}
	}
	misses = typicalDefects * typicalMisses
	return sample{{0, 1, typicalDefects - 2*misses, 1}, {1, 1, misses, 1}, {-1, 1, misses, 1}}
}

// missing estimates how many more labelled defects would clear the limit, if they were like those so far.
// It returns zero if it is cleared, or if no number would do.
func (r *rule) missing(s sample, l limits, threshold float64) int {
	have := r.clears(s, l)
	if have.lnE() >= threshold {
		return 0
	}
	expected := slices.Concat(s, r.typical())
	growth, size := expected.bet(l.pass, below), expected.size()
	n := sort.Search(mostLabels, func(n int) bool { return have.plus(growth, float64(n)/size).lnE() >= threshold })
	return n % mostLabels
}
