package sim

import (
	"math/rand/v2"
	"strings"
	"testing"

	"kestrel/internal/platform/knownissue"
)

// Only some timings show it, so the schedules go on until one does.
func TestHQLearnsALostRollbackFromDivergedNodesBehindEmptyAgents(t *testing.T) {
	var breach string
	seed := uint64(0)
	for ; seed < 400 && !strings.Contains(breach, "has not learned again"); seed++ {
		w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), seen: map[string]int{}}
		w.found()
		w.reviveAtHQ()
		breach = w.breach
	}
	knownissue.Expect(t, !strings.Contains(breach, "has not learned again"), "after %d schedules: %s", seed, breach)
}
