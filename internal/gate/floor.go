package gate

// A camera that goes blind puts every version under min_recall. So the floor withdraws a version only for misses of its own.

// baselineMisses is misses for the old version: on the same parts, or on the nodes of a split line that have kept it.
var baselineMisses = measure{
	labelled: []scoring{
		{kind: joint, defective: even}, {kind: lost, defective: even}, {kind: gained, defective: against},
		{kind: neither, defective: against}, {kind: keptRejected, defective: even}, {kind: keptPassed, defective: against},
	},
	allowance: func(l levelled, c claim, _ float64) float64 {
		return ifHarmful(c, l.mostWrong()*(l.goods[gained]+l.goods[neither]+l.goods[keptPassed]))
	},
}

// baselineUnder reports whether the old version seems to be under the floor. Any odds will do, since they only keep the
// new one from being withdrawn for ever.
func (r *record) baselineUnder(floor float64) bool {
	return r.weigh(&baselineMisses, harmful, 1-floor).odds > 0
}

// ownMisses weighs the claim that the new version is under the floor, and that the camera or the parts do not explain that.
func (r *record) ownMisses(floor, proof float64) weighing {
	if w := r.weigh(&misses, harmful, 1-floor); w.odds >= proof && !r.baselineUnder(floor) {
		return w
	}
	// Whatever the old version catches and the new one does not is its own miss, so this needs no audits.
	return showsLoss(1-floor, r.sums()...)
}

const bothUnderFloor = "both versions catch fewer defects than min_recall asks for, so the cause may not be the new one: check the cameras and the light"
