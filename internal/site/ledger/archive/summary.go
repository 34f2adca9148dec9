package archive

import (
	"math"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/site/ledger/coverage"
)

// summary says what a sealed file holds. It is all of the file that stays in memory.
type summary struct {
	// Segments has the end of each segment, in the order of their groups.
	Segments []seglog.Position `json:"segments"`
	Blocks   coverage.Map      `json:"blocks"`
	// Versions has the times of each version's verdicts.
	Versions map[plan.Version]span `json:"versions"`
	// Clocks has the extremes of each boot's clock.
	Clocks map[uint64]extremes `json:"clocks"`
	// Keys counts the entries in the buckets of ids.
	Keys int `json:"keys"`
	// Groups counts those of all segments.
	Groups int `json:"groups"`
}

func newSummary() *summary {
	return &summary{Blocks: coverage.Map{}, Versions: map[plan.Version]span{}, Clocks: map[uint64]extremes{}}
}

func (s *summary) buckets() int { return s.Keys/perBucket + 1 }

func (s *summary) extents() int { return s.Groups + 1 + s.buckets() }

// span is a range of Unix milliseconds by the nodes' clocks, with both ends included.
type span struct {
	From int64 `json:"from"`
	To   int64 `json:"to"`
}

var (
	never  = span{math.MaxInt64, math.MinInt64}
	always = span{math.MinInt64, math.MaxInt64}
)

func (s span) with(other span) span { return span{min(s.From, other.From), max(s.To, other.To)} }

func (s span) within(other span) span { return span{max(s.From, other.From), min(s.To, other.To)} }

func (s span) empty() bool { return s.From > s.To }

// extremes are the blocks of a boot at which its node's clock was furthest behind and furthest ahead.
type extremes struct {
	Node   fleet.NodeID   `json:"node"`
	Behind coverage.Point `json:"behind"`
	Ahead  coverage.Point `json:"ahead"`
}

func (s *summary) noteVersion(v plan.Version, times span) {
	if known, ok := s.Versions[v]; ok {
		times = times.with(known)
	}
	s.Versions[v] = times
}

func (s *summary) noteClock(boot uint64, e extremes) {
	start := func(p coverage.Point) time.Time { return p.Sealed.Add(-p.Uptime) }
	known, ok := s.Clocks[boot]
	if ok && start(known.Behind).Before(start(e.Behind)) {
		e.Behind = known.Behind
	}
	if ok && start(known.Ahead).After(start(e.Ahead)) {
		e.Ahead = known.Ahead
	}
	s.Clocks[boot] = e
}

// addBlock returns the times of the block's records.
func (s *summary) addBlock(h part.Header, records []part.Record) span {
	s.Blocks.Add(h, records)
	s.noteClock(h.Boot, extremes{h.Node, coverage.PointOf(h), coverage.PointOf(h)})
	all, run := never, never
	for i := range records {
		at := records[i].Time.UnixMilli()
		run = run.with(span{at, at})
		if i == len(records)-1 || records[i+1].Version != records[i].Version {
			s.noteVersion(records[i].Version, run)
			all, run = all.with(run), never
		}
	}
	return all
}

func (s *summary) addFile(other *summary) {
	s.Segments = append(s.Segments, other.Segments...)
	s.Keys += other.Keys
	s.Groups += other.Groups
	s.Blocks.Merge(other.Blocks)
	for v, times := range other.Versions {
		s.noteVersion(v, times)
	}
	for boot, e := range other.Clocks {
		s.noteClock(boot, e)
	}
}

// timesOf returns the times of a version's verdicts, or for no version, of all records.
func (s *summary) timesOf(version plan.Version) span {
	all := never
	for v, times := range s.Versions {
		if version == "" || v == version {
			all = all.with(times)
		}
	}
	return all
}

// byNodes returns the function that gives the nodes' times of all records that may lie in a range, by their node's clock or
// by the agents'.
func (s *summary) byNodes(clocks coverage.Clocks) func(from, to time.Time) span {
	var earlier, later time.Duration
	for boot, e := range s.Clocks {
		for _, at := range [...]coverage.Point{e.Behind, e.Ahead} {
			wrong := clocks(e.Node, boot, at)
			if wrong.Unknown {
				return func(_, _ time.Time) span { return always }
			}
			from, to := wrong.Span(at.Sealed)
			earlier, later = max(earlier, at.Sealed.Sub(from)), max(later, to.Sub(at.Sealed))
		}
	}
	return func(from, to time.Time) span {
		times := always
		if !from.IsZero() {
			times.From = from.Add(-later).UnixMilli()
		}
		if !to.IsZero() {
			times.To = to.Add(earlier).UnixMilli()
		}
		return times
	}
}
