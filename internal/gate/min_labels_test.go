package gate

import (
	"strings"
	"testing"

	"kestrel/internal/health"
)

// The labels on a spell's many lost parts never came, so that kind has a twenty-fifth of the others' rate.
func TestMinLabelledDefectsCountsEachLabelledDefectAsOne(t *testing.T) {
	r := canary(health.Counts{Both: cellOf(2000, 2000, 2000), OnlyIncumbent: cellOf(2500, 100, 0), OnlyCandidate: cellOf(100, 100, 0), Neither: cellOf(1e6, 0, 0)})
	r.Criteria.MaxRecallDrop = new(0.1)
	if d := r.decide(); d.Outcome != Advance {
		t.Errorf("with 2,000 labelled defects the gate decides to %s: %s", d.Outcome, d.Reason)
	}
	r.Criteria.MinLabelledDefects = 2500
	if d := r.decide(); !strings.Contains(d.Reason, "has 2000 of the 2500") || d.Evidence.Missing != 500 {
		t.Errorf("the gate misses %d, and says: %s", d.Evidence.Missing, d.Reason)
	}
}
