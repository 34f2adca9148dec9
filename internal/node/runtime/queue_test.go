package runtime

import (
	"errors"
	"slices"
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
			queue := newQueue(1, perPart)
			var useful atomic.Int64
			var stations sync.WaitGroup
			for range parts {
				stations.Go(func() {
					began := time.Now()
					err := queue.take(t.Context(), dueOf(t.Context()), func() error { time.Sleep(perPart); return nil })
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

const (
	perPart = 43 * time.Millisecond
	allowed = 75 * time.Millisecond
)

// tally is what has become of some parts.
type tally struct {
	parts                 sync.WaitGroup
	inTime, late, refused atomic.Int64
}

func (c *tally) send(t *testing.T, q *queue, takes time.Duration) {
	c.parts.Go(func() {
		due := time.Now().Add(allowed)
		switch err := q.take(t.Context(), due, func() error { time.Sleep(takes); return nil }); {
		case errors.Is(err, ErrBusy):
			c.refused.Add(1)
		case time.Now().After(due):
			c.late.Add(1)
		default:
			c.inTime.Add(1)
		}
	})
}

func TestADelayOnABusyLineCostsNoPartAndMakesFewLate(t *testing.T) {
	for name, delay := range map[string]func(*testing.T, *tally, *queue){
		"a slow frame": func(t *testing.T, c *tally, q *queue) { c.send(t, q, 400*time.Millisecond) },
		"a tray": func(t *testing.T, c *tally, q *queue) {
			for range 10 {
				c.send(t, q, perPart)
			}
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			var c tally
			q := newQueue(1, perPart)
			for i := range 400 {
				if i == 100 {
					delay(t, &c, q)
				}
				c.send(t, q, perPart)
				time.Sleep(50 * time.Millisecond)
			}
			// In their order of arrival, 57 parts would be late.
			if c.parts.Wait(); c.refused.Load() > 0 || c.late.Load() > 40 {
				t.Errorf("after %s, %d parts were refused and %d late", name, c.refused.Load(), c.late.Load())
			}
		})
	}
}

func TestTraysThatTheModelCatchesUpWithAreAllJudged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c tally
		q := newQueue(1, perPart)
		for range 20 {
			for range 20 {
				c.send(t, q, perPart)
			}
			time.Sleep(900 * time.Millisecond)
		}
		if c.parts.Wait(); c.refused.Load() > 0 {
			t.Errorf("%d parts were refused", c.refused.Load())
		}
	})
}

func TestAFullQueueLeavesTheStationSomeTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const parts, stationNeeds = 1000, 8 * time.Millisecond
		q := newQueue(1, perPart)
		var c tally
		for i := range parts {
			c.parts.Go(func() {
				due := time.Now().Add(allowed)
				if q.take(t.Context(), due, func() error { time.Sleep(perPart); return nil }) == nil && time.Until(due) >= stationNeeds {
					c.inTime.Add(1)
				}
			})
			time.Sleep(time.Duration(19+i%3) * time.Millisecond)
		}
		c.parts.Wait()
		if capacity := int64(parts * 20 * time.Millisecond / perPart); c.inTime.Load() < capacity*95/100 {
			t.Errorf("%d parts were in time at the station, of a possible %d", c.inTime.Load(), capacity)
		}
	})
}

func TestOnlyAClearlyFasterModelRelievesOneThatIsSteadilyOverloaded(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		own, other, pace time.Duration
		relieved         bool
	}{
		"the other has time":      {95 * ms, 5 * ms, 50 * ms, true},
		"it is only late":         {95 * ms, 5 * ms, 200 * ms, false},
		"neither has time":        {95 * ms, 60 * ms, 50 * ms, false},
		"they are about equal":    {52 * ms, 45 * ms, 50 * ms, false},
		"all parts come together": {95 * ms, 5 * ms, 0, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			own, other := newQueue(1, c.own), newQueue(1, c.other)
			for range 40 {
				time.Sleep(c.pace)
				own.arrivals, other.arrivals = append(own.arrivals, time.Now()), append(other.arrivals, time.Now())
			}
			if own.workload().RelievedBy(other.workload()) != c.relieved {
				t.Errorf("%s: relieved is %t", name, !c.relieved)
			}
		})
	}
}

func TestOnlySlownessThatLastsCallsForRelief(t *testing.T) {
	const ms = time.Millisecond
	sound := slices.Repeat([]time.Duration{14 * ms}, 200)
	for name, c := range map[string]struct {
		before, slow []time.Duration
		times        int
		// within is zero if the model needs no relief.
		within time.Duration
	}{
		"four heavy frames":       {sound, []time.Duration{54 * ms}, 4, 0},
		"four very heavy frames":  {sound, []time.Duration{300 * ms}, 4, 0},
		"a stutter":               {sound, []time.Duration{74 * ms}, 6, 0},
		"slow from the start":     {nil, []time.Duration{95 * ms}, 200, 750 * ms},
		"slow from then on":       {sound, []time.Duration{95 * ms}, 200, time.Second},
		"slow on every other one": {sound, []time.Duration{14 * ms, 95 * ms}, 100, 2 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			var sent tally
			var relieved time.Duration
			own, other := newQueue(1, 14*ms), newQueue(1, 7*ms)
			for i, takes := range slices.Concat(c.before, slices.Repeat(c.slow, c.times), sound) {
				sent.send(t, own, takes)
				sent.send(t, other, 7*ms)
				time.Sleep(25 * ms)
				if own.workload().RelievedBy(other.workload()) {
					relieved = time.Duration(i+1-len(c.before)) * 25 * ms
					break
				}
			}
			sent.parts.Wait()
			if (relieved == 0) != (c.within == 0) || relieved > c.within {
				t.Errorf("%s: relieved after %s, want within %s (0s is never)", name, relieved, c.within)
			}
		})
	}
}
