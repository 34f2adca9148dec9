package e2e

import (
	"fmt"
	"testing"

	"kestrel/internal/api"
)

// The version stays good on the other line, so its counts go on.
func TestQualityKeepsACancelledRolloutsLabelsWhenTheLeaderDies(t *testing.T) {
	if inVirtualTime(t, TestQualityKeepsACancelledRolloutsLabelsWhenTheLeaderDies) {
		return
	}
	r := up(t, setup{fleet: "plants: [{id: p01, lines: [{id: l01, nodes: 1}]}, {id: p02, lines: [{id: l01, nodes: 1}]}]\n"})
	r.publish("v2", goodModel)
	r.start("v2", "waves: [{on: [p01]}]\n"+neverPassingGate)
	r.run("rollout", "advance", "v2", "--reason", "a test")
	r.awaitRollout("v2", api.Done, 1)
	r.start("v2", "waves: [{on: [p02]}]\n"+neverPassingGate)
	var shown int64
	hasLabels := func(least int64) func() error {
		return func() error {
			shown = 0
			for _, row := range decode[[]api.Quality](r.run("quality", "v2", "--plant", "p02", "--every", "all", "-o", "json")) {
				shown += row.Labels
			}
			if shown < least {
				return fmt.Errorf("quality has %d labels, want %d", shown, least)
			}
			return nil
		}
	}
	r.await(hasLabels(50))
	r.run("rollout", "cancel", "v2", "--reason", "a test")
	r.kill("hq/leader")
	r.awaitServing("p02", "v1")
	must(t, hasLabels(shown)())
}
