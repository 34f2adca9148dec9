package scoring

import (
	"testing"
	"time"

	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/reference"
)

// v2 served with v1 as its second opinion, and the lab labelled its rejects but few of its marked passes.
func TestCatchesThatWereLabelledByVerdictHoldNoEqualModel(t *testing.T) {
	trial := Trial{Baseline: plan.Item{Version: "v2"}, Candidate: plan.Item{Version: "v3"}, Earlier: []plan.Version{"v1"}}
	for judgedBy, want := range map[plan.Version]health.ReferenceOutcome{"v2": health.ReferencesTooFew, "v1": health.ReferencesDoubt} {
		var test gate.ReferenceTest
		count := func(n int64, missedBy plan.Version, candidate bool) {
			listed := reference.Listed{Reference: reference.Reference{CaughtBy: "v1", MissedBy: missedBy, JudgedBy: judgedBy, Time: time.Unix(60, 0)}}
			restored, _ := reference.ParseSavedName("A" + listed.NameTag() + ".png")
			test.Count(gate.Reference{Origin: trial.origin(restored.Reference), Defective: true, Candidate: gate.OpinionOf(candidate), Baseline: gate.OpinionOf(missedBy == "")}, n)
		}
		count(752, "", true)
		count(63, "", false)
		count(8, "v2", true)
		if got := test.Judge(plan.DefaultCriteria()); got != want {
			t.Errorf("parts that %s judged give the outcome %s", judgedBy, got)
		}
	}
}
