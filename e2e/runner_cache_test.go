package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	goruntime "runtime"
	"strings"
	"testing"
)

func TestADamagedCacheFailsOnlyOneLoad(t *testing.T) {
	if goruntime.GOOS != "linux" {
		t.Skip("only Linux takes a runner from a model's folder")
	}
	const node = "p01/l01/n1"
	l := up(t, setup{fleet: onePlant, model: probe{}.folder(t)}).probeLine()
	model := bundling(t, "caching", os.DevNull, ownArch)
	program := filepath.Join(model, "run", ownArch, probeRunner)
	script, err := os.ReadFile(program)
	must(t, err)
	must(t, os.WriteFile(program, []byte(strings.Replace(string(script), "exec", `[ ! -e "$KESTREL_CACHE/torn" ] && exec`, 1)), 0o644))
	l.run("runner", "allow", filepath.Join(model, "run"), "--name", "caching", "--reason", "test")
	l.run("model", "publish", model, "--version", "v2")
	l.run("rollback", "v1", "--to", "v2", "--reason", "test", "--wait")
	judges := func() error {
		if v, err := l.judgeAt(node, plainFrame); v.Version != "v2" {
			return fmt.Errorf("the node gives %+v, %w", v, err)
		}
		return nil
	}
	l.await(judges)
	l.kill(node)
	runners, _ := filepath.Glob(filepath.Join(l.config(node).Data, "models", "*", "files", "run"))
	if len(runners) != 1 {
		t.Fatalf("the node has the runners %v", runners)
	}
	must(t, os.WriteFile(filepath.Join(runners[0], "..", "..", "local", "cache", "torn"), nil, 0o600))
	l.boot(node)
	l.await(judges)
	must(t, l.hasLogged(node, "load failed"))
}
