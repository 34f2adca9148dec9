package archive

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel/internal/plan"
	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/platform/inorder"
	"kestrel/internal/site/ledger/coverage"
)

// filesAtOnce are asked for their ids at a time, since a disk answers many small reads together faster than in turn.
const filesAtOnce = 32

// Query says which records a search must meet. It may meet others too.
type Query struct {
	// Version, if set, is the one that gave their verdicts.
	Version plan.Version
	// Any has the ids and times, of which one must fit. Without any, all do.
	Any []Want
	// Clocks is needed for a Want with times. It must be safe for any goroutine.
	Clocks coverage.Clocks
}

// Want is an id in its normal form, and a range of time by a node's clock or the agents'. What is zero fits all.
type Want struct {
	ID       string
	From, To time.Time
}

// Snapshot is the log's entries at one moment. Those that expire later read as damaged.
type Snapshot struct {
	log      *Log
	segments []segment
}

// Snapshot does no I/O.
func (l *Log) Snapshot() Snapshot { return Snapshot{l, l.segmentsFrom(seglog.Position{})} }

// Between leaves out the segments before that of the first position, and after that of the second.
func (s Snapshot) Between(first, last seglog.Position) Snapshot {
	from, _ := find(s.segments, first)
	to, found := find(s.segments, last)
	if found {
		to++
	}
	return Snapshot{s.log, s.segments[from:to]}
}

// refreshed returns the same entries in the files that have them now. One that has been replaced could rule nothing out.
func (s Snapshot) refreshed() Snapshot {
	files, sealed, _ := s.log.parts()
	present := map[*file]bool{}
	for _, f := range files {
		present[f] = true
	}
	segments := slices.Clone(s.segments)
	for i, old := range segments {
		if present[old.file] {
			continue
		}
		if now, ok := segmentIn(old.end, sealed); ok && now.end.Offset >= old.end.Offset {
			segments[i].file, segments[i].group = now.file, now.group
		}
	}
	return Snapshot{s.log, segments}
}

// Search calls sift, on all cores, with the stretches of entries that may have records of the query. It calls use with the
// results, one at a time and in the log's order.
func Search[T any](ctx context.Context, s Snapshot, q Query, sift func([]seglog.Entry) T, use func(T) error) error {
	s = s.refreshed()
	chosen, err := s.choose(ctx, q)
	if err != nil {
		return err
	}
	s.segments = slices.DeleteFunc(s.segments, func(segment segment) bool {
		return segment.file != nil && !slices.Contains(chosen[segment.file][segment.group:][:groupsIn(segment.end)], true)
	})
	wanted := func(yield func(stretch) bool) {
		for next := range stretches(s.segments, seglog.Position{}) {
			if (next.file == nil || chosen[next.file][next.groupInFile()]) && !yield(next) {
				return
			}
		}
	}
	return inorder.Map(ctx, wanted, func(next stretch) (T, error) {
		entries, err := s.log.load(next)
		return sift(entries), err
	}, use)
}

// choose says of each group of each file whether to read it.
func (s Snapshot) choose(ctx context.Context, q Query) (map[*file][]bool, error) {
	chosen := map[*file][]bool{}
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(filesAtOnce)
	for _, segment := range s.segments {
		if f := segment.file; f != nil && chosen[f] == nil {
			groups := make([]bool, f.Groups)
			chosen[f] = groups
			workers.Go(func() error {
				err := f.choose(ctx, q, groups)
				if isDamage(err) || f.Blocks == nil {
					f.worn.Store(true)
					copy(groups, slices.Repeat([]bool{true}, len(groups)))
					return nil
				}
				return err
			})
		}
	}
	return chosen, workers.Wait()
}

func (f *file) choose(ctx context.Context, q Query, chosen []bool) (err error) {
	timesOfGroups := sync.OnceValues(f.times)
	byNodes := sync.OnceValue(func() func(from, to time.Time) span { return f.byNodes(q.Clocks) })
	if len(q.Any) == 0 {
		q.Any = []Want{{}}
	}
	ofVersion := f.timesOf(q.Version)
	var keys []key
	for _, want := range q.Any {
		wanted, dated := ofVersion, !want.From.IsZero() || !want.To.IsZero()
		if dated {
			wanted = wanted.within(byNodes()(want.From, want.To))
		}
		if wanted.empty() && (dated || q.Version != "") {
			continue
		}
		if keys, err = f.keysOf(keys[:0], want.ID); err != nil || ctx.Err() != nil {
			return err
		}
		for _, k := range keys {
			if dated || q.Version != "" {
				if times, err := timesOfGroups(); err != nil {
					return err
				} else if times[k.group()].within(wanted).empty() {
					continue
				}
			}
			chosen[k.group()] = true
		}
	}
	return nil
}

// keysOf appends a key for each group that may have the id, or for no id, for every group.
func (f *file) keysOf(keys []key, id string) ([]key, error) {
	if id != "" {
		return f.keys(keys, hashOf(id), hashOf(id)+1)
	}
	for group := range f.Groups {
		keys = append(keys, keyOf(0, group))
	}
	return keys, nil
}
