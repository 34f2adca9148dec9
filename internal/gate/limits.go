package gate

import (
	"math"

	"kestrel/internal/health"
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

// Each line's own labels must rule out a loss of grossLimit. A good part counts there for GoodPartWorth labelled defects.
const (
	grossLimit    = 0.5
	GoodPartWorth = 0.0001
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
	return append(rules, Rule{SplitDrop, Limit{splitLimit(c), splitHold}, Limit{splitPass, splitHold}, Wait})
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

// withdraws reports whether a ground is proof that the version itself is worse.
func withdraws(g plan.Ground) bool {
	return g == plan.GroundRecall || g == plan.GroundLowRecall || g == plan.GroundFalseRejects
}

// record is the totals of a line, a plant or the fleet over some waves.
type record struct {
	counts health.Counts
	sums   health.Sums
}

func (r *record) add(c *health.Counts, s *health.Sums) {
	r.counts.Add(c)
	r.sums.Add(s, 1)
}

// fault returns the gravest ground that the totals prove, or "". A loss of recall is the detector's to find.
func (r *record) fault(c plan.Criteria, l level) plan.Ground {
	// Whatever the incumbent catches and the candidate does not is a miss, so the comparison can prove it without audits.
	if c.MinRecall != nil && (above(r.sums.Misses, 1-*c.MinRecall).reaches(l.proof) || r.loss(1-*c.MinRecall).reaches(l.proof)) {
		return plan.GroundLowRecall
	}
	if c.MaxFalseRejectRate != nil && above(r.sums.Rejects, *c.MaxFalseRejectRate).reaches(l.proof) {
		if above(r.sums.Rise, 0).reaches(l.proof) {
			return plan.GroundFalseRejects
		}
		return plan.GroundFalseRejectRate
	}
	return ""
}

// rises reports whether the false rejects are proven to have risen by more than the criteria allow.
func (r *record) rises(c plan.Criteria, l level) bool {
	return c.MaxRecallDrop != nil && above(r.sums.Rise, riseRule(c.FalseRejectRise()).at(l).Fail).reaches(l.proof)
}

// grossLoss returns the ground on which a line must return to the incumbent, or "". None of its tests is proof enough to
// withdraw the version. A line with second opinions returns only if the incumbent seems to do better there.
func (r *record) grossLoss(c plan.Criteria, threshold float64) plan.Ground {
	switch {
	case r.counts.Paired() > r.counts.Rejected.Judged+r.counts.Passed.Judged:
		if c.MinRecall != nil && r.missesTooMany(*c.MinRecall, threshold) && above(r.sums.Recall, 0).reaches(threshold) {
			return plan.GroundManyMisses
		}
	case c.MaxRecallDrop != nil && above(r.split(), splitHold).reaches(threshold):
		return plan.GroundFewerCatches
	case c.MinRecall != nil && r.missesTooMany(*c.MinRecall, threshold):
		return plan.GroundManyMisses
	case c.MinRecall == nil && above(r.sums.Misses, splitPass).reaches(threshold):
		return plan.GroundManyMisses
	}
	return ""
}

// missesTooMany tests min_recall as if at most one audit in 200 were wrong. That may hold a line, but is no proof.
func (r *record) missesTooMany(minRecall, threshold float64) bool {
	const fewWrong = 0.005
	misses := r.sums.Misses
	misses.Wrong *= fewWrong / mostWrong
	return above(misses, 1-minRecall).reaches(threshold)
}

// split returns the balance of a line's halves. Its base allows for wrong labels among the incumbent's catches, but
// on a line with few defects not for so many that it could never pass.
func (r *record) split() health.Balance {
	b := r.sums.Split
	b.Base = max(b.Base, 0.7*b.Against)
	return b
}

// comparison returns the balance of recall for passing, and how many lost defects wrong labels may hide. A candidate
// that rejects more good parts seems to gain all those that are wrongly labelled, and they swell the base too.
func (r *record) comparison() (b health.Balance, hidden float64) {
	b, rise := r.sums.Recall, r.sums.Rise
	wrong := min(mostWrongMeasured, (b.Against+1)/(rise.For+1), (b.For+1)/(rise.Against+1))
	b.Base = max(b.Base-wrong*r.sums.GoodRejects, b.Base/4)
	return b, wrong * max(0, rise.Against-rise.For)
}

// clearance bets that the rejects which the candidate has dropped or added cost no defects to speak of.
func (r *record) clearance() wealth {
	b, hidden := r.comparison()
	b.Base = r.sums.Recall.Base + r.sums.GoodRejects
	return below(b, lostRejectsLimit, hidden)
}

// rulesOutGrossLoss reports whether a line's own labels show that the candidate catches over half of its defects.
func (r *record) rulesOutGrossLoss(c plan.Criteria) bool {
	compared, hidden := r.ownComparison()
	audited := r.sums.Misses
	audited.Base += GoodPartWorth * float64(r.counts.Neither.Labelled+r.counts.Passed.Labelled)
	threshold := passThreshold(c)
	return c.MaxRecallDrop != nil && below(compared, grossLimit, hidden).boldly().reaches(threshold) ||
		r.sums.Misses.Base+r.sums.Rejects.Base > 0 && below(audited, grossLimit, 0).boldly().reaches(threshold) || passesAlone(c, r)
}

// ownComparison is comparison with each good part counted for a little, or a line with no defects could never pass.
func (r *record) ownComparison() (b health.Balance, hidden float64) {
	b, hidden = r.comparison()
	b.Base += GoodPartWorth * r.sums.Rise.Base
	return b, hidden
}

// onlyFinds reports whether many rejects have no label, and none of the many that have one is labelled good.
func (r *record) onlyFinds() bool {
	const many = 30
	var sum health.Cell
	for k, c := range r.counts.Cells() {
		if !kind(k).clean() {
			sum = health.Cell{Judged: sum.Judged + c.Judged, Labelled: sum.Labelled + c.Labelled, Defective: sum.Defective + c.Defective}
		}
	}
	return sum.Labelled >= many && sum.Defective == sum.Labelled && 10*(sum.Judged-sum.Labelled) >= sum.Judged
}

// rise returns the balance of false rejects for passing. A lab that reports only its finds would hide them all, so its
// unlabelled rejects count as good.
func (r *record) rise() health.Balance {
	if c := &r.counts; r.onlyFinds() {
		unlabelled := func(c health.Cell) float64 { return float64(max(0, c.Judged-c.Labelled)) }
		return health.Balance{Against: unlabelled(c.OnlyCandidate), For: unlabelled(c.OnlyIncumbent), Base: float64(c.Paired())}
	}
	return r.sums.Rise
}

// lateness sets the parts on which the candidate was late against those that the incumbent, at its own share, would
// have been late on. All of a second's late parts count as one, so that a stall proves nothing.
func (r *record) lateness() health.Balance {
	c := &r.counts
	b := health.Balance{Against: float64(c.Late + c.Errors), Base: float64(c.Total().Judged + c.Errors)}
	if asked := c.Paired() + c.Kept() + c.Errors; asked > 0 {
		b.For = b.Base * min(1, float64(c.IncumbentLate)/float64(asked))
	}
	// Two models that compete for a node are both late on the few parts that both score. The parts that a shadowed
	// incumbent then scores alone are in time, and must not hide that.
	b.For = max(b.For, float64(min(c.IncumbentLate, c.Paired())))
	b.Runs = (b.Against + b.For) * max(0, b.Against/max(1, float64(c.LateSeconds))-1)
	return b
}

// loss is the detector's bet to withdraw, as if all labels had come in one step.
func (r *record) loss(limit float64) wealth {
	b := r.sums.Recall
	b.Wrong = max(0, b.Wrong+b.Lean)
	return above(b, limit)
}
