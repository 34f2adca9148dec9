package gate

import (
	"math"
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

// Needed estimates how many labelled defects a candidate as good as the baseline needs to pass a wave: in each of so many
// strata, in all of them until the unluckiest has passed, and for the wave as a whole. It takes both versions to miss 2% of
// defects, each kind of part to be labelled as often as the others, and no label to be wrong.
func Needed(c plan.Criteria, strata int) (each, inStrata, whole int) {
	whole = c.MinLabelledDefects
	for _, r := range Rules(c) {
		if r.Criterion == RecallDrop || r.Criterion == MinRecall {
			each, whole = max(each, r.needs(c, r.Stratum.Pass)), max(whole, r.needs(c, r.Wave.Pass))
		}
	}
	slowest := float64(each) * (1 + math.Log(float64(max(1, strata)))/4)
	return each, int(slowest) * strata, whole
}

// NeededPerLine estimates how many labelled defects rule out a gross loss on one line, for a candidate as good as the baseline.
func NeededPerLine(c plan.Criteria) int { return Rule{Criterion: RecallDrop}.needs(c, grossLimit) }

// ReferencesNeeded estimates how many imported defects let the references of nearly every line rule out a loss, for a candidate as good as the baseline.
// It is zero if no number would.
func ReferencesNeeded(c plan.Criteria) int {
	if c.MaxRecallDrop == nil {
		return 0
	}
	const forBadLuck, round = 2, 100
	return (forBadLuck*Rule{Criterion: RecallDrop}.needs(c, referenceDrops**c.MaxRecallDrop) + round - 1) / round * round
}

func (r Rule) needs(c plan.Criteria, limit float64) int {
	t := trial{Test: Test{Pass: Bet{Limit: limit, Threshold: passThreshold(c)}}}
	return t.missing(r)
}

// typical returns the balance of a sound candidate under a rule about recall.
func (r Rule) typical() balance {
	const missed = typicalDefects * typicalMisses
	switch r.Criterion {
	case RecallDrop:
		return balance{against: missed, favour: missed, even: typicalDefects - 2*missed}
	case SplitDrop:
		return balance{against: typicalDefects, favour: typicalDefects}
	default:
		against := min(missed, typicalDefects*r.Wave.Pass/2)
		return balance{against: against, even: typicalDefects - against}
	}
}

// missing estimates how many more labelled defects would pass the trial, if they were like those so far.
// It returns zero if it is passed, or if no number would do.
func (t *trial) missing(r Rule) int {
	if t.Pass.Proven() {
		return 0
	}
	expected, margin := r.typical().plus(t.balance, 1), t.Pass.Limit
	defects := expected.base()
	if r.Criterion == SplitDrop {
		defects, margin = expected.favour, ofBothHalves(margin)
	}
	n := sort.Search(mostLabels, func(n int) bool {
		return n > 0 && t.balance.plus(expected, float64(n)/defects).below(margin) >= t.Pass.Threshold
	})
	return n % mostLabels
}
