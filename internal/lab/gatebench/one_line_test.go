package gatebench

import (
	"testing"

	"kestrel/internal/platform/knownissue"
)

func TestAVersionThatLosesEightPointsOnOneLineIsNotPromotedThere(t *testing.T) {
	t.Parallel()
	r := measure(t, Options{Seed: 42, Runs: 4, Workers: 4, Match: "Real rollout, second looks: one line of 600 at 0.90"})[0]
	knownissue.Expect(t, *r.Paired == 0, "it passes in %v%% of the runs", *r.Paired)
}
