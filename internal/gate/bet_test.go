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
