package gate

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// Decide applies the criteria to a rollout's counts. Missing counts block an advance, and never cause or prevent a
// rollback.
func Decide(in Input) Decision {
	if in.Wave < 1 || in.Wave > len(in.Waves) {
		return Decision{Reason: fmt.Sprintf("the rollout has no wave %d", in.Wave)}
	}
	in.Tallies = distinct(in.Tallies)
	wave := in.Waves[in.Wave-1]
	lastWave := map[fleet.Scope]int{}
	standsAlone := map[health.Key]bool{}
	for i, w := range in.Waves[:in.Wave] {
		for _, s := range w.Strata {
			lastWave[s.Scope] = i + 1
			standsAlone[health.Key{Line: fleet.LineID(s.Scope), Wave: i + 1}] = true
		}
	}
	units := sortTallies(in.Tallies, in.Wave, func(k health.Key) bool {
		return standsAlone[health.Key{Line: k.Line, Wave: k.Wave}]
	})

	h := hearing{criteria: in.Criteria, rules: rulesOf(in.Criteria), strata: CountStrata(in.Waves)}
	if err := CanJudge(in.Criteria, true); err != nil {
		h.waits = append(h.waits, err.Error())
	}
	labelled := slices.ContainsFunc(wave.Strata, func(s Stratum) bool { return !s.NoLabels })
	if len(wave.Strata) == 0 {
		h.waits = append(h.waits, "the wave has no line to judge")
	} else if !labelled {
		// No rollout starts like this, but a fleet file, an excuse or a restore can leave it so.
		h.waits = append(h.waits, "no required line is in a plant that sends labels, so nothing can judge recall: cancel the rollout")
	}
	ev := Evidence{Wave: in.Wave, Shadow: wave.Shadow, Lines: lineRates(in.Tallies, in.Wave)}
	for _, s := range wave.Strata {
		f := h.examine(find(units, s.Scope), !s.NoLabels)
		ev.Strata = append(ev.Strata, f)
		ev.Missing += f.Missing
	}
	ev.Whole = h.examine(together(units), labelled)
	ev.Missing = max(ev.Missing, ev.Whole.Missing)
	for _, u := range units {
		// Labels come late, so a stratum can fail after its wave has passed.
		if last := lastWave[u.scope]; last != 0 && last != in.Wave {
			h.proof = cmp.Or(h.proof, failure(h.rules, u, h.strata))
		}
		if u.onlyDefects() {
			ev.Alerts = append(ev.Alerts, fmt.Sprintf(
				"most labels on the passed parts of %s say defective, so some of its counts are left out: label the parts found good too", u.scope))
		}
	}
	return h.decision(ev)
}

// Check runs the strata's rollback tests on one plant's own tallies of a rollout. It returns nil unless they prove a loss.
// It is meant to run about once a second.
func Check(r plan.Rollout, tallies []health.Tally) *Alarm {
	rules := rulesOf(r.Criteria)
	for _, u := range sortTallies(tallies, math.MaxInt, func(k health.Key) bool { return k.Wave == 1 }) {
		if proof := failure(rules, u, r.Strata); proof != "" {
			alarm := &Alarm{Kind: plan.CountsRollback, Reason: proof}
			if line := fleet.LineID(u.scope); fleet.Scope(line.Plant()) != u.scope {
				alarm.Line = line
			}
			return alarm
		}
	}
	return nil
}

// failure returns the proof, if there is one, that a stratum fails a rule.
func failure(rules []rule, u *unit, strata int) string {
	for _, r := range rules {
		s := r.charges(u.all)
		if harm, _ := s.mean(); harm <= r.stratum.fail {
			continue // Every gambler is behind.
		}
		if proof := r.proof(r.fail(s, r.stratum.fail, strata), u.all, u.where()); proof != "" {
			return proof
		}
	}
	return ""
}

// find returns the scope's unit, which is empty if it has no tallies.
func find(units []*unit, scope fleet.Scope) *unit {
	if i, ok := slices.BinarySearchFunc(units, scope, func(u *unit, s fleet.Scope) int { return cmp.Compare(u.scope, s) }); ok {
		return units[i]
	}
	return &unit{scope: scope}
}

// hearing gathers what speaks against an advance.
type hearing struct {
	criteria plan.Criteria
	rules    []rule
	strata   int
	// proof is the first proof of a loss, and waits has a reason for each stratum, or the whole, that has not passed.
	proof string
	waits []string
}

// examine applies every rule to a stratum or to the whole.
func (h *hearing) examine(u *unit, labelled bool) Finding {
	f := Finding{Rates: ratesOf(u.scope, &u.total)}
	name := string(u.scope)
	if u.scope == fleet.Everything {
		name = "the wave"
	}
	var lacks string
	if f.Judged == 0 {
		lacks = "has not judged a part with the candidate yet"
	}
	var defects float64
	for i := range h.rules {
		r := &h.rules[i]
		s := r.measure.sample(u.now)
		t, passed := h.test(r, u, s) // Even a rule that need not be passed here can be failed.
		if !h.applies(r, u, labelled) {
			continue
		}
		f.Tests = append(f.Tests, t)
		missing := 0
		if r.ofRecall() {
			_, mass := s.mean()
			defects = max(defects, mass)
			missing = r.missing(s, r.limitsOf(u), t.Pass.Threshold)
		}
		f.Missing = max(f.Missing, missing)
		if !passed && lacks == "" {
			lacks = r.lacks(s, &u.total, t.Pass.Limit, missing)
		}
	}
	if short := float64(h.criteria.MinLabelledDefects) - defects; short > 0 && labelled && u.scope == fleet.Everything {
		// Weights make a label count for less than one, and will do so for the labels to come.
		f.Missing = max(f.Missing, int(min(mostLabels, math.Ceil(short*max(1, float64(f.LabelledDefects)/max(1, defects))))))
		lacks = cmp.Or(lacks, fmt.Sprintf("has %.0f of the %d labelled defects that min_labelled_defects asks for",
			math.Floor(defects), h.criteria.MinLabelledDefects))
	}
	if f.Passed, f.Lacks = lacks == "", lacks; !f.Passed {
		h.waits = append(h.waits, name+" "+lacks)
	}
	return f
}

// applies reports whether the unit must pass the rule. Where no part has a second opinion, min_recall stands in for
// the comparison.
func (h *hearing) applies(r *rule, u *unit, labelled bool) bool {
	if r.compares && h.criteria.MinRecall != nil && paired(&u.total) == 0 {
		return false
	}
	return labelled || r.measure == nil
}

// test places a rule's two bets, and notes any proof of a loss. now is the rule's sample of the current wave.
func (h *hearing) test(r *rule, u *unit, now sample) (t Test, passed bool) {
	whole := u.scope == fleet.Everything
	limit, sharing, groups, charges := r.limitsOf(u), h.strata, u.now, now
	if whole {
		sharing = 1
	}
	if r.accuser != nil || len(u.all) > len(u.now) && (r.compares || !whole) {
		groups, charges = u.all, r.charges(u.all)
	}
	t.Criterion = r.criterion
	t.Harm, _ = now.mean()
	t.Pass = Bet{Limit: limit.pass, LnE: r.clears(now, limit).lnE(), Threshold: passThreshold(h.criteria)}
	t.Fail = r.fail(charges, limit.fail, sharing)
	h.proof = cmp.Or(h.proof, r.proof(t.Fail, groups, u.where()))
	// A floor is a promise about every stratum, so the slack in its limit is only for the uncertainty.
	return t, len(now) > 0 && t.Pass.Proven() && (r.compares || t.Harm <= r.wave.pass)
}

func (h *hearing) decision(ev Evidence) Decision {
	switch {
	case h.proof != "":
		return Decision{RollBack, h.proof, "", ev}
	case len(h.waits) == 0:
		return Decision{Advance, fmt.Sprintf("every test passed, on %d parts with %d labelled defects",
			ev.Whole.Judged, ev.Whole.LabelledDefects), "", ev}
	}
	reason := h.waits[0]
	waiting := 0
	for _, f := range ev.Strata {
		if !f.Passed {
			waiting++
		}
	}
	if waiting > 1 {
		reason += fmt.Sprintf(" (%d of %d lines or plants have yet to pass)", waiting, len(ev.Strata))
	}
	if len(ev.Alerts) > 0 {
		reason += "; " + ev.Alerts[0]
	}
	return Decision{Wait, reason, "", ev}
}
