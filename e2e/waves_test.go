package e2e

import (
	"fmt"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

func TestDefaultWavesShadowEveryLineAndKeepItsFallbackLoaded(t *testing.T) {
	if inVirtualTime(t, TestDefaultWavesShadowEveryLineAndKeepItsFallbackLoaded) {
		return
	}
	r := up(t, setup{fleet: twoPlants})
	r.publish("v2", goodModel)
	r.publish("v3", goodModel)
	r.releaseOn("p01/l01, p02/l01", "v2")

	r.start("v3", "gate: {min_soak: 1s, min_labelled_defects: 1000000, max_late_fraction: off}\n")
	r.awaitRollout("v3", api.Running, 2)
	r.awaitStatus(func(s api.FleetView) error {
		for _, n := range s.Nodes {
			second := plan.Version("v1")
			if strings.HasSuffix(string(n.ID), "/n1") {
				second = "v3"
			}
			if n.Version != "v2" || n.Second != second {
				return fmt.Errorf("%s does not serve v2 with %s beside it: %+v", n.ID, second, n)
			}
		}
		return nil
	})
	r.neverServed("*", "v3", 0)

	// The canary is the busier line, which is a matter of chance once v2's rollout has measured them.
	hq, err := r.HQ()
	must(t, err)
	started, err := hq.Rollout(t.Context(), "v3")
	must(t, err)
	canary, other := fleet.Scope("p01/l01"), fleet.Scope("p02/l01")
	if started.Waves[0].On[0] == other {
		canary, other = other, canary
	}
	r.advance("v3")
	r.awaitServing(canary, "v3")
	r.neverServed(other, "v3", 0)
}
