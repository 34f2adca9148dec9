package gate

import (
	"maps"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// A wave passes on the labels since its last line joined, but a rollback rests on those of all waves. So the evidence of a
// rollback has the latter, and the very test that its reason quotes.

// proof is the test that has withdrawn the version.
type proof struct {
	scope fleet.Scope
	test  Test
}

// rollBack notes a ground that some counts have proven against a limit.
func (h *hearing) rollBack(u *unit, l level, ground plan.Ground, class string, w weighing) {
	test := Test{Criterion: RecallDrop, Harm: w.harm(), Fail: Bet{Limit: l.tolerated, LnE: w.odds, Threshold: l.proof}}
	switch {
	case ground == plan.GroundLowRecall:
		test.Criterion, test.Fail.Limit = MinRecall, 1-*h.Criteria.MinRecall
	case ground == plan.GroundFalseRejects:
		test.Criterion, test.Fail.Limit = FalseRejectRate, *h.Criteria.MaxFalseRejectRate
	case class != "":
		test.Criterion = ClassDrop
	}
	if h.proof == nil {
		h.proof = &proof{u.scope, test}
	}
	h.stop(RollBack, ground, accuse(u.scope, ground, class, &w.balance))
}

// overAllWaves returns the evidence with the counts of the whole rollout, and without what only a wave that goes on needs.
// Nothing may be decided after it.
func (h *hearing) overAllWaves(ev Evidence) Evidence {
	examine := func(u *unit) Finding {
		u.recent = u.all
		f := h.examine(u, u.all.Counts.Total().Labelled > 0)
		if h.proof != nil && h.proof.scope == u.scope {
			f.show(h.proof.test)
		}
		return f
	}
	all := Evidence{Wave: ev.Wave, Shadow: ev.Shadow, Since: 1, Classes: ev.Classes, Whole: examine(&h.whole)}
	for _, scope := range slices.Sorted(maps.Keys(h.units)) {
		u := h.units[scope]
		if u.all.Counts.Parts() == 0 {
			continue
		}
		if u.level == lineLevel {
			all.Lines = append(all.Lines, ratesOf(scope, &u.all.Counts))
		}
		if h.proof != nil && h.proof.scope == scope || slices.ContainsFunc(ev.Strata, func(f Finding) bool { return f.Scope == scope }) {
			all.Strata = append(all.Strata, examine(u))
		}
	}
	slices.SortStableFunc(all.Lines, byRecall)
	return all
}

// show puts a proof in the place of the finding's own figures for that criterion, which may be at another rate of labelling.
func (f *Finding) show(proven Test) {
	f.Passed = false
	if i := slices.IndexFunc(f.Tests, func(t Test) bool { return t.Criterion == proven.Criterion }); i >= 0 {
		f.Tests[i].Harm, f.Tests[i].Fail = proven.Harm, proven.Fail
		return
	}
	proven.Pass = Bet{Limit: proven.Fail.Limit, Threshold: suspicion}
	f.Tests = append(f.Tests, proven)
}

// AllWaves returns what the tallies say of the whole rollout, for a rollback that a plant has decided on its own counts.
func (p *Pool) AllWaves(in Input) Evidence {
	ev := p.Decide(in).Evidence
	return newHearing(in, p.pooled(in)).overAllWaves(ev)
}
