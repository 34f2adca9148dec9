package tracker_test

import (
	"testing"

	"kestrel/internal/plan"
)

func TestAPlantGetsWhatItsPlanOfRelease2Lacks(t *testing.T) {
	for gate, want := range map[string]plan.Epoch{"max_recall_drop: 0.1, ": 1, "": 0} {
		s := begun(t, "waves: [{on: '*'}], gate: {"+gate+"min_soak: 1m}")
		s.play(t, "sim run 10m")
		if phase := s.state.Rollouts["v2"].Phase; phase.Active() {
			t.Fatalf("the rollout is %s", phase)
		}
		before := s.state.Epoch
		// The plant goes on getting such plans, as from a replica that has yet to be upgraded.
		s.play(t, "sim fault earlier-plan p01", "sim run 1m")
		if got := s.state.Epoch - before; got != want {
			t.Errorf("with the gate {%s}, HQ has begun %d epochs, not %d", gate, got, want)
		}
	}
}
