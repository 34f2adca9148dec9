package rollout

import (
	"slices"
	"testing"

	"kestrel/internal/plan"
)

func TestAVariantWhoseOnlyBaselineHasPassedNoGateWaitsForAPerson(t *testing.T) {
	s := shipWithout(t, commit(t, founded(t, grid(1, 2)), withVariants("v3", "orin", "any")), "v3")
	s = commit(t, s, ApplyFleet{File: fleetFile(t, withNode(grid(1, 2), orin)), Retire: everything}, withVariants("v4", "orin", "any"))
	if untested := commit(t, s, start(t, "version: v4")).Rollouts["v4"].Untested; !slices.Equal(untested, []plan.VariantName{"orin"}) {
		t.Errorf("the rollout asks about %v", untested)
	}
	if untested := commit(t, s, PassVariant{"v3", "orin", "p1"}, start(t, "version: v4")).Rollouts["v4"].Untested; len(untested) > 0 {
		t.Errorf("beside a baseline that has passed, the rollout asks about %v", untested)
	}
}
