package tracker_test

import (
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
)

func TestNoWavePassesOnAnAssessmentFromBeforeANodeFellSilent(t *testing.T) {
	for silent, wantWave := range map[fleet.Scope]int{"p0/l0/n1": 1, "p0/l1/n1": 2} {
		w := newWorld()
		file := must[*fleet.File](t)(fleet.Parse("fleet.yaml", []byte("plants: [{id: p0, lines: [{id: l0, nodes: 2}, {id: l1, nodes: 2}]}]")))
		spec := must[rollout.Spec](t)(rollout.ParseSpec("rollout.yaml", []byte("version: v2\nwaves: [{on: p0/l0}, {on: '*'}]\ngate: {min_soak: 30d}")))
		for _, c := range []rollout.Command{publish("v1", "v1"), publish("v2", "v2"), rollout.ApplyFleet{File: file, Initial: "v1"}, rollout.Start{Spec: spec}} {
			must[api.Result](t)(w.commit(rollout.Request{Reason: "a reason", Command: c}))
		}
		must[int](t)(0, w.run(20*time.Second))
		must[api.Result](t)(w.commit(rollout.Request{Reason: "a reason", Command: rollout.Advance{Version: "v2"}}))
		must[api.RolloutStatus](t)(w.tracker.Rollout(w.state, "v2", w.now))
		w.tracker.KeepAssessments()
		w.faults["silent"] = fleet.NewScopes(silent)
		for range 60 {
			w.now += time.Second
			w.live("p0")
		}
		must[int](t)(0, w.step())
		if wave := w.state.Rollouts["v2"].Wave(); wave != wantWave {
			t.Errorf("with %s silent, the rollout is in wave %d", silent, wave)
		}
	}
}
