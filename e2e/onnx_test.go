package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"kestrel/examples/onnx/plate"
	"kestrel/internal/api"
	"kestrel/internal/plan"
	"kestrel/oip"
	"kestrel/station"
)

const (
	onnxExample = "../examples/onnx/"
	onnxNode    = "p01/l01/n1"
	onnxHowTo   = "run .ci/install-onnx, which needs micromamba"
	onnxOneNode = "plants:\n  - {id: p01, lines: [{id: l01, nodes: 1}]}\n"
)

// onnxInstalled returns the path of a file that .ci/install-onnx installs.
func onnxInstalled(name string) string {
	home, _ := os.UserHomeDir()
	cache, set := os.LookupEnv("XDG_CACHE_HOME")
	if !set {
		cache = filepath.Join(home, ".cache")
	}
	return filepath.Join(cache, "kestrel/onnx", name)
}

func onnxExplain(out []byte, err error) error {
	if err != nil {
		return fmt.Errorf("%w: %s", err, bytes.TrimSpace(out))
	}
	return nil
}

// onnxBuild puts a program beside the test binary, where nodes look for runners and `go test` cleans up.
func onnxBuild(pkg string) (string, error) {
	path := filepath.Join(filepath.Dir(binary), filepath.Base(pkg))
	return path, onnxExplain(exec.Command("go", "build", "-o", path, pkg).CombinedOutput())
}

var onnxRunner = sync.OnceValue(func() error {
	program, err := onnxBuild("kestrel/cmd/kestrel-onnx")
	if err != nil {
		return err
	}
	// If the link leads nowhere, the runner may still find a library that the system has.
	_ = os.Symlink(onnxInstalled("lib/libonnxruntime.so.1"), filepath.Join(filepath.Dir(program), "libonnxruntime.so.1"))
	return onnxExplain(exec.Command(program, "--version").CombinedOutput())
})

func needsONNX(t testing.TB) {
	t.Helper()
	needs(t, "a C compiler and ONNX Runtime", onnxRunner(), onnxHowTo)
}

func (r *rig) onnxPublish(version plan.Version) {
	r.t.Helper()
	r.run("model", "publish", onnxExample+string(version), "--version", string(version))
}

// childrenNamed returns the children of a process that run the program, and whose folder has the file.
func childrenNamed(parent int, program, file string) (pids []int) {
	stats, _ := filepath.Glob("/proc/[0-9]*/stat")
	running := regexp.MustCompile(fmt.Sprintf(`^(\d+) \(%s\) [^Z] %d `, program, parent))
	for _, path := range stats {
		stat, _ := os.ReadFile(path)
		if match := running.FindSubmatch(stat); match != nil {
			if _, err := os.Stat(filepath.Dir(path) + "/cwd/" + file); err == nil {
				pid, _ := strconv.Atoi(string(match[1]))
				pids = append(pids, pid)
			}
		}
	}
	return pids
}

// onnxAwaitChildren waits until onnxNode has so many runners whose model's folder has the file.
func (r *rig) onnxAwaitChildren(file string, want int) (pids []int) {
	r.t.Helper()
	parent := r.process(onnxNode).PID
	r.await(func() error {
		if pids = childrenNamed(parent, "kestrel-onnx", file); len(pids) != want {
			return fmt.Errorf("%s has the runners %v with %s, want %d", onnxNode, pids, file, want)
		}
		return nil
	})
	return pids
}

func TestONNXExampleRollsOutTheBetterModelAndRollsBackTheWorse(t *testing.T) {
	needsONNX(t)
	program, err := onnxBuild("kestrel/examples/onnx/camera")
	must(t, err)
	// The example's camera cannot tell a starved node from one that hangs, so no part may time out.
	r := up(t, setup{fleet: onePlant, model: onnxExample + "v1", alone: true})
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	camera := exec.CommandContext(ctx, program, "--config", r.PlantConfig("p01"), "--rate", "100",
		"--line", "l01="+r.process("p01/l01/n1").URL+","+r.process("p01/l01/n2").URL)
	var printed strings.Builder
	camera.Stdout, camera.Stderr, camera.Cancel = &printed, &printed, func() error { return camera.Process.Signal(os.Interrupt) }
	must(t, camera.Start())

	start := func(version plan.Version) {
		r.onnxPublish(version)
		r.run("rollout", "start", onnxExample+string(version)+".yaml")
	}
	start("v2")
	r.awaitRollout("v2", api.Done, 0)
	start("v3")
	r.awaitRollout("v3", api.RolledBack, 0, "recall")
	r.run("rollback", "v3", "--wait")

	stop()
	_ = camera.Wait() // it was interrupted
	if total := regexp.MustCompile(`total \d+ parts  v1: \d+  v2: \d+  late \d+  unjudged 0 `); !total.MatchString(printed.String()) {
		t.Errorf("want every part judged, by v1 and then v2:\n%s", &printed)
	}
}

// The line has one node and the station never asks twice, so only the node's own retry can give these verdicts.
func TestONNXRunnerThatDiesOrFreezesCostsOneRetry(t *testing.T) {
	needsONNX(t)
	t.Parallel()
	for name, signal := range map[string]syscall.Signal{"killed": syscall.SIGKILL, "frozen": syscall.SIGSTOP} {
		t.Run(name, func(t *testing.T) {
			r := up(t, setup{fleet: onnxOneNode, model: onnxExample + "v1"})
			judge := r.onnxStation()
			r.onnxPublish("v2")
			r.start("v2", atOnce+neverPassingGate)
			r.await(func() error {
				if version := judge(); version != "v2" {
					return errors.New("the node serves " + version)
				}
				return nil
			})
			must(t, syscall.Kill(r.onnxAwaitChildren("model.onnx.data", 1)[0], signal))
			// A signal takes a moment, in which a part may still get through.
			for parts, began := 1, time.Now(); ; parts, began = parts+1, time.Now() {
				if judge() == "v1" {
					r.step("the fallback judged part %d in %s", parts, time.Since(began))
					break
				} else if parts == 100 {
					t.Fatal("v2 still serves")
				}
			}
			r.onnxAwaitChildren("model.onnx.data", 0)
		})
	}
}

func TestONNXRunnerIsReplacedWhileIdleAndDiesWithItsNode(t *testing.T) {
	needsONNX(t)
	r := up(t, setup{fleet: onnxOneNode, model: onnxExample + "v1"})
	must(t, syscall.Kill(r.onnxAwaitChildren("model.onnx", 1)[0], syscall.SIGKILL))
	r.await(func() error {
		if r.logged(onnxNode, "msg=loaded") < 2 {
			return errors.New("the node has not loaded its model again")
		}
		return nil
	})
	second := r.onnxAwaitChildren("model.onnx", 1)[0]
	must(t, syscall.Kill(second, syscall.SIGSTOP))
	r.kill(onnxNode)
	r.await(func() error {
		// A zombie has no working directory.
		if _, err := os.Stat(fmt.Sprintf("/proc/%d/cwd", second)); err == nil {
			return errors.New("the frozen runner has outlived its node")
		}
		return nil
	})
}

// onnxStation returns a function that has the node judge a plate at the first attempt, and returns the version.
func (r *rig) onnxStation() func() string {
	line, err := station.New([]string{r.process(onnxNode).URL}, station.Options{
		Line:     "p01/l01",
		Deadline: patience, Timeout: patience,
		Trace: func(part, _ string) func(oip.Verdict, error) {
			return func(_ oip.Verdict, err error) {
				if err != nil {
					r.t.Errorf("part %s: %v", part, err)
				}
			}
		},
	})
	must(r.t, err)
	r.t.Cleanup(line.Close)
	serial := 0
	return func() string {
		serial++
		verdict, err := line.Judge(r.t.Context(), strconv.Itoa(serial), oip.Bytes(plate.PNG(false)))
		must(r.t, err)
		return verdict.Version
	}
}
