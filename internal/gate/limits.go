package gate

import (
	"math"

	"kestrel/internal/plan"
)

// The limits of a line with no second opinion, on the share of defects that it catches fewer than its other nodes.
// Parts are not dealt quite evenly, so only a gross loss shows.
const (
	splitPass = 0.5
	splitHold = 0.25
)

// A stratum passes on stratumDrops times max_recall_drop, and on recallSlack less than min_recall.
const (
	stratumDrops = 3
	recallSlack  = 0.03
)

// Each line's own labels must rule out a loss of grossLimit. A part counts there for GoodPartWorth labelled defects.
const (
	grossLimit    = 0.5
	GoodPartWorth = 0.00005
)

// Limit is what one criterion means for a whole wave, or for a stratum of it. A stratum has fewer parts, so its limits
// are wider.
type Limit struct {
	// Pass is the harm that the candidate must be proven below, and Fail the one that it must not be proven above.
	Pass float64 `json:"pass"`
	Fail float64 `json:"fail"`
}

// Rule is a criterion with all of its limits.
type Rule struct {
	Criterion Criterion `json:"criterion"`
	Wave      Limit     `json:"wave"`
	Stratum   Limit     `json:"stratum"`
	// Then is what follows if the harm is proven above Fail.
	Then Outcome `json:"then"`
}

// Rules returns every limit that the criteria lead to.
func Rules(c plan.Criteria) []Rule {
	var rules []Rule
	if drop := c.MaxRecallDrop; drop != nil {
		fail := func(l level) float64 { return l.allowing(AllowedLoss(c)).tolerated }
		rules = append(rules,
			Rule{RecallDrop, Limit{*drop, fail(fleetLevel)}, Limit{stratumDrops * *drop, fail(plantLevel)}, RollBack},
			Rule{ClassDrop, Limit{Fail: fail(fleetClassLevel)}, Limit{Fail: fail(plantClassLevel)}, RollBack})
		if rise := c.FalseRejectRise(); rise < 1 {
			rules = append(rules, riseRule(rise))
		}
	}
	floor := func(criterion Criterion, limit, slack float64, then Outcome) {
		rules = append(rules, Rule{criterion, Limit{limit, limit}, Limit{limit + slack, limit}, then})
	}
	if c.MinRecall != nil {
		floor(MinRecall, 1-*c.MinRecall, recallSlack, RollBack)
	}
	if c.MaxFalseRejectRate != nil {
		floor(FalseRejectRate, *c.MaxFalseRejectRate, 0.02, RollBack)
	}
	if c.MaxLateFraction != nil {
		floor(LateFraction, *c.MaxLateFraction, 0.02, Cancel)
	}
	return append(rules, Rule{SplitDrop, Limit{splitLimit(c), splitHold}, Limit{splitPass, splitHold}, Cancel})
}

// riseRule has room above the limit for passing. To prove a rise under 0.1% would take a wave 60,000 parts.
func riseRule(rise float64) Rule {
	return Rule{FalseRejectRise, Limit{rise + 0.004, rise}, Limit{rise + 0.019, rise + 0.004}, Pause}
}

// splitLimit is for a whole wave in which no part has a second opinion. Halves differ by chance far more than two versions
// do on the same parts, so it has a stratum's limit.
func splitLimit(c plan.Criteria) float64 {
	if c.MaxRecallDrop == nil {
		return splitPass
	}
	return min(splitPass, stratumDrops**c.MaxRecallDrop)
}

func (r Rule) at(l level) Limit {
	if l == fleetLevel {
		return r.Wave
	}
	return r.Stratum
}

// passThreshold is the ln E that passes a test. Every test must pass, so they need not share the chance of an error.
func passThreshold(c plan.Criteria) float64 { return -math.Log(max(1-c.Confidence, 1e-12)) }
