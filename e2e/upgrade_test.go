package e2e

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// A node of an earlier release leaves its line whatever its mates do, so a kill stands for its restart.
// The rig fails the test if a part finds no node.
func TestTheUpgradeGuidesLoopKeepsALineServing(t *testing.T) {
	_, err := exec.LookPath("curl")
	needs(t, "curl", err, "apt-get install curl")
	loop := regexp.MustCompile("(?s)```sh\n(line=.*?)```").FindSubmatch(contentsOf(t, "../docs/upgrade.md"))
	if loop == nil {
		t.Fatal("the guide has no loop")
	}
	r := up(t, setup{fleet: threeNodes, loadMS: 4000})
	script := `ssh() { echo "restart $1"; read -r; }` + "\n" + `curl() { local args=("$@");`
	for i, node := range r.Nodes("p01/l01") {
		script += fmt.Sprintf(` args=("${args[@]/#"http://ipc%d:8000"/%s}");`, i+1, r.process(string(node)).URL)
	}
	script += ` [[ ${args[-1]} = http://127.* ]] || exit 9; command curl --noproxy '*' "${args[@]}"; }` + "\n"

	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	defer cancel()
	shell := exec.CommandContext(ctx, "bash", "-c", script+string(loop[1]))
	goOn, err := shell.StdinPipe()
	must(t, err)
	said, err := shell.StdoutPipe()
	must(t, err)
	must(t, shell.Start())
	var restarted []string
	for lines := bufio.NewScanner(said); lines.Scan(); {
		if number, ok := strings.CutPrefix(lines.Text(), "restart ipc"); ok {
			restarted = append(restarted, number)
			r.kill("p01/l01/n" + number)
			r.boot("p01/l01/n" + number)
			fmt.Fprintln(goOn)
		}
	}
	if err := shell.Wait(); err != nil || !slices.Equal(restarted, []string{"1", "2", "3"}) {
		t.Fatalf("the loop restarted %q: %v", restarted, err)
	}
	r.awaitWhole()
}

func TestANodesCameraPortNamesThePackagesBuildAsStatusDoes(t *testing.T) {
	const version = "3.0.0~test"
	packaged := filepath.Join(t.TempDir(), "kestrel")
	build := exec.Command("go", "build", "-ldflags=-s -w -X kestrel/internal/platform/build.packaged="+version, "-o", packaged, "kestrel/cmd/kestrel")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	must(t, onnxExplain(build.CombinedOutput()))
	r := up(t, setup{fleet: onnxOneNode, binary: packaged})
	webCall(t, http.DefaultClient, http.MethodGet, r.process("p01/l01/n1").URL+"/v2", nil).is(http.StatusOK, `"version":"`+version+`"`)
	r.run("status").says("kestrel " + version)
}
