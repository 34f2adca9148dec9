package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	goruntime "runtime"
	"strings"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/health"
)

const ownArch = goruntime.GOOS + "-" + goruntime.GOARCH

// bundling is a probe whose runner, a script in the folder "run", notes each of its starts in a file.
func bundling(t *testing.T, name, starts, arch string) (model string) {
	t.Helper()
	model = probe{}.folder(t)
	spec, err := os.ReadFile(filepath.Join(model, "model.json"))
	must(t, err)
	must(t, os.WriteFile(filepath.Join(model, "model.json"), []byte(strings.Replace(string(spec), "{", `{"runner": "run", `, 1)), 0o644))
	must(t, os.MkdirAll(filepath.Join(model, "run", arch), 0o755))
	script := fmt.Sprintf("#!/bin/sh\necho %s $KESTREL_BUNDLED >> %s\nexec %s\n", name, starts, filepath.Join(filepath.Dir(binary), probeRunner))
	must(t, os.WriteFile(filepath.Join(model, "run", arch, probeRunner), []byte(script), 0o644))
	return model
}

func TestAVersionBringsItsRunnerAndADamagedOneNeverStarts(t *testing.T) {
	if goruntime.GOOS != "linux" {
		t.Skip("only Linux takes a runner from a model's folder")
	}
	const node = "p01/l01/n1"
	starts := filepath.Join(t.TempDir(), "starts")
	l := up(t, setup{fleet: onePlant, model: probe{}.folder(t)}).probeLine()
	model := bundling(t, "sound", starts, ownArch)
	runner := filepath.Join(model, "run")
	l.exits(1, "model", "publish", model, "--version", "v2").says("kestrel runner allow")
	l.exits(2, "runner", "allow", model, "--name", "probe-7", "--reason", "test").says("not a runner's folder")
	operator := l.configWith(l.OperatorConfig(), l.run("token", "create", "anna", "--role", "operator").stdout)
	l.exits(1, "runner", "allow", runner, "--name", "probe-7", "--reason", "test", "--config", operator).says("admin")
	l.run("runner", "allow", runner, "--name", "probe-7", "--reason", "test")
	l.run("model", "publish", model, "--version", "v2")
	l.run("runner", "list").says("probe-7", "yes", "v2")
	l.run("model", "show", "v2").says("probe-7")

	stop := l.flow(plainFrame, 50*time.Millisecond)
	l.start("v2", atOnce+neverPassingGate)
	l.awaitVerdicts("v2")
	l.promote("v2")
	stop()
	l.awaitNode(node, func(n api.NodeDetail) bool { return n.Runner == "probe-7" && n.Arch == health.Arch(ownArch) })

	l.kill(node)
	stored, _ := filepath.Glob(filepath.Join(l.config(node).Data, "models", "*", "files", "run", ownArch, probeRunner))
	if len(stored) != 1 {
		t.Fatalf("the node has the runners %v", stored)
	}
	script, err := os.ReadFile(stored[0])
	must(t, err)
	must(t, os.WriteFile(stored[0], []byte(strings.Replace(string(script), "sound", "wrong", 1)), 0o700))
	l.boot(node)
	l.await(func() error {
		if v, err := l.judgeAt(node, plainFrame); v.Version != "v2" {
			return fmt.Errorf("the node gives %+v, %w", v, err)
		}
		return nil
	})
	if ran, _ := os.ReadFile(starts); strings.Count(string(ran), "sound 1\n") < 3 || strings.Contains(string(ran), "wrong") {
		t.Errorf("these have started:\n%s", ran)
	}

	l.run("runner", "forbid", "probe-7", "--reason", "test").says("withdraws nothing", "v2")
	l.exits(1, "model", "tune", "v2", "--version", "v3", "--reject-above", "0.4").says("forbidden")
}

func TestANodeNeverRunsTheHostsRunnerInPlaceOfAVersionsOwn(t *testing.T) {
	other := string(health.LinuxARM64)
	if ownArch == other {
		other = string(health.LinuxAMD64)
	}
	l := up(t, setup{fleet: onePlant, model: probe{}.folder(t)}).probeLine()
	model := bundling(t, "other", os.DevNull, other)
	l.run("runner", "allow", filepath.Join(model, "run"), "--name", "other", "--reason", "test")
	l.run("model", "publish", model, "--version", "v2")
	if goruntime.GOOS == "linux" {
		l.run("rollout", "plan", l.rolloutFile("v2", atOnce+neverPassingGate)).says("p01/l01/n1", "no program for "+ownArch)
	}
	l.flow(plainFrame, 50*time.Millisecond)
	l.start("v2", atOnce+neverPassingGate)
	l.awaitRollout("v2", api.Cancelled, 1)
	l.awaitVerdicts("v1")
}
