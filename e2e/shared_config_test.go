package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

func TestANodeTakesItsNameFromTheEnvironmentAndItsTokenFromAFile(t *testing.T) {
	const name = "p01/l01/n3"
	r := up(t, setup{fleet: onePlant})
	r.run("fleet", "apply", r.file("three.yaml", r.fleetText("plants:\n  - {id: p01, lines: [{id: l01, nodes: 3}]}\n")))
	secret := filepath.Join(t.TempDir(), "join")
	shared := r.newcomer("{env: NODE_NAME}", fmt.Sprintf("{file: %q}", secret))
	node := func() *exec.Cmd {
		cmd := r.Command(t.Context(), "node", "--config", shared)
		cmd.Env = append(cmd.Environ(), "NODE_NAME="+name)
		return cmd
	}
	runCommand(t, node(), 1).says(secret, "no such file")
	must(t, os.WriteFile(secret, []byte(r.token("nodes", plan.JoinNode, "--plant", "p01")+"\n"), 0o600))
	r.keepRunning(node())
	r.awaitNode(name, func(n api.NodeDetail) bool { return n.State == health.Current && n.Version == "v1" })
}
