package gate

import (
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// A line has at most MaxWindows windows in a wave, however long it lasts and whatever a clock says: beyond that they lengthen.
const (
	WindowLength = 10 * time.Minute
	MaxWindows   = 48
)

// Period is ten minutes of production in a wave.
type Period struct {
	Wave   int   `json:"wave"`
	Window int64 `json:"window"`
}

// WindowOf numbers the ten minutes that a time lies in.
func WindowOf(t time.Time) int64 { return int64(uint64(t.Unix()) / uint64(WindowLength/time.Second)) }

// Windows holds one line's counters in one rollout. It can be saved as JSON.
type Windows []*window

// window is a period doubled Level times. All of a wave's windows have the same level.
type window struct {
	Period
	Level uint8 `json:"level,omitempty"`
	Counter
}

// At returns the counter for a period's parts. It is valid until the next call.
func (w *Windows) At(p Period) *Counter {
	level, inWave := uint8(0), 0
	for _, c := range slices.Backward(*w) {
		if c.Wave != p.Wave {
			continue
		}
		if c.Window == p.Window>>c.Level {
			return &c.Counter
		}
		level, inWave = c.Level, inWave+1
	}
	if inWave >= MaxWindows {
		w.lengthen(p.Wave)
		return w.At(p)
	}
	c := &window{Period: Period{p.Wave, p.Window >> level}, Level: level}
	*w = append(*w, c)
	return &c.Counter
}

// lengthen doubles a wave's windows. They end up as the shortest that fit its parts, in whatever order those came.
func (w *Windows) lengthen(wave int) {
	longer := map[int64]*window{}
	for _, c := range slices.Backward(*w) { // the newest of a pair keeps its runs, which may yet grow
		if c.Wave != wave {
			continue
		}
		c.Window, c.Level = c.Window>>1, c.Level+1
		if twin := longer[c.Window]; twin != nil {
			twin.Counts.Add(&c.Counts)
		} else {
			longer[c.Window] = c
		}
	}
	*w = slices.DeleteFunc(*w, func(c *window) bool { return c.Wave == wave && longer[c.Window] != c })
}

// AppendTallies appends a tally for each window.
func (w *Windows) AppendTallies(to []health.Tally, line fleet.LineID, rollout plan.Epoch) []health.Tally {
	for _, c := range *w {
		to = append(to, health.Tally{Key: health.Key{Line: line, Rollout: rollout, Wave: c.Wave, Window: c.Window, Level: c.Level}, Counts: c.Counts})
	}
	return to
}
