package e2e

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"kestrel/internal/health"
)

const (
	leftSlowVersion = "restarting a good version"
	// uncomparedGate leaves the promoted version without second opinions.
	uncomparedGate = "gate: {min_soak: 1h, max_late_fraction: off, max_recall_drop: off, min_recall: 0.5}\n"
)

// slowedLine returns a line that has promoted v2 over the fallback, and whose leak has begun.
func slowedLine(t *testing.T, fallback, leaking probe, gate string) *probeLine {
	t.Helper()
	l := up(t, setup{fleet: onePlant, model: fallback.folder(t)}).probeLine()
	stop := l.flow(plainFrame, 25*time.Millisecond)
	l.publishProbe("v2", leaking)
	l.start("v2", atOnce+gate)
	l.awaitVerdicts("v2")
	l.promote("v2")
	stop()
	l.overloaded.Store(true)
	must(t, os.WriteFile(leaking.Leak, nil, 0o600))
	return l
}

func TestAPromotedVersionThatSlowsDownIsRestartedWhileItsFallbackJudges(t *testing.T) {
	t.Parallel()
	for name, gate := range map[string]string{"with second opinions": neverPassingGate, "without": uncomparedGate} {
		t.Run(name, func(t *testing.T) {
			l := slowedLine(t, probe{}, probe{Leak: filepath.Join(t.TempDir(), "leak")}, gate)
			stop := l.flow(plainFrame, 25*time.Millisecond)
			l.await(func() error {
				if nodes := l.loggedAnywhere(leftSlowVersion); nodes < len(bothNodes) {
					return fmt.Errorf("%d nodes have left v2", nodes)
				}
				return nil
			})
			l.awaitVerdicts("v2")
			stop()
			l.overloaded.Store(false)
			l.flow(plainFrame, 25*time.Millisecond)
			l.awaitNoMarks()
		})
	}
}

func TestTheFallbackOfASlowVersionMarksItsVerdicts(t *testing.T) {
	dir := t.TempDir()
	leak, gate := filepath.Join(dir, "leak"), filepath.Join(dir, "gate")
	l := slowedLine(t, probe{MissesEvery: 1}, probe{Leak: leak, Gate: gate}, uncomparedGate)
	must(t, os.WriteFile(gate, nil, 0o600))
	l.flow(plainFrame, 25*time.Millisecond)
	l.awaitVerdicts("v1")
	for _, node := range bothNodes {
		if v, err := l.judgeAt(node, defectFrame); err != nil || !v.Reinspect {
			t.Errorf("%s gave a defect %+v, %v", node, v, err)
		}
	}
	l.awaitWarning(health.StandIn)
	must(t, os.Remove(gate))
	l.awaitVerdicts("v2")
	l.awaitNoMarks()
}

func TestASlowVersionStaysIfItsFallbackWouldDoNoBetter(t *testing.T) {
	t.Parallel()
	for name, picky := range map[string]bool{"the machine is slow": false, "the fallback fails on the line's frames": true} {
		t.Run(name, func(t *testing.T) {
			leak := filepath.Join(t.TempDir(), "leak")
			fallback := probe{Picky: true}
			if !picky {
				fallback = probe{Leak: leak}
			}
			l := slowedLine(t, fallback, probe{Leak: leak}, uncomparedGate)
			l.flow(oldFrame, 25*time.Millisecond)
			time.Sleep(20 * time.Second) // twice what a node waits
			if nodes := l.loggedAnywhere(leftSlowVersion); nodes > 0 {
				t.Errorf("%d nodes have left v2", nodes)
			}
		})
	}
}

// killOrder returns the oom_score_adj of each of a node's runners, oldest first.
func (r *rig) killOrder(node string) (adjustments []string) {
	all, err := procfs.AllProcs()
	must(r.t, err)
	parent, byStart := r.process(node).PID, map[uint64]string{}
	for _, p := range all {
		if stat, err := p.Stat(); err == nil && stat.PPID == parent {
			text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/oom_score_adj", p.PID))
			byStart[stat.Starttime] = strings.TrimSpace(string(text))
		}
	}
	for _, start := range slices.Sorted(maps.Keys(byStart)) {
		adjustments = append(adjustments, byStart[start])
	}
	return adjustments
}

func TestAModelThatDoesNotServeIsTheFirstToBeKilledForMemory(t *testing.T) {
	const node = "p01/l01/n1"
	own, err := os.ReadFile("/proc/self/oom_score_adj")
	must(t, err)
	kept, first := strings.TrimSpace(string(own)), "1000"
	gate := filepath.Join(t.TempDir(), "gate")
	must(t, os.WriteFile(gate, nil, 0o600))
	l := up(t, setup{fleet: onnxOneNode, model: probe{}.folder(t)}).probeLine()
	awaitOrder := func(when string, want ...string) {
		l.await(func() error {
			if got := l.killOrder(node); !slices.Equal(got, want) {
				return fmt.Errorf("%s, the runners have %q", when, got)
			}
			return nil
		})
	}
	l.flow(plainFrame, 100*time.Millisecond)
	l.publishProbe("v2", probe{Gate: gate})
	l.start("v2", atOnce+neverPassingGate)
	awaitOrder("while v2 loads", kept, first)
	must(t, os.Remove(gate))
	l.awaitVerdicts("v2")
	awaitOrder("while v2 serves", first, kept)
	l.run("rollback", "v2")
	l.awaitVerdicts("v1")
	awaitOrder("after the rollback", kept)
}
