package quality

import (
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

func TestALineThatLeavesOrReturnsMovesNoPeriodsFigures(t *testing.T) {
	var log Log
	// One line has left before the first update. Another leaves with 650 defects, and returns.
	for _, step := range []struct {
		defects, want float64
		left          int64
	}{{800, 800, 1}, {150, 800, 2}, {180, 830, 2}, {830, 830, 1}} {
		total := health.Tally{Left: step.left}
		total.Sums.Recall.Base = step.defects
		total.Classes = []health.ClassSums{{Class: "crack", Recall: total.Sums.Recall}}
		log = log.With(Update{Versions: map[plan.Version]Totals{"v2": {Plants: map[fleet.PlantID]Plant{"p01": {Total: total}}}}})
		got := join(log.Series[0].Periods, whole)[0].Plants["p01"]
		if got.All[defects] != step.want || got.Classes["crack"][defects] != step.want {
			t.Errorf("after %+v the figures are %v", step, got)
		}
	}
}
