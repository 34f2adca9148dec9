package rollout_test

import (
	"flag"
	"fmt"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/hq/archive"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/modelstore"
	"kestrel/internal/plan"
)

var (
	ageReleases  = flag.Int("age-releases", 3000, "how many releases BenchmarkAgedState ships first")
	ageWithdrawn = flag.Int("age-withdrawn", 10, "how many in a hundred of those it rolls back")
	ageArchive   = flag.Bool("age-archive", true, "whether their past leaves the state")
)

// ageing is a fleet that ships one release after another, as its leader would decide them.
type ageing struct {
	b       *testing.B
	archive archive.Archive
	state   *rollout.State
	shipped int
}

func (a *ageing) check(err error) {
	a.b.Helper()
	if err != nil {
		a.b.Fatal(err)
	}
}

func (a *ageing) ship() {
	a.shipped++
	v := plan.Version(fmt.Sprint("r", a.shipped))
	req := rollout.NewRequest(rollout.PublishOf(v))
	req.ID = fmt.Sprint("request-", a.shipped)
	_, err := a.archive.For(a.b.Context(), a.state, req)
	a.check(err)
	a.state, _, err = a.state.Enact(req)
	a.check(err)
	if a.state = rollout.Ship(a.b, a.state, v, "'*'"); a.shipped*37%100 < *ageWithdrawn {
		a.state = rollout.Commit(a.b, a.state, rollout.Rollback{Version: v})
	}
}

func (a *ageing) moveToArchive() {
	for _, contents := range archive.Cut(a.state, a.state.Seq) {
		seal := rollout.Seal{After: a.state.Past.Through()}
		segment, err := a.archive.Write(a.b.Context(), a.state, contents)
		a.check(err)
		seal.Segments = append(seal.Segments, segment)
		a.state = rollout.Commit(a.b, a.state, seal, rollout.Release{File: segment.File.Digest, Segment: contents})
	}
}

// BenchmarkAgedState measures what a past costs HQ's rules.
func BenchmarkAgedState(b *testing.B) {
	store, err := modelstore.Open(b.TempDir())
	a := ageing{b: b, archive: archive.Archive{Store: store}, state: rollout.Founded(b, rollout.Grid(3, 2))}
	a.check(err)
	a.state.Runs.Current, a.state.Level = 1, 1
	for a.shipped < *ageReleases {
		if a.ship(); *ageArchive {
			a.moveToArchive()
		}
	}
	b.Run("release", func(b *testing.B) {
		for b.Loop() {
			next := a
			next.ship()
		}
	})
	b.Run("start", func(b *testing.B) {
		snapshot, err := a.state.Encode()
		a.check(err)
		for b.Loop() {
			_, err := rollout.DecodeState(snapshot)
			a.check(err)
		}
		b.ReportMetric(float64(len(snapshot)), "state-bytes")
		b.ReportMetric(float64(len(text(a.state.Plan("p1")))), "plan-bytes")
	})
	for name, query := range map[string]api.HistoryQuery{"history of a version": {Version: "r1", Limit: 50}, "search for nothing": {Search: "zebra", Limit: 50}} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, err := a.archive.Search(b.Context(), a.state, query)
				a.check(err)
			}
		})
	}
}
