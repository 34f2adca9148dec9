package rollout

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

func TestAChangeOfOneLinesThresholdIsTriedOnThatLine(t *testing.T) {
	tuned := func(v plan.Version, base byte, overrides map[fleet.Scope]string) Command {
		return PublishChecked{Publish: publish(v), Needs: api.ModelNeeds{Tuning: api.Tuning{Base: plan.Digest{base}, Overrides: overrides}}}
	}
	s := commit(t, New("test", plan.Digest{1}), tuned("v1", 1, map[fleet.Scope]string{"p1/l1": "a"}), ApplyFleet{File: fleetFile(t, grid(2, 2)), Initial: "v1"})
	for want, next := range map[string]Command{
		"[p1/l2]":                   tuned("v2", 1, map[fleet.Scope]string{"p1/l1": "a", "p1/l2": "b"}),
		"[p1/l1 p2/l1 p2/l2]":       tuned("v2", 1, map[fleet.Scope]string{"p2": "b"}),
		"[p1/l1 p1/l2 p2/l1 p2/l2]": tuned("v2", 2, map[fleet.Scope]string{"p1/l1": "b"}),
	} {
		lines := commit(t, s, next, start(t, "version: v2")).Targets["v2"].Lines
		if got := fmt.Sprint(slices.Sorted(maps.Keys(lines))); got != want {
			t.Errorf("the rollout takes %s, want %s", got, want)
		}
	}
}
