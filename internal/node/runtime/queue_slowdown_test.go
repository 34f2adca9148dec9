package runtime

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAModelThatSuddenlySlowsDownHoldsNoPartUntilItsStationHasLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slow, stationWaits = 400 * time.Millisecond, 2 * time.Second
		var c tally
		q := newQueue(1, time.Millisecond)
		for range 200 {
			c.parts.Go(func() {
				began := time.Now()
				err := q.take(t.Context(), began.Add(allowed), func() error { time.Sleep(slow); return nil })
				if time.Since(began) >= stationWaits {
					c.late.Add(1)
				} else if err == nil {
					c.inTime.Add(1)
				}
			})
			time.Sleep(50 * time.Millisecond)
		}
		if c.parts.Wait(); c.late.Load() > 0 || c.inTime.Load() < 25 {
			t.Errorf("%d parts outwaited their stations, and %d had a verdict of a possible 25", c.late.Load(), c.inTime.Load())
		}
	})
}
