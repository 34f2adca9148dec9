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

// UsualDisagreement is the share of the defects that either version rejects which only one does, until a rollout has shown
// the fleet's own. It is that of two networks that were trained alike on real pictures.
const UsualDisagreement = 0.2

// Needed estimates how many labelled defects a candidate as good as the baseline needs to pass a wave: in each of so many
// strata, in all of them until the unluckiest has passed, and for the wave as a whole. It takes each kind of part to be
// labelled as often as the others, no label to be wrong, and for min_recall 2% of the defects to be missed.
func Needed(c plan.Criteria, disagreement float64, strata int) (each, inStrata, whole int) {
	whole = c.MinLabelledDefects
	for _, r := range Rules(c) {
		if r.Criterion == RecallDrop || r.Criterion == MinRecall {
			each, whole = max(each, r.needs(c, disagreement, r.Stratum.Pass)), max(whole, r.needs(c, disagreement, r.Wave.Pass))
		}
	}
	slowest := float64(each) * (1 + math.Log(float64(max(1, strata)))/4)
	return each, int(slowest) * strata, whole
}

// NeededPerLine estimates how many labelled defects rule out a gross loss on one line, for a candidate as good as the baseline.
func NeededPerLine(c plan.Criteria, disagreement float64) int {
	return Rule{Criterion: RecallDrop}.needs(c, disagreement, grossLimit)
}

// ReferencesNeeded estimates how many imported defects let the references of nearly every line rule out a loss, for a candidate as good as the baseline.
// It is zero if no number would.
func ReferencesNeeded(c plan.Criteria) int {
	if c.MaxRecallDrop == nil {
		return 0
	}
	const forBadLuck, round = 2, 100
	return (forBadLuck*Rule{Criterion: RecallDrop}.needs(c, 2*typicalMisses, referenceDrops**c.MaxRecallDrop) + round - 1) / round * round
}

func (r Rule) needs(c plan.Criteria, disagreement, limit float64) int {
	t := trial{Test: Test{Pass: Bet{Limit: limit, Threshold: passThreshold(c)}}}
	if r.Criterion == RecallDrop {
		return t.missingAt(r, differing(disagreement, 0))
	}
	return t.missing(r)
}

// differing returns the balance of one defect, for versions that disagree and lose so much.
func differing(disagreement, loss float64) balance {
	return balance{against: (disagreement + loss) / 2, favour: (disagreement - loss) / 2, even: 1 - disagreement}
}

// disagreement returns the share of the balance that is not even. Few labels lean on the usual one.
func (b balance) disagreement() float64 {
	const usualWorth = 10
	return (b.against + b.favour + usualWorth*UsualDisagreement) / (b.base() + usualWorth)
}

// likely estimates how many more labelled defects a sound candidate needs. Unlike missing, it does not expect a run of bad
// luck to go on, and believes in a gain only as far as the labels show one.
func (t *trial) likely(r Rule) int {
	if r.Criterion != RecallDrop {
		return t.missing(r)
	}
	const usualGain = 0.03
	b := t.balance
	loss := (b.against - b.favour) / (b.base() + b.disagreement()/(usualGain*usualGain))
	return t.missingAt(r, differing(b.disagreement(), min(0, loss)))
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
func (t *trial) missing(r Rule) int { return t.missingAt(r, r.typical().plus(t.balance, 1)) }

// missingAt is missing for further defects that are like the expected ones.
func (t *trial) missingAt(r Rule, expected balance) int {
	if t.Pass.Proven() {
		return 0
	}
	defects, margin := expected.base(), t.Pass.Limit
	if r.Criterion == SplitDrop {
		defects, margin = expected.favour, ofBothHalves(margin)
	}
	n := sort.Search(mostLabels, func(n int) bool {
		return n > 0 && t.balance.plus(expected, float64(n)/defects).below(margin) >= t.Pass.Threshold
	})
	return n % mostLabels
}
