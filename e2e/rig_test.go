package e2e

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	goruntime "runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/lab"
	"kestrel/internal/lab/check"
	"kestrel/internal/lab/network"
	"kestrel/internal/lab/tap"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/lab/virtual"
	"kestrel/internal/node/runtime"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/durable"
)

// Small fleets.
const (
	onePlant  = "plants:\n  - {id: p01, lines: [{id: l01, nodes: 2}]}\n"
	twoPlants = onePlant + "  - {id: p02, lines: [{id: l01, nodes: 2}]}\n"
)

// Models. They differ so much that a gate decides in seconds. The good one rejects about as many parts as the first,
// so that it trips no wire.
var (
	firstModel = runtime.Sim{Recall: 0.80, FalseRejectRate: 0.10}
	goodModel  = runtime.Sim{Recall: 0.92, FalseRejectRate: 0.002}
	badModel   = runtime.Sim{Recall: 0.60, FalseRejectRate: 0.002}
)

const (
	smallModel = 100_000
	// shortAge is a health_max_age that a test can wait out, and that a loaded machine can still keep to.
	shortAge = 8 * time.Second
)

// setup says which lab a test needs. Only fleet is required.
type setup struct {
	// fleet is the fleet file without its settings.
	fleet string
	// maxAge is health_max_age; five minutes by default.
	maxAge time.Duration
	// settings are further ones, such as "uplink_cap: 1Mbps".
	settings string
	// defaults leaves out all settings, also the long deadline.
	defaults bool
	// first replaces firstModel.
	first *runtime.Sim
	// size and loadMS are those of the first model, which is simulated.
	size   int64
	loadMS int
	// model is the folder of a first model that is not simulated. No cameras run then.
	model string
	// traffic changes what the cameras and quality labs send.
	traffic func(*traffic.Options)
	// binary is a copy of kestrel to run instead, so that a test can choose the programs beside it.
	binary string
	// alone keeps other labs from running beside this one.
	alone bool
	// browser says that the test starts one.
	browser bool
}

// browsers has a place for each core. A browser needs one, where a lab needs a third.
var browsers = make(chan struct{}, goruntime.GOMAXPROCS(0))

// rig is a running lab under traffic. Its methods fail the test instead of returning an error.
type rig struct {
	*lab.Watched
	t       *testing.T
	setup   setup
	began   time.Time
	cameras *cameras
	started map[plan.Version]bool

	logStations sync.Once
	// views has the last status that view has returned at each of the fleet's epochs.
	views sync.Map
}

// up starts a lab, and makes the test parallel. When the test ends it checks the verdicts and the logs, and stops the lab.
func up(t *testing.T, s setup) *rig {
	t.Helper()
	if !s.alone && virtual.Current() == nil {
		t.Parallel()
	}
	if s.browser {
		browsers <- struct{}{}
		t.Cleanup(func() { <-browsers })
	}
	dir := t.TempDir()
	r := &rig{t: t, setup: s, began: time.Now(), started: map[plan.Version]bool{}}
	options := lab.Options{Binary: cmp.Or(s.binary, binary), Dir: dir, Fleet: filepath.Join(dir, "fleet.yaml"), Model: cmp.Or(s.model, filepath.Join(dir, "models", "v1"))}
	options.Simulator = virtual.Current()
	must(t, os.WriteFile(options.Fleet, []byte(r.fleetText(s.fleet)), 0o644))
	if s.model == "" {
		must(t, runtime.WriteSim(options.Model, seeded(loading(*cmp.Or(s.first, &firstModel), s.loadMS), "v1"), cmp.Or(s.size, smallModel)))
	}
	t.Cleanup(func() { checkLogs(t, dir) })
	l, err := lab.Up(t.Context(), options)
	must(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			r.describe()
		}
		must(t, l.Down())
	})
	r.Watched = &lab.Watched{Lab: l}
	if s.model == "" {
		r.startCameras()
	}
	return r
}

// fleetText gives a fleet its settings. The deadline is long, so that a loaded machine still gives second opinions.
func (r *rig) fleetText(fleet string) string {
	if r.setup.defaults {
		return fleet
	}
	return fmt.Sprintf("settings: {health_max_age: %s, verdict_deadline: 1s, %s}\n%s", cmp.Or(r.setup.maxAge, 5*time.Minute), r.setup.settings, fleet)
}

func seeded(sim runtime.Sim, version plan.Version) runtime.Sim {
	sim.Seed = cmp.Or(sim.Seed, string(version))
	return sim
}

// loading returns the model with a load that takes at least this long.
func loading(sim runtime.Sim, ms int) runtime.Sim {
	sim.LoadMS = ms
	return sim
}

// except returns the model with a change in one scope.
func except(sim runtime.Sim, override runtime.Override) runtime.Sim {
	sim.Overrides = append(slices.Clone(sim.Overrides), override)
	return sim
}

// step logs what the test does next, with its age.
func (r *rig) step(format string, args ...any) {
	r.t.Helper()
	r.t.Logf("%5.1fs %s", time.Since(r.began).Seconds(), fmt.Sprintf(format, args...))
}

// file writes a file into the lab's folder, and returns its path.
func (r *rig) file(name, text string) string {
	r.t.Helper()
	path := filepath.Join(r.Dir(), name)
	must(r.t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, []byte(text), 0o644)))
	return path
}

// await waits until check passes.
func (r *rig) await(check func() error) {
	r.t.Helper()
	must(r.t, lab.Await(r.t.Context(), patience, func(context.Context) error { return check() }))
}

// always runs the check at this pace until the test ends, and fails the test at its first error.
func (r *rig) always(pace time.Duration, check func(context.Context) error) {
	ctx := r.t.Context()
	var watcher sync.WaitGroup
	r.t.Cleanup(watcher.Wait)
	watcher.Go(func() {
		for clock.Sleep(ctx, pace) {
			if err := check(ctx); err != nil {
				r.t.Error(err)
				return
			}
		}
	})
}

// process returns the lab's view of one replica, agent or node.
func (r *rig) process(name string) lab.Process {
	r.t.Helper()
	s, err := r.Status(r.t.Context())
	must(r.t, err)
	i := slices.IndexFunc(s.Processes, func(p lab.Process) bool { return p.Name == name })
	if i < 0 {
		r.t.Fatalf("the lab has no %s", name)
	}
	return s.Processes[i]
}

func (r *rig) kill(targets ...string)   { r.t.Helper(); r.fault("kill", r.Kill, targets) }
func (r *rig) boot(targets ...string)   { r.t.Helper(); r.fault("start", r.Start, targets) }
func (r *rig) freeze(targets ...string) { r.t.Helper(); r.fault("pause", r.Pause, targets) }
func (r *rig) thaw(targets ...string)   { r.t.Helper(); r.fault("resume", r.Resume, targets) }
func (r *rig) wipe(targets ...string)   { r.t.Helper(); r.fault("wipe", r.Wipe, targets) }

func (r *rig) fault(name string, do func(context.Context, ...string) error, targets []string) {
	r.t.Helper()
	r.step("lab %s %s", name, strings.Join(targets, " "))
	must(r.t, do(r.t.Context(), targets...))
}

// cut holds all bytes to and from the target until it heals.
func (r *rig) cut(target string) {
	r.t.Helper()
	r.step("lab cut %s", target)
	must(r.t, r.Cut(r.t.Context(), target, lab.Both, lab.Blackhole))
}

func (r *rig) heal(target string) {
	r.t.Helper()
	r.step("lab heal %s", target)
	must(r.t, r.Heal(r.t.Context(), target))
}

// link returns what has crossed a plant's link so far.
func (r *rig) link(plant fleet.PlantID) network.Counters {
	r.t.Helper()
	links, err := r.Links(r.t.Context())
	must(r.t, err)
	return links[plant]
}

// tapped returns every message that has crossed a plant's link since the first call.
func (r *rig) tapped(plant fleet.PlantID) []tap.Message {
	r.t.Helper()
	page, err := r.Tap(r.t.Context(), plant, 0)
	if err != nil || page.First != 0 {
		r.t.Fatalf("the tap has lost %d messages: %v", page.First, err)
	}
	return page.Messages
}

// logged counts the lines of a process's log that have the text.
func (r *rig) logged(name, text string) int {
	r.t.Helper()
	if virtual.Current() != nil {
		r.t.Fatal("in virtual time a log lacks what timers write, so this test needs real processes")
	}
	log, err := os.ReadFile(r.process(name).Log)
	must(r.t, err)
	return strings.Count(string(log), text)
}

// awaitSaved waits until a file in a machine's data folder has the words. A machine acts on news before it has saved it.
func (r *rig) awaitSaved(name, file string, words ...string) {
	r.t.Helper()
	path := filepath.Join(r.process(name).Data, file)
	r.await(func() error {
		text, err := os.ReadFile(path)
		if err == nil && !hasAll(string(text), words) {
			return fmt.Errorf("%s has not saved %q in %s", name, words, file)
		}
		return err
	})
}

// awaitMemory waits until what a node or agent has on its disk passes the check.
func awaitMemory[T any](r *rig, name string, check func(T) bool) {
	r.t.Helper()
	file := durable.Register{Path: filepath.Join(r.process(name).Data, "memory"), Format: 2}
	r.await(func() error {
		var memory T
		err := file.Load(&memory)
		if err == nil && !check(memory) {
			return fmt.Errorf("%s has saved %.2000s", name, fmt.Sprintf("%+v", memory))
		}
		return err
	})
}

// awaitWhole waits until every replica takes part and HQ sees every node as current.
func (r *rig) awaitWhole() {
	r.t.Helper()
	must(r.t, r.AwaitWhole(r.t.Context()))
}

// describe logs the fleet's state after a failure.
func (r *rig) describe() {
	ctx, cancel := context.WithTimeout(context.Background(), 15*time.Second)
	defer cancel()
	for _, args := range [][]string{{"status"}, {"history", "--limit", "12"}} {
		out, err := r.Run(ctx, args...)
		r.t.Logf("kestrel %s:\n%s%v", args[0], out, err)
	}
}

// checkLogs fails the test on a race or a panic in any process. If the test has failed, it shows the end of each log.
func checkLogs(t *testing.T, dir string) {
	logs := map[string]string{}
	_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && (entry.Name() == "log" || filepath.Base(filepath.Dir(path)) == ".lab" && filepath.Ext(path) == ".log") {
			text, _ := os.ReadFile(path)
			logs[strings.TrimPrefix(path, dir)] = string(text)
		}
		return nil
	})
	var tails []string
	for name, text := range logs {
		if crash := check.Crash(text); crash != "" {
			t.Errorf("%s:\n%.8000s", name, crash)
		}
		if lines := strings.Split(strings.TrimSpace(text), "\n"); text != "" {
			tails = append(tails, name+"\n  "+strings.Join(lines[max(0, len(lines)-8):], "\n  "))
		}
	}
	if t.Failed() {
		slices.Sort(tails)
		t.Log("the logs end:\n" + strings.Join(tails, "\n"))
	}
}
