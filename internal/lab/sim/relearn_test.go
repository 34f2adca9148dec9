package sim

import (
	"math/rand/v2"
	"testing"
)

func TestHQLearnsALostRollbackFromDivergedNodesBehindEmptyAgents(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		for _, losesRollout := range []bool{false, true} {
			w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), seen: map[string]int{}}
			w.found()
			if w.reviveAtHQ(losesRollout); w.breach != "" {
				t.Errorf("seed %d, with the rollout lost too: %t: %s", seed, losesRollout, w.breach)
			}
		}
	}
}
