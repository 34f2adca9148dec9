package ledger

import (
	"slices"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
)

// A plant passes only on the paired counts of its own tally.
func TestALineThatNeverTookTheLastVersionCountsForTheNext(t *testing.T) {
	v2, v3 := plan.Release{Version: "v2", Since: 7}, plan.Release{Version: "v3", Since: 10}
	p := &plan.Plan{Plant: "p01", Rollouts: []plan.Rollout{{Release: v3, Criteria: plan.DefaultCriteria()}}, Lines: []plan.Line{{
		Line: fleet.Line{ID: "p01/l01"}, Candidate: &plan.Candidate{Release: v3, Wave: 1},
		Ahead: []plan.Release{v2.WithTaken(false)}, Good: []plan.Release{{Version: "v1", Since: 1}},
	}}}
	var e evidence
	for range health.Batch {
		e.update("", gate.Observation{}, gate.Observation{
			Line: "p01/l01", Trial: gate.Trial{New: "v3", Old: "v1", Rollout: 10}, Epoch: 10, Wave: 1, At: shift, Candidate: gate.Pass, Baseline: gate.Pass,
		})
	}
	tallies := e.tallies(&fence.Memory{Plan: p}, nil)
	if len(tallies) != 2 || slices.ContainsFunc(tallies, func(t health.Tally) bool { return t.Counts.Paired() != health.Batch || !t.Lag.Skips }) {
		t.Errorf("HQ gets %+v", tallies)
	}
}
