package gatebench

import (
	"math/rand/v2"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/gate"
)

func TestNoCommandLetsAVersionServeWhereItIsBlind(t *testing.T) {
	t.Parallel()
	seen := map[api.Action]bool{}
	for run := range uint64(8) {
		// Without second looks no line's labels withdraw the version, so the rollout goes through all its waves.
		w := newWorld(realWorld(wholeRollout, 0, steered, onlyIn("p24/l25")), rand.New(rand.NewPCG(42, run)))
		if end := wholeRollout(w).paired; end.served || end.outcome == gate.Advance {
			t.Errorf("breach in run %d: %+v", run, end)
		}
		for _, e := range w.hq.History {
			seen[e.Action] = true
		}
		r := w.hq.Rollouts[candidate]
		for what, had := range map[api.Action]bool{
			"emergency": r.Spec.Emergency, "--initial": r.SentBack, "--to": w.hq.Withdrawn[interim].To != "", "tune": len(w.hq.Models[candidate].Needs.Tuning.Overrides) > 0,
		} {
			seen[what] = seen[what] || had
		}
	}
	for _, what := range []api.Action{
		api.ActionSkip, api.ActionExcuse, api.ActionLiftHold, api.ActionPause, api.ActionFreeze, api.ActionOpen, "emergency", "--initial", "--to", "tune",
	} {
		if !seen[what] {
			t.Errorf("no run had a %q", what)
		}
	}
}
