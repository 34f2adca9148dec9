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

func TestAMixedLinesShadowLeavesANodeWithTheFallback(t *testing.T) {
	s := commit(t, founded(t, withNode(grid(1, 1), orin)), withVariants("v3", "orin", "any"), start(t, "version: v3"))
	for range 2 {
		if takers := s.Targets["v3"].Takers["p1/l1"]; len(takers) != 4 || !slices.Contains(takers, "p1/l1/n6") {
			t.Errorf("of five nodes, these run the shadow: %v", takers)
		}
		s = passWave(t, s)
	}
}

func TestVariantsAndRunnersNeedLevelOne(t *testing.T) {
	for _, c := range []Command{withVariants("v3", "orin", "any"), allowORT} {
		s := *founded(t, grid(1, 1))
		if s.Level = 0; commit(t, &s, c).Level != 1 {
			t.Errorf("%T leaves the fleet at a level that release 5 would take for its own", c)
		}
	}
}
