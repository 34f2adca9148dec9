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

// In shadow a plant labels a fifth of its rejects and a twentieth of its passes. Of the 50 parts that only the candidate
// rejects, that leaves none or one with a label in one case of four. Even if all 50 were defects, the loss would be 10%.
func TestAClearLossIsProvenWithOneLabelOnTheCandidatesOwnRejects(t *testing.T) {
	for labels := range int64(4) {
		d := canary(health.Counts{
			Both: cellOf(4000, 800, 800), OnlyIncumbent: cellOf(600, 120, 110), OnlyCandidate: cellOf(50, labels, 0), Neither: cellOf(4500, 225, 0),
		}).decide()
		if d.Outcome != RollBack {
			t.Errorf("with %d labels: %s", labels, d.Reason)
		}
	}
}

func TestUnlabelledGainsLeaveNoSoundModelWithALoss(t *testing.T) {
	for name, c := range map[string]health.Counts{
		"the lab has sent only its defects": {Both: cellOf(250000, 58000, 58000), OnlyIncumbent: cellOf(12900, 910, 900), OnlyCandidate: cellOf(1200, 0, 0)},
		"one label in twenty is wrong":      {Both: cellOf(4000, 4000, 3800), OnlyIncumbent: cellOf(5000, 5000, 250), OnlyCandidate: cellOf(5, 0, 0)},
		"chance has favoured the old model": {Both: cellOf(1000, 1000, 1000), OnlyIncumbent: cellOf(35, 35, 35), OnlyCandidate: cellOf(3, 0, 0)},
	} {
		if got := Summarize(7, 1, lines{"p01/l01": c})[0].Sums.Recall; got != (health.Balance{}) {
			t.Errorf("%s: the window counts as %+v", name, got)
		}
	}
}
