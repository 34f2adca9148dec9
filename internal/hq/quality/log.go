// Package quality keeps each version's recall and false rejects over time, and what withdrawn versions served. It does
// no I/O and reads no clock.
//
// Plants send a tally for each wave and each stretch of time, and a later one replaces the last. The leader's Collector
// gathers them, and about once a minute commits an Update. Every replica applies that to its Log.
package quality

import (
	"maps"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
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

// Log is what HQ has committed of the plants' tallies. It is never modified, and the zero value is empty.
type Log struct {
	Format int `json:"format"`
	// Tallies has those of the versions that are still counted.
	Tallies map[plan.Version]Plants `json:"tallies,omitempty"`
	// Unpaired has the comparisons that those have lost since they first came.
	Unpaired map[plan.Version]Plants `json:"unpaired,omitempty"`
	// Series has the figures of the others, in the order in which they began.
	Series []Series `json:"series,omitempty"`
	// Withdrawals is in the order of their epochs.
	Withdrawals []Withdrawal `json:"withdrawals,omitempty"`
}

// Series is one version's figures in one stage. Its periods are in the order of their beginnings.
type Series struct {
	Version plan.Version `json:"version"`
	Stage   api.Stage    `json:"stage"`
	Periods []Period     `json:"periods"`
	// Sums says which tallies the periods have. A rollback can bring the version back, and its plants then send those again.
	Sums map[fleet.PlantID]map[plan.Epoch]Sum `json:"sums,omitempty"`
}

// Sum is what a series has of one release in one plant: its waves, or its stretches up to a minute of their keys.
type Sum struct {
	Figures
	Until int64 `json:"until,omitempty"`
}

// Update has the tallies that have changed. They are whole, so an update that is lost or repeated does no harm.
type Update struct {
	Format  int            `json:"format"`
	Tallies []health.Tally `json:"tallies,omitempty"`
	// Dropped lists those whose parts are now in others.
	Dropped []health.Key `json:"dropped,omitempty"`
	// Unpaired replaces the log's, for each plant that it names.
	Unpaired map[plan.Version]Plants `json:"unpaired,omitempty"`
	// Ended lists the versions that are counted no longer.
	Ended       []plan.Version `json:"ended,omitempty"`
	Withdrawals []Withdrawal   `json:"withdrawals,omitempty"`
}

// Of returns what the update says of some versions' tallies.
func (u Update) Of(versions ...plan.Version) Update {
	chosen := plan.SetOf(versions...)
	of := Update{
		Format:  u.Format,
		Tallies: slices.DeleteFunc(slices.Clone(u.Tallies), func(t health.Tally) bool { return !chosen[t.Version] }),
		Dropped: slices.DeleteFunc(slices.Clone(u.Dropped), func(k health.Key) bool { return !chosen[k.Version] }),
	}
	for _, v := range versions {
		of.Unpaired = withPlants(of.Unpaired, v, u.Unpaired[v])
	}
	return of
}

// With returns the log after the update.
func (l Log) With(u Update) Log {
	next := Log{Format: Format, Tallies: map[plan.Version]Plants{}, Series: slices.Clone(l.Series)}
	next.Withdrawals = withWithdrawals(l.Withdrawals, u.Withdrawals, l.room(mostWithdrawals))
	for v, plants := range l.Tallies {
		next.Tallies[v] = maps.Clone(plants)
	}
	without := func(key health.Key) []health.Tally {
		return slices.DeleteFunc(slices.Clone(next.Tallies[key.Version][fleet.PlantID(key.Scope)]), func(t health.Tally) bool { return t.Key == key })
	}
	for _, key := range u.Dropped {
		if plants := next.Tallies[key.Version]; plants != nil {
			plants[fleet.PlantID(key.Scope)] = without(key)
		}
	}
	for i := range u.Tallies {
		t, id := &u.Tallies[i], fleet.PlantID(u.Tallies[i].Scope)
		if next.Tallies[t.Version] == nil {
			next.Tallies[t.Version] = Plants{}
		}
		next.Tallies[t.Version][id] = sorted(append(without(t.Key), *t))
	}
	next.Unpaired = maps.Clone(l.Unpaired)
	for v, plants := range u.Unpaired {
		next.Unpaired = withPlants(next.Unpaired, v, plants)
	}
	for _, v := range u.Ended {
		next.Series = withFigures(next.Series, v, next.compared(v))
		delete(next.Unpaired, v)
		delete(next.Tallies, v)
	}
	next.bound()
	return next
}

// withFigures adds a version's tallies to its series, which it may change in place.
func withFigures(all []Series, v plan.Version, plants Plants) []Series {
	// An upgraded agent counts its records again, and release 3 has counted the older ones already.
	counted := map[fleet.PlantID]time.Time{}
	for _, s := range all {
		if s.Version != v || s.Stage != api.StagePromoted {
			continue
		}
		for _, p := range s.Periods {
			for id := range p.Plants {
				counted[id] = p.To
			}
		}
	}
	for _, stage := range [...]api.Stage{api.StageRollout, api.StagePromoted} {
		s := Series{Version: v, Stage: stage, Sums: map[fleet.PlantID]map[plan.Epoch]Sum{}}
		i := slices.IndexFunc(all, func(s Series) bool { return s.Version == v && s.Stage == stage })
		if i >= 0 {
			s.Periods = slices.Clone(all[i].Periods)
			maps.Copy(s.Sums, all[i].Sums)
		}
		for _, id := range slices.Sorted(maps.Keys(plants)) {
			s.add(id, plants[id], counted[id])
		}
		slices.SortStableFunc(s.Periods, func(a, b Period) int { return a.From.Compare(b.From) })
		if s.Periods = join(s.Periods, time.Minute); i >= 0 {
			all[i] = s
		} else if len(s.Periods) > 0 {
			all = append(all, s)
		}
	}
	return all
}

// add appends a period for each of a plant's tallies of the stage. Those that the series has had give only what they have gained.
func (s *Series) add(id fleet.PlantID, tallies []health.Tally, counted time.Time) {
	tallies = slices.DeleteFunc(slices.Clone(tallies), func(t health.Tally) bool { return t.Span.Minutes == 0 || t.Wave > 0 != (s.Stage == api.StageRollout) })
	if len(tallies) == 0 {
		return
	}
	usual := map[bool]*health.Counts{false: {}, true: {}}
	for i := range tallies {
		usual[tallies[i].Held].Add(&tallies[i].Counts)
	}
	had, sums := s.Sums[id], map[plan.Epoch]Sum{}
	maps.Copy(sums, had)
	s.Sums[id] = sums
	// unmatched is what is left of each sum after the tallies that have come again.
	unmatched := maps.Clone(had)
	for i := range tallies {
		t := &tallies[i]
		f := figuresOf(t, usual[t.Held])
		if left, again := unmatched[t.Rollout]; again && (t.Wave > 0 || t.Stretch.From < left.Until) {
			gain := f.plus(left.negated())
			if gain.All[parts] < 0 || gain.All[labels] < 0 || gain.All[parts]+gain.All[labels] == 0 {
				unmatched[t.Rollout] = Sum{gain.negated(), left.Until}
				continue
			}
			f, unmatched[t.Rollout] = gain, Sum{Until: left.Until}
		}
		sums[t.Rollout] = Sum{sums[t.Rollout].plus(f), max(sums[t.Rollout].Until, t.Stretch.To())}
		if to := time.Unix(60*t.Span.To(), 0).UTC(); had != nil || to.After(counted) {
			s.Periods = append(s.Periods, Period{From: time.Unix(60*t.Span.From, 0).UTC(), To: to, Plants: map[fleet.PlantID]Figures{id: f}})
		}
	}
}

// bound keeps the log from growing for ever.
func (l *Log) bound() {
	l.Series = l.Series[max(0, len(l.Series)-l.room(mostSeries)):]
	ended := 0
	for i, s := range slices.Backward(l.Series) {
		if _, counted := l.Tallies[s.Version]; !counted {
			ended++
		}
		if len(s.Periods) > newPeriods+oldPeriods {
			l.Series[i].Periods = thin(s.Periods)
		}
		if ended > endedInFull {
			l.Series[i].Periods = join(s.Periods, whole)
		}
	}
}

// Only returns the log with the figures of just the chosen versions.
func (l Log) Only(chosen func(plan.Version) bool) Log {
	l.Series = slices.DeleteFunc(slices.Clone(l.Series), func(s Series) bool { return !chosen(s.Version) })
	l.Tallies = maps.Clone(l.Tallies)
	maps.DeleteFunc(l.Tallies, func(v plan.Version, _ Plants) bool { return !chosen(v) })
	return l
}
