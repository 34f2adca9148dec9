package tracker_test

import (
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
)

// The test of the blind line in e2e must leave room for chance. Here there is none, so HQ's pace has a tight limit.
func TestHQTakesABetterVersionThroughThreeDefaultWavesAtTheGatesPace(t *testing.T) {
	const most = 90 * time.Second
	s := &script{world: newWorld()}
	if err := s.found(); err != nil {
		t.Fatal(err)
	}
	s.faults["flood"] = fleet.Scopes{fleet.Everything: true}
	spec := must[rollout.Spec](t)(rollout.ParseSpec("rollout.yaml", []byte("{version: v2, except: [p01/l02, p02, p03], gate: {min_soak: 1s}}")))
	must[api.Result](t)(s.commit(rollout.Request{Command: rollout.Start{Spec: spec}}))
	for began := s.now; s.state.Rollouts["v2"].Phase != api.Done; {
		if err := s.run(time.Second); err != nil {
			t.Fatal(err)
		}
		if e := must[api.Explanation](t)(s.tracker.Explain(s.state, "v2", s.now)); s.now-began > most {
			t.Fatalf("after %v, v2 is in wave %d: %s", most, e.Wave, e.Reason)
		}
	}
}
