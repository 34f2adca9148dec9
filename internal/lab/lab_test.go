package lab_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/cli"
	"kestrel/internal/lab"
	"kestrel/internal/lab/bench"
	"kestrel/internal/lab/keeper"
	"kestrel/internal/node/runtime"
)

const (
	patience = 2 * time.Minute
	// asKestrel makes the test binary play kestrel. All that a test starts inherits it.
	asKestrel  = "KESTREL_LAB_TEST_CHILD"
	node       = "p01/l01/n1"
	smallFleet = "plants: [{id: p01, lines: [{id: l01, nodes: 2}]}]\n"
)

var binary string

func TestMain(m *testing.M) {
	binary, _ = os.Executable()
	switch {
	case os.Getenv(asKestrel) == "":
		os.Setenv(asKestrel, "1")
		os.Setenv("GORACE", "atexit_sleep_ms=0")
		os.Exit(m.Run())
	case os.Args[1] == "own":
		_, err := lab.Up(context.Background(), optionsIn(os.Args[2]))
		fmt.Println(err)
		time.Sleep(patience)
	default:
		os.Exit(cli.Main())
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func optionsIn(dir string) lab.Options {
	return lab.Options{Binary: binary, Dir: dir, Fleet: filepath.Join(dir, "fleet.yaml"), Model: filepath.Join(dir, "model")}
}

func prepare(t *testing.T, fleet string) lab.Options {
	options, sim := optionsIn(t.TempDir()), runtime.DefaultSim()
	must(t, os.WriteFile(options.Fleet, []byte(fleet), 0o644))
	must(t, runtime.WriteSim(options.Model, sim, 10_000))
	return options
}

func nodeProcess(t *testing.T, l *lab.Lab) lab.Process {
	t.Helper()
	s, err := l.Status(t.Context())
	must(t, err)
	return s.Processes[slices.IndexFunc(s.Processes, func(p lab.Process) bool { return p.Name == node })]
}

// awaitNoProcess waits until no command line mentions the folder. A zombie has none.
func awaitNoProcess(t *testing.T, dir string) {
	t.Helper()
	must(t, lab.Await(t.Context(), patience, func(context.Context) error {
		paths, _ := filepath.Glob("/proc/[0-9]*/cmdline")
		for _, path := range paths {
			if line, _ := os.ReadFile(path); strings.Contains(string(line), dir) {
				return fmt.Errorf("%q still runs", line)
			}
		}
		return nil
	}))
}

func TestFaultsOnARunningLab(t *testing.T) {
	t.Parallel()
	ctx, options := t.Context(), prepare(t, smallFleet+"lab: {lan: 1Gbps}\nsettings: {health_max_age: 3s}\n")
	l, err := lab.Up(ctx, options)
	must(t, err)
	defer func() { must(t, l.Down()) }()
	if _, err := lab.Up(ctx, options); err == nil || !strings.Contains(err.Error(), "is running") {
		t.Errorf("a second lab in one folder: %v", err)
	}
	if err := l.Kill(ctx, node, "p09"); !errors.Is(err, lab.ErrBadInput) || nodeProcess(t, l).State != keeper.Running {
		t.Errorf("an unknown name must change nothing: %v", err)
	}

	before := nodeProcess(t, l)
	must(t, l.Pause(ctx, node))
	if state := nodeProcess(t, l).State; state != keeper.Paused {
		t.Errorf("after a pause: %s", state)
	}
	must(t, l.Resume(ctx, node))
	must(t, l.Wipe(ctx, node))
	if files, _ := os.ReadDir(before.Data); len(files) > 0 || nodeProcess(t, l).PID != 0 || syscall.Kill(before.PID, 0) == nil {
		t.Errorf("after a wipe: %v, %+v", files, nodeProcess(t, l))
	}
	must(t, l.Start(ctx, node))
	conn, err := net.Dial("tcp", strings.TrimPrefix(before.URL, "http://"))
	must(t, err)
	conn.Close()

	awaitUnknown := func(want int) {
		t.Helper()
		must(t, l.AwaitFleet(ctx, patience, func(s api.FleetView) error {
			if s.Totals.Unknown != want {
				return fmt.Errorf("HQ has %+v, want %d unknown", s.Totals, want)
			}
			return nil
		}))
	}
	must(t, l.AwaitWhole(ctx))
	must(t, l.Split(ctx, lab.Reset, node))
	awaitUnknown(1)
	must(t, l.Cut(ctx, "p01", lab.ToHQ, lab.Blackhole))
	awaitUnknown(2)
	s, err := l.Status(ctx)
	must(t, err)
	if len(s.Cuts) != 2 || s.Cuts[0] != (lab.CutStatus{Name: "p01", Direction: lab.ToHQ, Style: lab.Blackhole}) || s.Plants[0].BytesToPlant < 10_000 {
		t.Errorf("status: %+v, %+v", s.Cuts, s.Plants)
	}
	must(t, l.Heal(ctx, "p01"))
	awaitUnknown(0)

	old, err := l.Leader(ctx)
	must(t, err)
	must(t, l.Cut(ctx, old, lab.Both, lab.Blackhole))
	must(t, lab.Await(ctx, patience, func(ctx context.Context) error {
		if leader, err := l.Leader(ctx); err != nil || leader == old {
			return errors.Join(err, errors.New("no new leader"))
		}
		return nil
	}))

	must(t, l.Down())
	awaitNoProcess(t, options.Dir)
	if err := l.Kill(ctx, node); !errors.Is(err, lab.ErrDown) {
		t.Errorf("a fault in a lab that is down: %v", err)
	}
}

func TestLabDiesWithItsOwner(t *testing.T) {
	t.Parallel()
	options := prepare(t, smallFleet)
	owner := exec.CommandContext(t.Context(), binary, "own", options.Dir)
	out, err := owner.StdoutPipe()
	must(t, errors.Join(err, owner.Start()))
	if line, _ := bufio.NewReader(out).ReadString('\n'); line != "<nil>\n" {
		t.Fatal(line)
	}
	l, err := lab.Open(options.Dir)
	must(t, errors.Join(err, l.Pause(t.Context(), "p01/site/1"), owner.Process.Kill()))
	_ = owner.Wait()
	awaitNoProcess(t, options.Dir)
}

func TestFailedStartSaysWhyAndLeavesNothing(t *testing.T) {
	t.Parallel()
	options := prepare(t, smallFleet)
	sim := runtime.DefaultSim()
	// The second round also shows that a lab replaces the files of the one before.
	for want, override := range map[string]runtime.Override{
		"p01/l01/n2 failed to load": {Scope: "p01/l01/n2", LoadFails: new(true)},
		"p01/l01/n2 has ended":      {Scope: "p01/l01/n2", LoadKills: new(true)},
	} {
		sim.Overrides = []runtime.Override{override}
		must(t, runtime.WriteSim(options.Model, sim, 10_000))
		if l, err := lab.Up(t.Context(), options); err == nil {
			t.Errorf("the lab came up, and went down with %v", l.Down())
		} else if !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
		awaitNoProcess(t, options.Dir)
	}
}

func TestUpOverwritesNoFileOfTheUser(t *testing.T) {
	options := prepare(t, smallFleet)
	mine := filepath.Join(options.Dir, "p01.yaml")
	must(t, os.WriteFile(mine, []byte("mine"), 0o644))
	_, err := lab.Up(t.Context(), options)
	if text, _ := os.ReadFile(mine); !errors.Is(err, lab.ErrBadInput) || string(text) != "mine" {
		t.Errorf("%v; the file holds %q", err, text)
	}
}

func benchSetup(t *testing.T) bench.Setup {
	return bench.Setup{
		Binary: binary, Dir: t.TempDir(), Plants: 1, Nodes: 3, Size: 1e5,
		Link: "20Mbps", RTT: 30 * time.Millisecond, Queue: 100 * time.Millisecond, Rate: 20, ImageSize: 100, Logf: t.Logf,
	}
}

func TestRollbackBenchmark(t *testing.T) {
	t.Parallel()
	result, err := bench.Rollback{Setup: benchSetup(t), Runs: 1, Fault: "kill", OneSlot: true, Load: 200 * time.Millisecond}.Run(t.Context())
	must(t, err)
	// Two nodes of the three must have loaded before the last one can leave the bad version.
	if result.WorstMS < 200 || result.Verdicts == 0 {
		t.Errorf("%+v", result)
	}
}

func TestDeliveryBenchmark(t *testing.T) {
	t.Parallel()
	setup := benchSetup(t)
	setup.Size = 6e6
	result, err := bench.Delivery{Setup: setup, Fault: "kill"}.Run(t.Context())
	must(t, err)
	if result.OverWire < 1 || result.OverSize < 1 || result.OverSize >= 2 || len(result.Struck) != 2 {
		t.Errorf("%+v", result)
	}
}
