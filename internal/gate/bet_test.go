package gate

import (
	"math"
	"math/rand/v2"
	"testing"

	"kestrel/internal/health"
)

// Both bets are looked at after every part, on a candidate that is exactly at the limit.
func TestABetWinsByChanceNoMoreOftenThanItsThresholdSays(t *testing.T) {
	const runs, limit = 1000, 0.02
	random := rand.New(rand.NewPCG(1, 2))
	var passed, failed int
	for range runs {
		var b health.Balance
		var passes, fails bool
		for b.Base = 1; b.Base <= 3000; b.Base++ {
			if draw := random.Float64(); draw < 0.01+limit {
				b.Against++
			} else if draw < 0.02+limit {
				b.For++
			}
			passes = passes || below(b, limit, 0).reaches(math.Log(20))
			fails = fails || above(b, limit).reaches(math.Log(20))
		}
		passed, failed = passed+int(one(passes)), failed+int(one(fails))
	}
	if max(passed, failed) > runs/20 || min(passed, failed) == 0 {
		t.Errorf("of %d runs, %d passed and %d failed", runs, passed, failed)
	}
}

// The values were worked out apart from this code, by the formulas in docs/gate.md.
func TestBetsHaveTheDocumentedValues(t *testing.T) {
	b := health.Balance{Against: 30, For: 10, Base: 1000}
	inRuns := with(b, func(b *health.Balance) { b.Runs, b.Wrong = 40, 3 })
	for name, c := range map[string]struct {
		got  wealth
		want float64
	}{
		"above":                       {above(b, 0.005), 1.932406},
		"above, in runs, some wrong":  {above(inRuns, 0.005), 0.372694},
		"below":                       {below(b, 0.05, 0), 6.651744},
		"below, in runs, some hidden": {below(inRuns, 0.05, 4), 2.113334},
		"no evidence":                 {above(health.Balance{}, 0.005), 0},
	} {
		if got := c.got.lnE(); math.Abs(got-c.want) > 1e-6 {
			t.Errorf("%s: ln E is %.6f, want %.6f", name, got, c.want)
		}
	}
}
