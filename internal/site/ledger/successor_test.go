package ledger

import (
	"slices"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/platform/knownissue"
)

// A wave passes only on counts that are pooled, and only those withdraw a version.
func TestALineThatNeverTookTheLastVersionCountsForTheNext(t *testing.T) {
	v2, v3 := plan.Release{Version: "v2", Since: 7}, plan.Release{Version: "v3", Since: 10}
	p := &plan.Plan{Plant: "p01", Rollouts: []plan.Rollout{{Release: v3, Criteria: plan.DefaultCriteria()}}, Lines: []plan.Line{{
		Line: fleet.Line{ID: "p01/l01"}, Candidate: &plan.Candidate{Release: v3, Wave: 1},
		Ahead: []plan.Release{v2.WithTaken(false)}, Good: []plan.Release{{Version: "v1", Since: 1}},
	}}}
	all := releases(&fence.Memory{Plan: p}, nil)
	line := all[slices.IndexFunc(all, func(r *release) bool { return r.Version == "v3" })].Lines[0]
	if line.Baseline != "v1" {
		t.Fatalf("v3 is compared with %q", line.Baseline)
	}
	knownissue.Expect(t, !line.Apart, "the line's counts of v3 are not pooled")
}
