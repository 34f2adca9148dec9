package runtime

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A station waits 2 s for a node. A queue of that length would finish every part just after its station had left.
func TestAnOverloadedModelStillGivesVerdictsThatStationsWaitFor(t *testing.T) {
	const parts, interval, stationWaits = 2400, 25 * time.Millisecond, 2 * time.Second
	for _, perPart := range []time.Duration{30 * time.Millisecond, 200 * time.Millisecond, 900 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			queue := newTurns(1, perPart)
			var useful atomic.Int64
			var stations sync.WaitGroup
			for range parts {
				stations.Go(func() {
					began := time.Now()
					err := queue.take(t.Context(), func() error { time.Sleep(perPart); return nil })
					if err == nil && time.Since(began) < stationWaits {
						useful.Add(1)
					}
				})
				time.Sleep(interval)
			}
			stations.Wait()
			if capacity := int64(parts * interval / perPart); useful.Load() < capacity*8/10 {
				t.Errorf("at %s a part, stations got %d verdicts of a possible %d", perPart, useful.Load(), capacity)
			}
		})
	}
}
