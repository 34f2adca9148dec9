package gate

import (
	"cmp"
	"fmt"
	"math"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// alpha is the chance of a false rollback that each criterion may take. Half goes to the wave as a whole, and the strata
// share the rest.
const alpha = 0.01

// limits are the harms that a candidate must prove itself below to pass, and be proven above to fail.
type limits struct {
	pass, fail float64
	// start is the gamblers' wealth before the bet to pass.
	start wealth
}

// rule is one criterion, ready to apply.
type rule struct {
	criterion Criterion
	// measure is nil for lateness, which needs no labels.
	measure *measure
	// accuser, if set, is the measure for the bet to fail, and suspicion the gamblers' wealth before that bet.
	accuser   *measure
	suspicion wealth
	// A stratum has fewer parts than its wave, so its limits are wider.
	wave, stratum limits
	// compares marks a comparison with the incumbent. The other rules are floors.
	compares bool
	// harm says in words what share of what the rule is about, with a verb for the share.
	harm string
}

func rulesOf(c plan.Criteria) []rule {
	var rules []rule
	if drop := c.MaxRecallDrop; drop != nil {
		rules = append(rules, rule{
			criterion: RecallDrop, measure: &lostDefects, compares: true, harm: "misses %s more of the defects than the incumbent",
			// The worse the candidate, the larger the best stake and the more each label's delay costs.
			accuser: &provenLosses, suspicion: shared(0.05, 0.05, 0.1, 0.3, 0.5),
			// A sound candidate clears a stratum's wide limit by far, and the slowest stratum sets the wave's length.
			wave: limits{pass: *drop}, stratum: limits{pass: 3 * *drop, fail: 0.01, start: shared(0.02, 0.03, 0.15, 0.6, 0.2)},
		}, rule{
			criterion: FalseRejectRise, measure: &extraRejects, compares: true, harm: "rejects %s more of the good parts than the incumbent",
			wave: limits{pass: 0.005, fail: 0.001}, stratum: limits{pass: 0.02, fail: 0.005},
		})
	}
	floor := func(criterion Criterion, m *measure, limit, slack float64, harm string) {
		rules = append(rules, rule{
			criterion: criterion, measure: m, harm: harm, wave: limits{pass: limit, fail: limit}, stratum: limits{pass: limit + slack, fail: limit},
		})
	}
	if c.MinRecall != nil {
		floor(MinRecall, &candidateMisses, 1-*c.MinRecall, 0.03, "misses %s of the defects")
	}
	if c.MaxFalseRejectRate != nil {
		floor(FalseRejectRate, &candidateFalseRejects, *c.MaxFalseRejectRate, 0.02, "rejects %s of the good parts")
	}
	if c.MaxLateFraction != nil {
		floor(LateFraction, nil, *c.MaxLateFraction, 0.02, "is late or fails on %s of the parts")
	}
	return rules
}

// ofRecall reports whether the rule's evidence is labelled defects.
func (r *rule) ofRecall() bool { return r.measure != nil && !r.measure.ofGood }

// charges returns the sample for the bet to fail.
func (r *rule) charges(groups []*group) sample { return cmp.Or(r.accuser, r.measure).sample(groups) }

// sample of a nil measure is that of lateness.
func (m *measure) sample(groups []*group) sample {
	s := make(sample, 0, 8)
	for _, g := range groups {
		if m == nil {
			s = appendLateness(s, g)
		} else {
			s = m.appendTo(s, g)
		}
	}
	return s
}

// passThreshold is the ln E that passes a test. Every test must pass, so they need not share the chance of an error.
func passThreshold(c plan.Criteria) float64 { return -math.Log(max(1-c.Confidence, 1e-12)) }

// failThreshold is the ln E that fails one of so many tests.
func failThreshold(tests int) float64 { return math.Log(2 * float64(max(1, tests)) / alpha) }

// limitsOf returns the limits for a stratum or for the whole.
func (r *rule) limitsOf(u *unit) limits {
	if u.scope == fleet.Everything {
		return r.wave
	}
	return r.stratum
}

// clears bets that the harm is below the limit.
func (r *rule) clears(s sample, l limits) wealth {
	if r.measure == nil {
		// A late verdict is seen, not sampled. One stall must not multiply the time that the wave takes.
		return s.play(l.pass, below)
	}
	return l.start.plus(s.bet(l.pass, below), 1)
}

// fail tests whether the harm is above the limit.
func (r *rule) fail(charges sample, limit float64, sharing int) Bet {
	return Bet{Limit: limit, LnE: r.suspicion.plus(charges.bet(limit, above), 1).lnE(), Threshold: failThreshold(sharing)}
}

// proof says in words what a bet to fail has proven of the groups, or is empty.
func (r *rule) proof(b Bet, groups []*group, where string) string {
	if !b.Proven() {
		return ""
	}
	s, basis := r.measure.sample(groups), "parts"
	if r.ofRecall() {
		basis = "labelled defects"
	}
	harm, _ := s.mean()
	return fmt.Sprintf("%s, the candidate %s (%s: ln E %.1f from %.0f %s, where %.1f is proof)",
		where, r.says(percent(harm)), r.criterion, b.LnE, s.size(), basis, b.Threshold)
}

// lacks says why the sample does not pass yet. missing is the estimate of the labelled defects still needed.
func (r *rule) lacks(s sample, total *health.Counts, limit float64, missing int) string {
	if r.compares && paired(total) == 0 {
		return "has no part with a second opinion yet"
	}
	if r.measure != nil {
		if total.Total().Labelled == 0 {
			return "has no labels yet"
		}
		if c, ok := r.measure.unlabelled(total); ok {
			return fmt.Sprintf("needs labels on the parts that %s", cellWords[c])
		}
	}
	harm, _ := s.mean()
	claim := "that the candidate " + r.says("at most "+percent(limit))
	switch {
	case missing == 1:
		return "needs about 1 more labelled defect to show " + claim
	case missing > 0:
		return fmt.Sprintf("needs about %d more labelled defects to show %s", missing, claim)
	case harm > r.wave.pass || r.ofRecall():
		return fmt.Sprintf("has not passed %s: so far the candidate %s", r.criterion, r.says(percent(harm)))
	case r.measure == nil:
		return "needs more parts to show " + claim
	default:
		return "needs more labelled rejects to show " + claim
	}
}

func (r *rule) says(share string) string { return fmt.Sprintf(r.harm, share) }

func percent(share float64) string { return fmt.Sprintf("%.3g%%", 100*share) }

// paired returns how many parts both versions scored.
func paired(c *health.Counts) int64 {
	return c.Both.Judged + c.OnlyIncumbent.Judged + c.OnlyCandidate.Judged + c.Neither.Judged
}
