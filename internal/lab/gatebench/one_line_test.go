package gatebench

import "testing"

// A line need only rule out a gross loss to get the version. Until it has ruled out a small one, its nodes mark every lost defect.
func TestALineThatLosesEightPointsNeverCapsItsMarks(t *testing.T) {
	t.Parallel()
	r := measure(t, Options{Seed: 42, Runs: 4, Workers: 4, Match: "Real rollout, second looks: one line of 600 at 0.90"})
	if promoted, capped := *r[0].Paired, *r[1].Paired; promoted == 0 || capped > 0 {
		t.Errorf("it is promoted there in %v%% of the runs, and the line caps its marks in %v%%", promoted, capped)
	}
}
