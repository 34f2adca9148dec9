package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/node/runtime"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
	"kestrel/oip"
	"kestrel/runner"
	"kestrel/station"
)

// The probe is a model in a child process. A frame's first byte says what it does, and the rest numbers the part.
const (
	plainFrame = iota
	slowFrame
	poisonousFrame
	// slowPoison crashes the probe when the test says so: see Release.
	slowPoison
	hangingFrame
	// oldFrame is one that a probe with Picky fails on.
	oldFrame
	// defectFrame is rejected, unless the probe misses it.
	defectFrame
	// deadlyFrame kills the probe's node, as running out of memory would.
	deadlyFrame
)

const probeRunner, probeVersion = "kestrel-e2e-probe", "the probe, build 7"

type probe struct {
	// Takes is the time for a part, and Loads that for the load.
	Takes, Loads time.Duration
	Picky        bool
	// Hardy makes it survive a poisonousFrame, and Frail makes it die on everything but its three warm-up inputs.
	Hardy, Frail bool
	// MissesEvery makes it pass the defects whose number is a multiple of this.
	MissesEvery int
	// Log is a file that gets a line for each part scored.
	Log string
	// Gate is a file that holds each load up for as long as it exists. A load that waits writes into it.
	Gate string
	// Release is a folder. A probe that has a slowPoison makes a file there, and crashes once that is gone.
	Release string
	// Fault is a file that makes it refuse everything but its three warm-up inputs for as long as it exists.
	Fault string
	// OddNode names a node of the line on which every score is 0.1.
	OddNode string
	// Changed is a file. A probe that finds it at its load has another runner, under which every score is 0.1.
	Changed string
	// Leak is a file. Once it appears, a probe that was loaded before takes 200 ms for each part.
	Leak string
	// Size is the number of bytes in a frame; 4 by default.
	Size int
}

func init() {
	if filepath.Base(os.Args[0]) == probeRunner {
		runner.Version = probeVersion
		_ = runner.Serve(loadProbe)
		os.Exit(0)
	}
}

func loadProbe(order runner.Load) (runner.Infer, error) {
	var p probe
	node := os.Getppid()
	err := json.Unmarshal(order.Options, &p)
	time.Sleep(p.Loads)
	for {
		gate, err := os.OpenFile(p.Gate, os.O_WRONLY, 0)
		if err != nil {
			break
		}
		fmt.Fprint(gate, "waiting")
		gate.Close()
		time.Sleep(10 * time.Millisecond)
	}
	runs := 0
	_, noLeakAtLoad := os.Stat(p.Leak)
	_, unchanged := os.Stat(p.Changed)
	dir, _ := os.Getwd()
	return func(frame []byte) ([]float32, error) {
		runs++
		if _, err := os.Stat(p.Fault); err == nil && runs > 3 {
			return nil, errors.New("out of memory on the device")
		}
		switch {
		case unchanged == nil, p.OddNode != "" && strings.Contains(dir, "/"+p.OddNode+"/"):
			return []float32{0.1}, nil
		case frame[0] == slowFrame:
			time.Sleep(3 * time.Second)
		case frame[0] == poisonousFrame && !p.Hardy, p.Frail && runs > 3:
			os.Exit(1)
		case frame[0] == deadlyFrame:
			_ = syscall.Kill(node, syscall.SIGKILL)
			os.Exit(1)
		case frame[0] == slowPoison:
			for held, err := os.CreateTemp(p.Release, ""); err == nil; _, err = os.Stat(held.Name()) {
				time.Sleep(10 * time.Millisecond)
			}
			os.Exit(1)
		case frame[0] == hangingFrame:
			time.Sleep(time.Hour)
		case frame[0] == oldFrame && p.Picky:
			return nil, errors.New("no such camera")
		}
		if log, err := os.OpenFile(p.Log, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600); err == nil {
			fmt.Fprintf(log, "%d\n", frame)
			log.Close()
		}
		time.Sleep(p.Takes)
		if _, err := os.Stat(p.Leak); err == nil && noLeakAtLoad != nil {
			time.Sleep(200 * time.Millisecond)
		}
		if number := int(frame[2])<<8 | int(frame[3]); frame[0] == defectFrame && (p.MissesEvery == 0 || number%p.MissesEvery != 0) {
			return []float32{1}, nil
		}
		return []float32{0.25}, nil
	}, err
}

var installProbe = sync.OnceValue(func() error { return os.Symlink(binary, filepath.Join(filepath.Dir(binary), probeRunner)) })

// folder writes the model, and returns where.
func (p probe) folder(t testing.TB) string {
	t.Helper()
	dir := t.TempDir()
	options, err := json.Marshal(p)
	spec := fmt.Sprintf(`{"runtime": "e2e-probe", "file": "weights", "options": %s,
		"input": {"name": "x", "datatype": "UINT8", "shape": [%d]}, "output": {"name": "y", "reject_above": 0.5}}`, options, max(4, p.Size))
	err = errors.Join(err, installProbe(),
		os.WriteFile(filepath.Join(dir, "model.json"), []byte(spec), 0o644), os.WriteFile(filepath.Join(dir, "weights"), []byte(dir), 0o644))
	if err != nil {
		t.Fatal(err)
	}
	return dir
}

func (r *rig) publishProbe(version plan.Version, p probe) {
	r.t.Helper()
	r.run("model", "publish", p.folder(r.t), "--version", string(version))
}

// probeLine is the station of p01/l01, in a lab whose models are probes.
type probeLine struct {
	*rig
	client *station.Line
	urls   []string
	// overloaded lets a flow's parts be refused because too many are waiting.
	overloaded atomic.Bool

	mu     sync.Mutex
	serial int
	latest map[string]oip.Verdict
}

func (r *rig) probeLine() *probeLine {
	r.t.Helper()
	l := &probeLine{rig: r, latest: map[string]oip.Verdict{}}
	for _, node := range r.Nodes("p01/l01") {
		l.urls = append(l.urls, r.process(string(node)).URL)
	}
	var err error
	// The deadline is that of the rig's fleet.
	l.client, err = station.New(l.urls, station.Options{Line: "p01/l01", Deadline: time.Second, Timeout: patience})
	must(r.t, err)
	r.t.Cleanup(l.client.Close)
	return l
}

func (l *probeLine) next(kind byte) (part string, frame oip.Tensor) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.serial++
	data := []byte{kind, 1, byte(l.serial >> 8), byte(l.serial)}
	return strconv.Itoa(l.serial), oip.Tensor{Datatype: "UINT8", Shape: []int64{4}, Data: data}
}

func (l *probeLine) judge(kind byte) (oip.Verdict, error) {
	part, frame := l.next(kind)
	v, err := l.client.Judge(context.Background(), part, frame)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.latest[v.Node] = v
	return v, err
}

// flow sends frames of a kind until stop is called or the test ends, and fails the test if one gets no verdict.
func (l *probeLine) flow(kind byte, pace time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(l.t.Context())
	var parts sync.WaitGroup
	parts.Go(func() {
		for clock.Sleep(ctx, pace) {
			parts.Go(func() {
				if _, err := l.judge(kind); err != nil && (!l.overloaded.Load() || !strings.Contains(err.Error(), runtime.ErrBusy.Error())) {
					l.t.Errorf("an ordinary part: %v", err)
				}
			})
		}
	})
	stop = func() {
		cancel()
		parts.Wait()
	}
	l.t.Cleanup(stop)
	return stop
}

// keepBusy is a flow that always has two parts under way. A flow at the model's own pace would pile up after any stall.
func (l *probeLine) keepBusy() (stop func()) {
	ctx, cancel := context.WithCancel(l.t.Context())
	var stations sync.WaitGroup
	for range 2 {
		stations.Go(func() {
			for ctx.Err() == nil {
				if _, err := l.judge(plainFrame); err != nil {
					l.t.Errorf("an ordinary part: %v", err)
					return
				}
			}
		})
	}
	stop = func() {
		cancel()
		stations.Wait()
	}
	l.t.Cleanup(stop)
	return stop
}

// awaitVerdicts waits until each node has stamped a further part of the flow with the version.
func (l *probeLine) awaitVerdicts(version string) {
	l.t.Helper()
	l.mu.Lock()
	clear(l.latest)
	l.mu.Unlock()
	l.await(func() error {
		l.mu.Lock()
		defer l.mu.Unlock()
		for _, node := range l.Nodes(fleet.Everything) {
			if got := l.latest[string(node)].Version; got != version {
				return fmt.Errorf("%s stamps %q, want %s", node, got, version)
			}
		}
		return nil
	})
	l.step("the line serves %s", version)
}

// goRound takes one frame to each node in turn, as a simple station does, and returns the last error.
func (l *probeLine) goRound(kind byte) error {
	request, err := oip.NewRequest(l.next(kind))
	must(l.t, err)
	for _, url := range l.urls {
		if _, err = request.Send(l.t.Context(), &http.Transport{DisableKeepAlives: true}, url); err == nil {
			break
		}
	}
	return err
}

// loggedAnywhere counts the nodes whose log has the text.
func (l *probeLine) loggedAnywhere(text string) (nodes int) {
	for _, node := range l.Nodes(fleet.Everything) {
		nodes += min(1, l.logged(string(node), text))
	}
	return nodes
}
