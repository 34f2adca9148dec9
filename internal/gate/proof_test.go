package gate

import (
	"slices"
	"strings"
	"testing"

	"kestrel/internal/health"
)

// The second wave has just brought new lines, so its own labels are few, and all say defective.
func TestTheEvidenceOfARollbackHasTheCountsThatDecided(t *testing.T) {
	first := health.Counts{
		Both: cellOf(400, 400, 300), OnlyIncumbent: health.Cell{Judged: 300, Labelled: 300, Defective: 200, Confirmed: 200}, Neither: cellOf(100000, 0, 0),
	}
	r := canary(first)
	r.Wave, r.Criteria.MaxRecallDrop, r.Criteria.MinRecall = 2, nil, new(0.9)
	r = r.count(2, lines{"p01/l01": {Neither: cellOf(500, 0, 0)}, "p01/l02": {Neither: cellOf(500, 0, 0)}, "p02/l01": {Both: cellOf(60, 30, 30), Neither: cellOf(500, 0, 0)}})
	d := r.decide()
	if d.Outcome != RollBack {
		t.Fatalf("the gate decides to %s: %s", d.Outcome, d.Reason)
	}
	e := d.Evidence
	if e.Whole.LabelledDefects != 530 || len(e.Alerts) > 0 {
		t.Errorf("the evidence has %d of the 530 labelled defects, and the alerts %q", e.Whole.LabelledDefects, e.Alerts)
	}
	quoted := slices.ContainsFunc(append(e.Strata, e.Whole), func(f Finding) bool {
		return strings.HasPrefix(d.Reason, where(f.Scope)+",") && slices.ContainsFunc(f.Tests, func(test Test) bool {
			return test.Criterion == MinRecall && test.Fail.Proven() && strings.Contains(d.Reason, " "+percent(test.Harm)+" ")
		})
	})
	if !quoted {
		t.Errorf("no proven test has the figure of %q: %+v", d.Reason, e)
	}
}
