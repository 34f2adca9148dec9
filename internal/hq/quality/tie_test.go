package quality

import (
	"testing"

	"kestrel/internal/health"
)

func TestOfTwoAgentsEquallyFullTalliesTheSameStandsInEitherOrder(t *testing.T) {
	tally := func(both, neither int64) health.Tally {
		counts := health.Counts{Both: health.Cell{Judged: both, Labelled: 180, Defective: 180}, Neither: health.Cell{Judged: neither, Labelled: 300}}
		return health.Tally{Key: health.Key{Scope: "p01", Version: "v2", Rollout: 14, Wave: 1}, Labels: 480, Counts: counts}
	}
	matched, other := tally(180, 300), tally(181, 299)
	for _, order := range [][2]health.Tally{{matched, other}, {other, matched}} {
		if got, _ := replaced([]health.Tally{order[0]}, &order[1]); len(got) != 1 || !got[0].Equal(&matched) {
			t.Errorf("after %+v, HQ has %+v", order, got)
		}
	}
	corrected := other
	corrected.Counts.Neither.Defective++
	for _, later := range []health.Tally{corrected, tally(191, 299)} {
		if _, news := replaced([]health.Tally{matched}, &later); !news {
			t.Errorf("HQ ignores %+v", later)
		}
	}
}
