package gatebench

import (
	"math"
	"testing"
)

// The shares are those of real networks on held-out photographs. Only the first pair went into the fit.
func TestCalibratedModelsDisagreeAsRealOnesDo(t *testing.T) {
	s := scenario{calibrated: true}
	for name, c := range map[string]struct{ recall, lost, gained, within float64 }{
		"an equal one":           {0.522, 0.058, 0.057, 0.002},
		"one without a class":    {0.505, 0.071, 0.053, 0.01},
		"a threshold too high":   {0.443, 0.126, 0.045, 0.02},
		"a wrong normalisation":  {0.111, 0.415, 0.003, 0.002},
		"one trained for longer": {0.570, 0.054, 0.101, 0.02},
	} {
		got := s.ofDefects(c.recall/recallScale, baselineRecall)
		if math.Abs(got.onlyBaseline-c.lost) > c.within || math.Abs(got.onlyCandidate-c.gained) > c.within {
			t.Errorf("%s: got %+v, want %v lost and %v gained", name, got, c.lost, c.gained)
		}
	}
}
