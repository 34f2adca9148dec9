package gate

import (
	"math"
	"testing"

	"kestrel/internal/health"
)

func cellOf(judged, labelled, defective int64) health.Cell {
	return health.Cell{Judged: judged, Labelled: labelled, Defective: defective}
}

// The values were worked out from the test's formula, apart from this code.
func TestEValues(t *testing.T) {
	three := func(a, b, c health.Cell) health.Counts {
		return health.Counts{Both: a, OnlyIncumbent: b, OnlyCandidate: c}
	}
	two := func(a, b health.Cell) health.Counts { return health.Counts{Rejected: a, Passed: b} }
	for i, tc := range []struct {
		measure *measure
		counts  health.Counts
		limit   float64
		claim   side
		want    float64
	}{
		{&lostDefects, three(cellOf(1000, 1000, 900), cellOf(50, 50, 9), cellOf(50, 50, 9)), 0.02, below, 5.9544},
		{&lostDefects, three(cellOf(10000, 10000, 9000), cellOf(500, 50, 9), cellOf(500, 500, 90)), 0.02, below, 7.1413},
		{&lostDefects, three(cellOf(1500, 1500, 1400), cellOf(300, 30, 14), cellOf(100, 100, 10)), 0, above, 6.7181},
		{&candidateMisses, two(cellOf(3000, 3000, 2000), cellOf(100000, 10000, 2)), 0.05, below, 4.1910},
		{&candidateMisses, two(cellOf(3000, 3000, 2000), cellOf(100000, 50, 0)), 0.05, below, 0.0244},
		{&candidateMisses, two(cellOf(1500, 1500, 800), cellOf(50000, 5000, 20)), 0.05, above, 7.1508},
		{&candidateFalseRejects, two(cellOf(300, 30, 20), cellOf(10000, 0, 0)), 0.02, below, 2.3927},
		{&candidateFalseRejects, two(cellOf(500, 250, 100), cellOf(10000, 200, 1)), 0.02, above, 8.5555},
	} {
		got := tc.measure.appendTo(nil, alone(&tc.counts)).bet(tc.limit, tc.claim).lnE()
		if math.Abs(got-tc.want) > 1e-4 {
			t.Errorf("row %d: ln E = %.4f, want %.4f", i+1, got, tc.want)
		}
	}
}
