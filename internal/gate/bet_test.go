package gate

import (
	"math"
	"math/rand/v2"
	"testing"
)

// Both bets are looked at after every part, on a candidate that is exactly at the limit.
func TestABetWinsByChanceNoMoreOftenThanItsThresholdSays(t *testing.T) {
	const runs, limit = 1000, 0.02
	random := rand.New(rand.NewPCG(1, 2))
	var passed, failed int
	for range runs {
		var b balance
		var passes, fails bool
		for range 3000 {
			if draw := random.Float64(); draw < 0.01+limit {
				b.against++
			} else if draw < 0.02+limit {
				b.favour++
			} else {
				b.even++
			}
			passes = passes || b.below(limit) >= math.Log(20)
			fails = fails || b.above(limit) >= math.Log(20)
		}
		passed, failed = passed+int(one(passes)), failed+int(one(fails))
	}
	if max(passed, failed) > runs/20 || min(passed, failed) == 0 {
		t.Errorf("of %d runs, %d passed and %d failed", runs, passed, failed)
	}
}

// The values were worked out apart from this code, by the formulas in docs/gate-figures.md.
func TestBetsHaveTheDocumentedValues(t *testing.T) {
	b := balance{against: 30, favour: 10, even: 960}
	inRuns := with(b, func(b *balance) { b.runs, b.allowance = 2, 3 })
	for name, c := range map[string][2]float64{
		"above":                      {b.above(0.005), 1.745596},
		"above, in runs, some wrong": {inRuns.above(0.005), 0.263861},
		"below":                      {b.below(0.05), 6.793568},
		"below, in runs, some wrong": {inRuns.below(0.05), 2.246172},
		"a share above":              {balance{against: 30, even: 970}.shareAbove(0.01), 11.200123},
		"no evidence":                {balance{}.above(0.005), 0},
	} {
		if math.Abs(c[0]-c[1]) > 1e-6 {
			t.Errorf("%s: the ln odds are %.6f, want %.6f", name, c[0], c[1])
		}
	}
}
