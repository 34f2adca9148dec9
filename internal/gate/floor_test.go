package gate

import (
	"strings"
	"testing"

	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// Labels show a recall of 0.75.
func TestOnlyAFloorThatLabelsShowLiftsAPromotedVersionsHold(t *testing.T) {
	l := newLine(&Watch{}, "p01/l01")
	l.next.Trial, l.next.Wave, l.next.Epoch, l.next.Shadow = promoted, 0, 8, true
	for range 100 {
		l.add(3, 0, caughtDefect)
		l.add(1, 0, lostDefect)
		l.add(500, 0, with(cleanPass, func(o *Observation) { o.Label = Good }))
	}
	for floor, lifts := range map[plan.RecallFloor]int{{MinRecall: 0.5, Confidence: 0.95}: 1, {MinRecall: 0.9, Confidence: 0.95}: 0, {}: 0} {
		v := l.verdict(isPromoted, eachLine(func(terms *LineTerms) { terms.Unwatched = true }), func(r *Release) {
			r.Floor, r.Holds = floor, []plan.HoldRecord{{Hold: plan.Hold{Scope: "p01"}, Ground: plan.GroundPassesRejects, Began: 8}}
		})
		if len(v.Lifts) != lifts || v.Withdraw != nil {
			t.Errorf("with %+v the verdict is %+v", floor, v)
		}
	}
}

// Both versions pass every part of the second line, and inspectors label them.
func TestABlindCameraWithdrawsNoVersionThroughTheFloor(t *testing.T) {
	blind := health.Cell{Judged: 4000, Labelled: 4000, Defective: 400, Confirmed: 400}
	audited := with(sound, func(c *health.Counts) { c.Neither = cellOf(100000, 100000, 0) })
	for name, c := range map[string]struct {
		counts health.Counts
		want   Outcome
		says   string
	}{
		"with second opinions": {health.Counts{Neither: blind}, Wait, "on p01/l02, both versions"},
		"with few of them":     {health.Counts{Neither: health.Cell{Judged: 250, Labelled: 250, Defective: 25, Confirmed: 25}, Passed: blind}, Wait, "on p01/l02, both versions"},
		"on a split line":      {health.Counts{Passed: blind, KeptPassed: blind}, Wait, "on p01/l02, both versions"},
		"only the new version is blind": {
			health.Counts{Passed: blind, KeptRejected: cellOf(400, 400, 400), KeptPassed: cellOf(3600, 3600, 0)}, RollBack, "min_recall",
		},
		"it adds its own misses to the few of the old one": {
			health.Counts{
				Both: cellOf(8600, 8600, 8600), OnlyIncumbent: health.Cell{Judged: 700, Labelled: 700, Defective: 700, Confirmed: 700},
				Neither: health.Cell{Judged: 9000, Labelled: 9000, Defective: 700, Confirmed: 700},
			}, RollBack, "min_recall",
		},
	} {
		r := canary(audited, c.counts)
		r.Criteria.MinRecall, r.Criteria.MaxRecallDrop = new(0.9), nil
		if d := r.decide(); d.Outcome != c.want || !strings.Contains(d.Reason, c.says) {
			t.Errorf("%s: HQ decides to %s: %s", name, d.Outcome, d.Reason)
		}
	}

	l := newLine(&Watch{}, "p01/l01")
	missed, audit := with(cleanPass, func(o *Observation) { o.Label = Defective }), with(cleanPass, func(o *Observation) { o.Label = Good })
	for _, each := range []lot{{100, caughtDefect}, {400, confirmed(missed)}, {3600, audit}} {
		l.UpdateMany(&Observation{}, new(l.placed(each.like)), each.n)
	}
	if charges := l.charges(with(plan.DefaultCriteria(), func(c *plan.Criteria) { c.MinRecall = new(0.9) })); len(charges) > 0 {
		t.Errorf("the plant decides %+v", charges)
	}
}
