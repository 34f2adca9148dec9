package tracker_test

import (
	"slices"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

// tunedFleet has w1 on every line. w2 differs from that only on p01/l01.
func tunedFleet(t *testing.T) *script {
	t.Helper()
	s := rolling(t, "waves: [{on: '*'}]", "hq cancel v2")
	for i, overrides := range []map[fleet.Scope]string{nil, {"p01/l01": "a"}} {
		published := rollout.Publish{Version: []plan.Version{"w1", "w2"}[i], Model: plan.Model{Digest: plan.Digest{9, byte(i)}, Size: 1}}
		s.command(t, "", rollout.PublishChecked{Publish: published, Needs: api.ModelNeeds{Tuning: api.Tuning{Base: plan.Digest{9}, Overrides: overrides}}})
	}
	s.play(t, "hq start w1.yaml", "sim run 3m")
	s.wantServing(t, "p02/l01", "w1")
	return s
}

func TestATunedVersionDoesNotUndoWhatACutOffPlantHasStopped(t *testing.T) {
	for _, kind := range []plan.LocalKind{plan.OperatorRollback, plan.Held} {
		for when, steps := range map[string][]string{"in the rollout": {"sim run 5s"}, "after the promotion": {"hq excuse w2 p02", "sim run 3m"}} {
			t.Run(string(kind)+" heard "+when, func(t *testing.T) {
				s, stop := tunedFleet(t), plan.Local{Kind: kind, Version: "w1"}
				if kind == plan.Held {
					stop = plan.Hold{Version: "w1", Since: s.state.Rollouts["w1"].Since, Scope: "p02"}.Local(plan.GroundSurge)
				}
				s.plants["p02"].locals = plan.Locals{stop}
				s.play(t, slices.Concat([]string{"sim fault cut p02", "sim fault unlabelled p02", "hq start w2.yaml"}, steps, []string{"sim heal cut"})...)
				for range 180 {
					if s.play(t, "sim run 1s"); slices.Contains(s.plants["p02"].confirmed.Lease("p02/l01"), "w2") {
						t.Fatal("the plant may start it")
					}
				}
				if phase := s.state.Rollouts["w2"].Phase; phase != api.Done {
					t.Errorf("the rollout is %s", phase)
				}
				s.wantServing(t, "p03/l01", "w2")
			})
		}
	}
}
