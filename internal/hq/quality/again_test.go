package quality

import (
	"testing"
	"time"

	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// Newer versions push v2 out of the plants' stock, and a rollback brings it back, twice. Each time p01 sends all its tallies again.
func TestAVersionThatIsCountedAgainCountsEachPartOnce(t *testing.T) {
	type tallies = []*health.Tally
	at := func(from, minutes, n int64) *health.Tally { return stretch("p01", "v2", from, minutes, n) }
	wave := func(rollout plan.Epoch, minutes, n int64) *health.Tally {
		w := at(5, minutes, n)
		w.Rollout, w.Wave, w.Stretch = rollout, 1, health.Stretch{}
		return w
	}
	redated := at(5, 5, 3)
	redated.Span.From += 300
	for name, c := range map[string]struct {
		before, again tallies
		want          int64
	}{
		"an hour around another plant's minutes": {tallies{at(0, 60, 3), stretch("p02", "v2", 5, 5, 1)}, tallies{at(0, 60, 3)}, 4},
		"minutes that have joined their hour":    {tallies{at(5, 5, 1), at(10, 5, 2)}, tallies{at(0, 60, 3)}, 3},
		"an hour with new parts too":             {tallies{at(5, 5, 3)}, tallies{at(0, 60, 5), at(60, 5, 1)}, 6},
		"an agent whose clock has stepped":       {tallies{at(5, 5, 3)}, tallies{redated}, 3},
		"an agent that has lost old records":     {tallies{at(5, 5, 3)}, tallies{at(0, 60, 1), at(60, 5, 2)}, 5},
		"a wave":                                 {tallies{wave(5, 5, 3)}, tallies{wave(5, 65, 3)}, 3},
		"the same wave of another rollout":       {tallies{wave(4, 5, 3)}, tallies{wave(5, 5, 2)}, 5},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHQ(t)
			h.hear(c.before...)
			delete(h.counted, "v2")
			h.wait(time.Second)
			for range 2 {
				h.failOver()
				h.counted["v2"] = []plan.Epoch{5}
				h.hear(c.again...)
				h.wantBatches(c.want)
				delete(h.counted, "v2")
				h.wantBatches(c.want)
			}
		})
	}
}
