package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/lab"
	"kestrel/internal/plan"
)

func TestGoodModelGoesToCanariesThenPlantByPlant(t *testing.T) {
	r := up(t, setup{fleet: `plants:
  - {id: p01, lines: [{id: l01, nodes: 2}, {id: l02, nodes: 1}]}
  - {id: p02, lines: [{id: l01, nodes: 2}]}
`})
	r.publish("v2", goodModel)
	began := []plan.Epoch{r.start("v2", "waves: [{on: [p01/l01]}, {on: [p01]}, {on: [p02]}]\n"+quickGate)}
	r.awaitRollout("v2", api.Done, 3)
	r.run("rollout", "wait", "v2")
	r.awaitServing("*", "v2")

	for _, entry := range r.history() {
		if entry.Action == api.ActionPass {
			began = append(began, entry.Epoch)
			if entry.By != api.ByGate || entry.Evidence == nil {
				t.Errorf("a wave passed without the gate's evidence: %+v", entry)
			}
		}
	}
	if len(began) != 4 {
		t.Fatalf("want a start and three passes, got the epochs %v", began)
	}
	for i, line := range []fleet.Scope{"p01/l01", "p01/l02", "p02/l01"} {
		for _, v := range r.verdicts(line, 0) {
			if v.Version == "v2" && v.Epoch < began[i] {
				t.Fatalf("%s served v2 at epoch %d, and its wave began at %d", v.Node, v.Epoch, began[i])
			}
		}
	}
	r.run("rollout", "explain", "v2").says("p02", "recall")
}

func TestBadModelIsRolledBackByItsGate(t *testing.T) {
	r := up(t, setup{fleet: twoPlants})
	r.publish("v2", badModel)
	r.start("v2", "waves: [{on: [p01]}, {on: [p02]}]\n"+quickGate)
	r.exits(1, "rollout", "wait", "v2")
	r.awaitRollout("v2", api.RolledBack, 1)
	r.rollBackAndWait("v2")
	r.awaitServing("*", "v1")
	r.neverServed("p02", "v2", 0)
	r.run("rollout", "explain", "v2").says("p01/l01", "recall")
}

// It runs alone, since the demo has the largest fleet.
func TestDemoTellsItsStoryAndLeavesNothingBehind(t *testing.T) {
	dir := t.TempDir()
	t.Cleanup(func() { checkLogs(t, dir) })
	demo := exec.CommandContext(t.Context(), binary, "demo", "--exit")
	demo.Env = append(os.Environ(), "TMPDIR="+dir)
	runCommand(t, demo, 0).says("/sign-in#", "every wave has passed", "rolled back by its gate", "p03 has judged no part with v4", "reference images", "No camera has had a verdict from v5",
		"and no part is missed", "sees hub-v1 on both nodes", "no node's epoch fell")

	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Errorf("the demo left %v", left)
	}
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
