package gate

import (
	"cmp"
	"slices"

	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// record is the counts of a line, a plant or the fleet over some waves.
type record struct {
	health.Tally
	halves halves
	// plants is set for the fleet, whose counts are theirs added up.
	plants plantSums
}

func (r *record) add(t *health.Tally) {
	r.Add(t)
	r.UsualGood, r.Epoch = cmp.Or(t.UsualGood, r.UsualGood), max(r.Epoch, t.Epoch)
}

// sums is short enough to be inlined, which keeps a line's one sum on the caller's stack.
func (r *record) sums() []sum { return r.sumsIn(make([]sum, 0, 1)) }

func (r *record) sumsIn(room []sum) []sum {
	if r.plants != nil {
		return r.plants.of("")
	}
	return append(room, sumOf(&r.Tally))
}

func (r *record) weigh(m *measure, c claim, margin float64) weighing {
	return m.weigh(c, margin, r.sums()...)
}

func (r *record) split(c claim, share float64) weighing {
	return r.halves.weigh(c, share, r.UsualGood)
}

// oddsOfLoss returns the ln odds at which the labels speak against the new version's recall, for a decision that can be undone.
func (r *record) oddsOfLoss(l level) float64 {
	odds := suggestsLoss(l.tolerated, r.sums()...).odds
	// A missing label counts in the version's favour there. Where a lab labels everything, one that is under way would end a wait.
	const underWay = 3
	labelled, missing := r.sums(), 0.0
	for i := range labelled {
		for _, scored := range recallLoss.labelled {
			c := &labelled[i].cells[scored.kind]
			missing += max(0, c.parts-c.labelled)
			c.parts = c.labelled
		}
	}
	if missing == 0 || missing > underWay {
		return odds
	}
	return max(odds, suggestsLoss(l.tolerated, labelled...).odds)
}

// withdraws reports whether a ground is proof that the version itself is worse.
func withdraws(g plan.Ground) bool {
	return g == plan.GroundRecall || g == plan.GroundLowRecall || g == plan.GroundFalseRejects
}

// fault returns the gravest ground that the counts prove besides a loss, or "".
func (r *record) fault(c plan.Criteria, l level) (plan.Ground, weighing) {
	if c.MinRecall != nil {
		if w := r.ownMisses(*c.MinRecall, l.proof); w.odds >= l.proof {
			return plan.GroundLowRecall, w
		}
	}
	// Most of the time not even all of its rejects together are over the limit.
	counts := &r.Counts
	rejects := counts.Both.Judged + counts.OnlyCandidate.Judged + counts.Rejected.Judged
	if limit := c.MaxFalseRejectRate; limit == nil || float64(rejects) <= *limit*float64(counts.Total().Judged) {
		return "", weighing{}
	}
	switch w := r.weigh(&falseRejects, harmful, *c.MaxFalseRejectRate); {
	case w.odds < l.proof:
		return "", weighing{}
	case r.weigh(&rejectRise, harmful, 0).odds >= l.proof:
		return plan.GroundFalseRejects, w
	default:
		return plan.GroundFalseRejectRate, w
	}
}

// grossLoss returns the ground on which a line must return to the old version, or "". None of its tests is proof enough
// to withdraw the new one. A line with second opinions returns only if the old version seems to do better there.
func (r *record) grossLoss(c plan.Criteria, odds float64) (plan.Ground, balance) {
	paired := r.Counts.Paired() > r.Counts.Rejected.Judged+r.Counts.Passed.Judged
	if !paired && c.MaxRecallDrop != nil {
		if w := r.split(harmful, splitHold); w.odds >= odds {
			return plan.GroundFewerCatches, w.balance
		}
	}
	var missed weighing
	switch {
	case c.MinRecall != nil:
		missed = r.weigh(&likelyMisses, harmful, 1-*c.MinRecall)
	case !paired:
		missed = r.weigh(&misses, harmful, splitPass)
	}
	if missed.odds >= odds && (!paired || suggestsLoss(0, r.sums()...).odds >= odds) {
		return plan.GroundManyMisses, missed.balance
	}
	return "", balance{}
}

// passesAlone reports whether a line's or plant's labels pass a stratum's test of recall.
func (r *record) passesAlone(c plan.Criteria) bool {
	if c.MaxRecallDrop != nil && r.Counts.Paired() > 0 {
		return rulesOutLoss(stratumDrops**c.MaxRecallDrop, r.sums()...).odds >= passThreshold(c)
	}
	return c.MinRecall != nil && r.weigh(&misses, harmless, 1-*c.MinRecall+recallSlack).odds >= passThreshold(c)
}

// ownLoss weighs the claim that the new version loses under half of a line's defects. Each part counts for a little, or a
// line with no defects could never show that.
func (r *record) ownLoss() weighing {
	s := sumOf(&r.Tally)
	s.quiet = GoodPartWorth * float64(r.Counts.Paired())
	return rulesOutLoss(grossLimit, s)
}

// rulesOutGrossLoss reports whether a line's own labels show that the new version catches over half of its defects.
func (r *record) rulesOutGrossLoss(c plan.Criteria) bool {
	if r.Counts.Total().Labelled == 0 && r.Counts.Total().Judged > r.Counts.Neither.Judged+r.Counts.Passed.Judged {
		return false
	}
	if c.MaxRecallDrop != nil && r.ownLoss().odds >= passThreshold(c) {
		return true
	}
	audited := sumOf(&r.Tally)
	audited.quiet = GoodPartWorth * float64(r.Counts.Neither.Judged+r.Counts.Passed.Judged)
	return misses.weigh(harmless, grossLimit, audited).odds >= passThreshold(c) || r.passesAlone(c)
}

// rise weighs the claim that the false rejects have risen by less than the margin. A lab that reports only its finds
// would hide them all, so its unlabelled rejects count as good.
func (r *record) rise(margin float64) weighing {
	sums := r.sums()
	if !slices.ContainsFunc(sums, func(s sum) bool { return s.onlyFinds() }) {
		return rejectRise.weigh(harmless, margin, sums...)
	}
	c := &r.Counts
	b := balance{against: float64(c.OnlyCandidate.Judged - c.OnlyCandidate.Defective), favour: float64(c.OnlyIncumbent.Judged - c.OnlyIncumbent.Defective)}
	b.against, b.favour, b.even = max(0, b.against), max(0, b.favour), float64(c.Neither.Judged)
	return weighing{b, b.below(margin)}
}
