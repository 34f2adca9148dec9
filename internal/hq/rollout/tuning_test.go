package rollout

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/knownissue"
)

func tuned(v plan.Version, base byte, overrides map[fleet.Scope]string) Command {
	return PublishChecked{Publish: publish(v), Needs: api.ModelNeeds{Tuning: api.Tuning{Base: plan.Digest{base}, Overrides: overrides}}}
}

func TestAChangeOfOneLinesThresholdIsTriedOnThatLine(t *testing.T) {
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

func TestTuningOneLineBringsBackNoThresholdThatAnotherHasRolledBack(t *testing.T) {
	s := commit(t, New("test", plan.Digest{1}), tuned("v1", 1, nil), ApplyFleet{File: fleetFile(t, grid(2, 2)), Initial: "v1"},
		tuned("v2", 1, map[fleet.Scope]string{"p1/l1": "a"}), tuned("v3", 1, map[fleet.Scope]string{"p1/l1": "a", "p1/l2": "b"}),
		start(t, "version: v2"), Rollback{Version: "v2"})
	s, _, err := s.Enact(request(start(t, "version: v3")))
	knownissue.Expect(t, err != nil || s.Targets["v3"].Lines["p1/l1"] == Place{}, "p1/l1 gets the threshold of v2 again")
}
