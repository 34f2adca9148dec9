package gate

import (
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// A line that first serves a version after its promotion has no wave to judge it. So for as long as a rollout would have,
// its plant holds it to the limits of the rollout's file.

// isLate reports whether the line is in that time.
func (v *plantView) isLate(line *lineView) bool {
	return v.Running == nil && !line.Unwatched && line.served != 0 && !slices.ContainsFunc(line.slices, func(s slice) bool {
		return !s.Shadow && (s.Wave > 0 || v.now-s.From >= int64(hintsCount.Minutes()))
	})
}

// checkLateLines holds the late lines whose labels prove the version outside those limits.
func (v *plantView) checkLateLines() {
	for i := range v.lines {
		line := &v.lines[i]
		if scope := fleet.Scope(line.ID); line.late && answersOn(v.Lifted, scope, "").own == nil {
			if ground := v.breach(line.all, lineLevel.proof); ground != "" {
				v.hold(alarm(scope, ground, ""))
			}
		}
	}
}

// breach returns the limit other than max_recall_drop that the counts speak against at those odds, or "".
func (v *plantView) breach(t health.Tally, odds float64) plan.Ground {
	c, r := v.criteria(), record{Tally: t}
	above := func(m *measure, limit float64) bool { return limit < 1 && r.weigh(m, harmful, limit).odds >= odds }
	switch {
	case c.MinRecall != nil && above(&likelyMisses, 1-*c.MinRecall) && suggestsLoss(0, r.sums()...).odds >= odds:
		return plan.GroundLowRecall
	case c.MaxFalseRejectRate != nil && above(&falseRejects, *c.MaxFalseRejectRate) && above(&rejectRise, 0):
		return plan.GroundFalseRejects
	// While the rollout runs, a rise pauses it, and only HQ knows whether a person has accepted that.
	case v.Running == nil && c.MaxRecallDrop != nil && above(&rejectRise, riseRule(c.FalseRejectRise()).Stratum.Fail):
		return plan.GroundFalseRejectRise
	}
	return ""
}

// onlyOfLoss reports whether a hold on that ground is answered by the comparison of recall alone.
func onlyOfLoss(g plan.Ground) bool {
	return g == plan.GroundDoubtfulLoss || g == plan.GroundUnlistedClass || g == plan.GroundSurge || g == plan.GroundPassesRejects
}
