package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/lab"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/platform/clock"
	"kestrel/oip"
	"kestrel/station"
)

// rhythms give the time from one part to the next, at 40 parts a second.
var rhythms = map[string]func(part int) time.Duration{
	"steady": func(int) time.Duration { return 25 * time.Millisecond },
	"uneven": func(int) time.Duration { return 10*time.Millisecond + rand.N(30*time.Millisecond) },
	// The line stops for 3 s after each 5 s.
	"stopping": func(part int) time.Duration {
		if part%200 == 0 {
			return 3 * time.Second
		}
		return 25 * time.Millisecond
	},
}

// BenchmarkScoringReferences has one line with default settings score 1,500 references, with models in child processes that
// take one part at a time. It reports how long that takes, and the parts that reach the station after 80 ms meanwhile. For
// comparison it counts those of a twin line without references. Each case takes minutes: run it with -benchtime 1x.
func BenchmarkScoringReferences(b *testing.B) {
	for _, c := range []struct {
		nodes, ms int
		rhythm    string
	}{
		{5, 20, "steady"}, {5, 45, "steady"}, {5, 45, "uneven"}, {5, 45, "stopping"}, {5, 65, "steady"}, {3, 45, "steady"}, {2, 30, "steady"}, {1, 15, "steady"},
	} {
		b.Run(fmt.Sprintf("%dx%dms-%s", c.nodes, c.ms, c.rhythm), func(b *testing.B) {
			for b.Loop() {
				if err := timeScoring(b, c.nodes, probe{Takes: time.Duration(c.ms) * time.Millisecond}, rhythms[c.rhythm]); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(0, "ns/op")
		})
	}
}

func timeScoring(b *testing.B, nodes int, model probe, rhythm func(int) time.Duration) (err error) {
	const limit = 4 * time.Minute
	ctx, dir := b.Context(), b.TempDir()
	options := lab.Options{Binary: binary, Dir: dir, Fleet: filepath.Join(dir, "fleet.yaml"), Model: model.folder(b)}
	if err := os.WriteFile(options.Fleet, fmt.Appendf(nil, "plants: [{id: p01, lines: [{id: l01, nodes: %d}, {id: l02, nodes: %[1]d}]}]", nodes), 0o644); err != nil {
		return err
	}
	l, err := lab.Up(ctx, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, l.Down()) }()
	count, stop, err := sendProbeParts(l.Traffic().Plants[0].Lines[0], rhythm)
	if err != nil {
		return err
	}
	defer stop()
	countTwin, stopTwin, err := sendProbeParts(l.Traffic().Plants[0].Lines[1], rhythm)
	if err != nil {
		return err
	}
	defer stopTwin()
	rollout, err := l.WriteRollout("v2", "waves: [{on: ['*'], shadow: true}, {on: ['*']}]\n"+neverPassingGate)
	if err != nil {
		return err
	}
	for _, args := range [][]string{
		importFrames(b, l, defectFrame, 0, 1500), {"model", "publish", model.folder(b), "--version", "v2"}, {"rollout", "start", rollout},
	} {
		if _, err := l.Run(ctx, args...); err != nil {
			return err
		}
	}
	count()
	countTwin()
	began := clock.Now()
	var scored int64
	for ; clock.Now() < began+limit; time.Sleep(time.Second) {
		var status api.SiteStatus
		out, err := l.Run(ctx, "plant", "status", "-o", "json", "--config", l.PlantConfig("p01"))
		if err != nil || json.Unmarshal(out, &status) != nil || len(status.Scoring) == 0 {
			continue
		}
		if scored = status.Scoring[0].Counts.Scored(); status.Scoring[0].Outcome != health.ReferencesScoring {
			break
		}
	}
	took := clock.Now() - began
	parts, late, extra := count()
	_, twinLate, twinExtra := countTwin()
	b.ReportMetric(took.Seconds(), "seconds")
	for unit, n := range map[string]int64{"scored": scored, "parts": parts, "late": late, "twin-late": twinLate, "resent": extra, "twin-resent": twinExtra} {
		b.ReportMetric(float64(n), unit)
	}
	return nil
}

// sendProbeParts plays the station of a line. count returns, since its last call, the parts, those that were
// late or had no verdict, and the requests beyond one a part.
func sendProbeParts(to traffic.Line, rhythm func(int) time.Duration) (count func() (parts, late, extra int64), stop func(), err error) {
	var urls []string
	for _, node := range to.Nodes {
		urls = append(urls, node.URL)
	}
	var parts, late, requests atomic.Int64
	line, err := station.New(urls, station.Options{Line: string(to.ID), Trace: func(string, string) func(oip.Verdict, error) {
		requests.Add(1)
		return func(oip.Verdict, error) {}
	}})
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	var sending sync.WaitGroup
	sending.Go(func() {
		for part, due := 1, clock.Now(); clock.Sleep(ctx, due-clock.Now()); part, due = part+1, due+rhythm(part) {
			sending.Go(func() {
				parts.Add(1)
				sent := clock.Now()
				_, err := line.Judge(context.Background(), strconv.Itoa(part), oip.Tensor{Datatype: "UINT8", Shape: []int64{4}, Data: []byte{plainFrame, 0, 0, 0}})
				if err != nil || clock.Now()-sent > fleet.DefaultSettings().VerdictDeadline {
					late.Add(1)
				}
			})
		}
	})
	count = func() (int64, int64, int64) {
		n := parts.Swap(0)
		return n, late.Swap(0), requests.Swap(0) - n
	}
	return count, func() {
		cancel()
		sending.Wait()
		line.Close()
	}, nil
}
