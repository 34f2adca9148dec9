package gate

import (
	"fmt"
	"math"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
)

// disagreeing returns 100 parts of each kind of disagreement, all defective, with so many labels.
func disagreeing(dropped, added int64) health.Counts {
	return health.Counts{OnlyIncumbent: cellOf(100, dropped, dropped), OnlyCandidate: cellOf(100, added, added)}
}

func TestFewLabelsTakeThePlantsTilt(t *testing.T) {
	for name, tc := range map[string]struct {
		// odd and even are the counts of every other line.
		odd, even health.Counts
		want      float64
	}{
		"chance wastes no label":                   {disagreeing(3, 0), disagreeing(0, 3), 30},
		"a plant that favours one kind is undone":  {disagreeing(4, 1), disagreeing(2, 0), 10},
		"lines that are unlike the plant keep out": {disagreeing(15, 0), disagreeing(0, 15), 0},
	} {
		counts := lines{}
		for i := range 20 {
			counts[fleet.LineID(fmt.Sprint("p01/l", i))] = [...]health.Counts{tc.odd, tc.even}[i%2]
		}
		if got := Summarize(7, 1, counts)[0].Sums.Recall; math.Abs(got.Against-tc.want) > 0.1 || math.Abs(got.For-tc.want) > 0.1 {
			t.Errorf("%s: %v lost and %v gained, want %v of each", name, got.Against, got.For, tc.want)
		}
	}
}
