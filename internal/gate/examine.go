package gate

import (
	"cmp"
	"fmt"
	"math"

	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// trial is one rule, applied to one unit.
type trial struct {
	Test
	passed bool
	// balance is what the bet to pass rests on.
	balance balance
}

// examine applies every rule to a stratum or to the whole.
func (h *hearing) examine(u *unit, labelled bool) Finding {
	f := Finding{Rates: ratesOf(u.scope, &u.recent.Counts)}
	if u.now.Counts.Total().Judged == 0 && !u.queued {
		f.Lacks = "has not judged a part with the candidate yet"
	}
	var defects int64
	for _, r := range h.rules {
		if !h.applies(r.Criterion, u, labelled) {
			continue
		}
		t := h.try(r, u)
		f.Tests = append(f.Tests, t.Test)
		// The halves judge different parts, so they withdraw nothing. But this wave has nothing else that could decide.
		if r.Criterion == SplitDrop && u.level == fleetLevel && t.Fail.Proven() && h.Awaited == "" {
			h.stop(r.Then, "", fmt.Sprintf("%s, the new version %s", where(u.scope), fmt.Sprintf(harms[SplitDrop], percent(t.Harm))))
		}
		missing := 0
		if r.ofRecall() {
			defects = max(defects, r.defectsIn(&u.recent.Counts))
			missing = t.missing(r)
			f.Likely = max(f.Likely, t.likely(r))
		}
		if r.Criterion == RecallDrop && t.balance.base() >= typicalDefects {
			f.Disagreement = math.Ceil(1000*t.balance.disagreement()) / 1000
		}
		f.Missing = max(f.Missing, missing)
		if !t.passed && f.Lacks == "" {
			f.Lacks = t.lacks(r, &u.recent, missing)
			if r.Criterion == RecallDrop && h.Age >= week {
				f.Lacks += h.leastRuledOut(u)
			}
		}
	}
	if short := h.Criteria.MinLabelledDefects - int(defects); short > 0 && labelled && u.level == fleetLevel {
		f.Missing = max(f.Missing, min(mostLabels, short))
		f.Likely = max(f.Likely, min(mostLabels, short))
		f.Lacks = cmp.Or(f.Lacks, fmt.Sprintf("has %d of the %d labelled defects that min_labelled_defects asks for", defects, h.Criteria.MinLabelledDefects))
	}
	f.Passed = f.Lacks == ""
	if !f.Passed && u.unheard {
		f.Lacks = "has yet to get its counts to HQ's leader"
	}
	return f
}

// applies reports whether the unit must pass a criterion. Where no part has a second opinion, the halves of split lines stand
// in for the comparison, unless min_recall does.
func (h *hearing) applies(c Criterion, u *unit, labelled bool) bool {
	paired := u.recent.Counts.Paired() > 0
	split := !paired && u.split
	switch {
	case c == LateFraction:
		return !u.queued // it is tested in the plant's own wave
	case !labelled, c == ClassDrop:
		return false
	case c == RecallDrop:
		return paired || !split && h.Criteria.MinRecall == nil
	case c == FalseRejectRise:
		return paired && !h.overruled(plan.GroundFalseRejectRise)
	case c == FalseRejectRate:
		return !h.overruled(plan.GroundFalseRejectRate)
	case c == MinRecall:
		return true
	}
	return split && h.Criteria.MinRecall == nil
}

// try places a rule's two bets.
func (h *hearing) try(r Rule, u *unit) trial {
	limit := r.at(u.level)
	var pass, fail weighing
	switch r.Criterion {
	case RecallDrop:
		if h.relaxed {
			limit.Pass = max(limit.Pass, Rule{Wave: Limit{Pass: relaxedWave}, Stratum: Limit{Pass: relaxedStratum}}.at(u.level).Pass)
		}
		limit.Pass, limit.Fail = min(1, limit.Pass+u.lag.Allowance), min(1, limit.Fail+u.lag.Allowance)
		pass, fail = rulesOutLoss(limit.Pass, u.recent.sums()...), showsLoss(limit.Fail, u.all.sums()...)
	case FalseRejectRise:
		pass, fail = u.recent.rise(limit.Pass), u.all.weigh(&rejectRise, harmful, limit.Fail)
	case MinRecall:
		pass, fail = u.recent.weigh(&misses, harmless, limit.Pass), u.all.weigh(&misses, harmful, limit.Fail)
	case FalseRejectRate:
		pass, fail = u.recent.weigh(&falseRejects, harmless, limit.Pass), u.all.weigh(&falseRejects, harmful, limit.Fail)
	case SplitDrop:
		pass, fail = u.all.split(harmless, limit.Pass), u.all.split(harmful, limit.Fail)
	case LateFraction:
		// A late verdict is seen, not sampled. One stall must not multiply the time that the wave takes.
		late := lateness(&u.now.Counts)
		pass.against = max(0, late.against-late.favour)
		pass.even = late.base() - pass.against
		pass.odds, fail.odds = pass.below(limit.Pass), late.above(limit.Fail)
	case ClassDrop:
	}
	t := trial{balance: pass.balance, Test: Test{
		Criterion: r.Criterion, Harm: pass.harm(),
		Pass: Bet{Limit: limit.Pass, LnE: pass.odds, Threshold: passThreshold(h.Criteria)},
		Fail: Bet{Limit: limit.Fail, LnE: fail.odds, Threshold: u.level.proof},
	}}
	t.passed = pass.base() > 0 && t.Pass.Proven()
	switch r.Criterion {
	case SplitDrop:
		t.Harm = max(-1, (pass.against-pass.favour)/max(1, pass.against))
	case FalseRejectRise:
		t.passed = t.passed && t.Fail.LnE < suspicion
	case LateFraction:
		t.Fail.Threshold = lineLevel.proof
		fallthrough
	case MinRecall, FalseRejectRate:
		// A floor is a promise about every stratum, so the slack in its limit is only for the uncertainty.
		t.passed = t.passed && t.Harm <= r.Wave.Pass
	case RecallDrop:
		// The bet may leave out joint defects that have no label, which would overstate a gain.
		if fair := recallLoss.level(u.recent.sums(), 0, harmless, 0); fair.base() > 0 {
			t.Harm = fair.harm()
		}
		// A line that loses three points soon rules out six. Few lines are strata, so each can wait while it seems to lose any.
		t.passed = t.passed && (u.level != lineLevel || suggestsLoss(limit.Fail-lineLevel.tolerated, u.all.sums()...).odds < suspicion)
	case ClassDrop:
	}
	return t
}

// defectsIn counts the labelled defects that bear on a rule of recall. Each counts as one: it is for the rule's test to
// allow for uneven labelling.
func (r Rule) defectsIn(c *health.Counts) int64 {
	if r.Criterion == RecallDrop {
		return c.Both.Defective + c.OnlyIncumbent.Defective + c.OnlyCandidate.Defective
	}
	return c.Total().Defective
}

// ofRecall reports whether the rule's evidence is labelled defects.
func (r Rule) ofRecall() bool {
	return r.Criterion == RecallDrop || r.Criterion == MinRecall || r.Criterion == SplitDrop
}

// harms says of each criterion what a candidate does with a share of what.
var harms = map[Criterion]string{
	RecallDrop:      "misses %s more of the defects than the baseline",
	ClassDrop:       "misses %s more of one class of defects than the baseline",
	SplitDrop:       "catches %s fewer defects than the nodes that kept the baseline",
	FalseRejectRise: "rejects %s more of the good parts than the baseline",
	MinRecall:       "misses %s of the defects",
	FalseRejectRate: "rejects %s of the good parts",
	LateFraction:    "is late or fails on %s more of the parts than the baseline",
}

// needs lists the kinds of part whose labels each criterion rests on.
var needs = map[Criterion][]kind{
	RecallDrop:      {lost, gained, joint},
	FalseRejectRise: {lost, gained},
	SplitDrop:       {rejected, keptRejected},
	MinRecall:       {joint, lost, gained, neither, rejected, passed},
	FalseRejectRate: {joint, gained, rejected},
}

// lacks says why the trial has not passed yet. missing is the estimate of the labelled defects still needed.
func (t *trial) lacks(r Rule, of *record, missing int) string {
	if r.Criterion == RecallDrop && of.Counts.Paired() == 0 {
		return "has no part with a second opinion yet"
	}
	if r.Criterion != LateFraction && of.Counts.Total().Labelled == 0 {
		return "has no labels yet"
	}
	for _, k := range needs[r.Criterion] {
		if c := of.Counts.Cells()[k]; c.Judged > 0 && c.Labelled == 0 {
			return "needs labels on the parts that " + kindWords[k]
		}
	}
	if s := sumOf(&of.Tally); r.Criterion != LateFraction && s.early() {
		return "has far fewer labels that say good than usual, and waits for those"
	}
	says := func(share string) string { return fmt.Sprintf(harms[r.Criterion], share) }
	claim := "that the candidate " + says("at most "+percent(t.Pass.Limit))
	var words string
	switch {
	case missing == 1:
		words = "needs about 1 more labelled defect to show " + claim
	case missing > 0:
		words = fmt.Sprintf("needs about %d more labelled defects to show %s", missing, claim)
	case t.Harm > r.Wave.Fail || r.ofRecall():
		words = fmt.Sprintf("has not passed %s: so far the candidate %s", r.Criterion, says(percent(t.Harm)))
	case r.Criterion == LateFraction:
		words = "needs more parts to show " + claim
	default:
		words = "needs more labelled rejects to show " + claim
	}
	if r.Criterion == MinRecall && t.Harm > r.Wave.Fail && of.baselineUnder(1-r.Wave.Fail) {
		words += "; " + bothUnderFloor
	}
	if t.muddied(r) {
		words += mayBeWrongLabels
	}
	return words
}

const mayBeWrongLabels = "; wrong labels may be the cause, which second looks would clear up (kestrel plant queue)"

// muddied reports whether more parts speak against the candidate than a sound one misses, and wrong labels could be why.
func (t *trial) muddied(r Rule) bool {
	const enough = 10
	b := t.balance
	return (r.Criterion == RecallDrop || r.Criterion == MinRecall) && b.against >= enough && b.against > 1.5*typicalMisses*b.base()
}
