package ledger

import (
	"math"
	"testing"
	"time"
)

// The crystal is 40 parts in a million fast, and 3 more or less with the day's warmth.
func TestAWeekOfDriftFitsItsPoints(t *testing.T) {
	truth := func(uptime time.Duration) time.Duration {
		const radian = float64(day) / (2 * math.Pi)
		return time.Duration(40e-6*float64(uptime) + 3e-6*radian*math.Sin(float64(uptime)/radian)).Truncate(time.Millisecond)
	}
	var d drift
	var start, worst time.Duration
	for uptime := time.Second; uptime < 7*day; uptime += time.Second {
		if by := truth(uptime) - start; by.Abs() > clockGrain {
			d, start = d.moved(by, uptime-time.Second, uptime), start+by
		}
	}
	for uptime := time.Minute; uptime < 7*day; uptime += time.Minute {
		worst = max(worst, (start + d.at(uptime) - truth(uptime)).Abs())
	}
	if t.Log(worst, start); worst > 5*clockGrain || len(d) > maxDriftPoints {
		t.Errorf("%d points are out by up to %v", len(d), worst)
	}
}
