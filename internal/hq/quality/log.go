// Package quality keeps each version's recall and false rejects over time, and pools the plants' counts after a
// promotion, and keeps what withdrawn versions served. It does no I/O and reads no clock.
//
// Plants send running totals. The leader's Collector gathers them, and about once a minute commits an Update. Every
// replica applies that to its Log, which has the totals, the fleet's watch, and what the totals gained in each period.
package quality

import (
	"maps"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// Format is the version of the encodings of Log and Update.
const Format = 1

// The bounds of a log.
const (
	// A series keeps its newest periods as they came, and joins the others until few enough are left.
	newPeriods, oldPeriods = 20, 30
	// The series of versions that are still counted are kept in full, and so are the newest of the rest. Each of the
	// others is joined into one period.
	endedInFull, mostSeries = 6, 200
)

// Log is what HQ has committed of the plants' totals. It is never modified, and the zero value is empty.
type Log struct {
	Format int `json:"format"`
	// Versions has the latest totals of the versions that are still counted.
	Versions map[plan.Version]Totals `json:"versions,omitempty"`
	// Series is in the order in which they began.
	Series []Series `json:"series,omitempty"`
	// Withdrawals is in the order of their epochs.
	Withdrawals []Withdrawal `json:"withdrawals,omitempty"`
}

// Totals is where one version's counting stands.
type Totals struct {
	Stage  api.Stage               `json:"stage"`
	Plants map[fleet.PlantID]Plant `json:"plants,omitempty"`
	Watch  gate.FleetWatch         `json:"watch,omitzero"`
}

// Series is one version's figures in one stage. Its periods are in order of time, and do not overlap.
type Series struct {
	Version plan.Version `json:"version"`
	Stage   api.Stage    `json:"stage"`
	Periods []Period     `json:"periods"`
}

// Update has the totals that have changed. They are whole, so an update that is lost or repeated does no harm.
type Update struct {
	Format int `json:"format"`
	// Time is the leader's wall clock.
	Time     time.Time               `json:"time"`
	Versions map[plan.Version]Totals `json:"versions,omitempty"`
	// Ended lists the versions that are counted no longer.
	Ended       []plan.Version `json:"ended,omitempty"`
	Withdrawals []Withdrawal   `json:"withdrawals,omitempty"`
}

// With returns the log after the update.
func (l Log) With(u Update) Log {
	next := Log{Format: Format, Versions: map[plan.Version]Totals{}, Series: slices.Clone(l.Series)}
	next.Withdrawals = withWithdrawals(l.Withdrawals, u.Withdrawals)
	maps.Copy(next.Versions, l.Versions)
	for _, v := range slices.Sorted(maps.Keys(u.Versions)) {
		before, totals := l.Versions[v], u.Versions[v]
		minute := u.Time.UTC().Truncate(time.Minute)
		gained := Period{From: minute, To: minute.Add(time.Minute), Plants: map[fleet.PlantID]Figures{}}
		plants := map[fleet.PlantID]Plant{}
		maps.Copy(plants, before.Plants)
		for id, plant := range totals.Plants {
			gain := plant.Total
			was, known := before.Plants[id]
			gain.Add(&was.Total, -1)
			if known && gain.Left != 0 {
				// A line has taken all its labels out of the sums, or brought them back. They belong to earlier periods.
				gain.Sums, gain.Classes = health.Sums{}, nil
			}
			if known && plant.Breaks != was.Breaks {
				gain = health.Tally{}
			}
			if figures := figuresOf(&gain); figures.All != (Counts{}) {
				gained.Plants[id] = figures
			}
			plants[id] = plant
		}
		totals.Plants = plants
		next.Versions[v] = totals
		if len(gained.Plants) > 0 {
			next.add(v, totals.Stage, gained)
		}
	}
	for _, v := range u.Ended {
		delete(next.Versions, v)
	}
	next.bound()
	return next
}

// add puts a period into its series.
func (l *Log) add(v plan.Version, stage api.Stage, p Period) {
	i := slices.IndexFunc(l.Series, func(s Series) bool { return s.Version == v && s.Stage == stage })
	if i < 0 {
		i, l.Series = len(l.Series), append(l.Series, Series{Version: v, Stage: stage})
	}
	l.Series[i].Periods = thin(insert(l.Series[i].Periods, p))
}

// bound keeps the log from growing for ever.
func (l *Log) bound() {
	l.Series = l.Series[max(0, len(l.Series)-mostSeries):]
	ended := 0
	for i, s := range slices.Backward(l.Series) {
		if _, counted := l.Versions[s.Version]; !counted {
			ended++
			if ended > endedInFull {
				l.Series[i].Periods = join(s.Periods, whole)
			}
		}
	}
}
