package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrel/internal/node/runtime"
	"kestrel/internal/plan"
)

// exampleWith returns a copy of the ONNX example's first model, with a text in its model.json replaced.
func exampleWith(t *testing.T, old, replacement string) string {
	t.Helper()
	dir := t.TempDir()
	must(t, os.CopyFS(dir, os.DirFS(onnxExample+"v1")))
	spec := filepath.Join(dir, runtime.SpecFile)
	must(t, os.WriteFile(spec, []byte(strings.Replace(string(contentsOf(t, spec)), old, replacement, 1)), 0o644))
	return dir
}

func withProvider(t *testing.T, provider string) string {
	t.Helper()
	return exampleWith(t, `"threads": 1`, fmt.Sprintf(`"provider": %q, "cpu_fallback": true, "provider_options": {"device_type": "GPU"}`, provider))
}

// The library that the tests use is built for the CPU alone.
func TestAProviderThatDoesNotWorkFailsTheLoad(t *testing.T) {
	needsONNX(t)
	for _, provider := range []string{"cuda", "tensorrt", "openvino"} {
		_, err := runtime.Load(t.Context(), withProvider(t, provider), onnxNode)
		if err == nil || !strings.Contains(err.Error(), "the provider "+provider+" does not work on this machine") {
			t.Errorf("%s: %v", provider, err)
		}
	}
}

func TestARolloutNamesTheLinesThatLackItsRunner(t *testing.T) {
	needsONNX(t)
	bin := t.TempDir()
	install := func(name, program string) {
		must(t, os.Symlink(filepath.Join(filepath.Dir(binary), program), filepath.Join(bin, name)))
	}
	must(t, os.WriteFile(filepath.Join(bin, "kestrel"), contentsOf(t, binary), 0o755))
	install("kestrel-onnx", "kestrel-onnx")
	r := up(t, setup{
		fleet: "plants:\n  - {id: p01, lines: [{id: l01, nodes: 1}, {id: l02, nodes: 1}]}\n",
		model: onnxExample + "v1", binary: filepath.Join(bin, "kestrel"),
	})
	awaitPlan := func(version plan.Version, want string) {
		t.Helper()
		file := r.rolloutFile(version, atOnce+neverPassingGate)
		r.await(func() error {
			out, err := r.Command(t.Context(), "rollout", "plan", file).CombinedOutput()
			said := strings.Join(strings.Fields(string(out)), " ")
			if err != nil || !strings.Contains(said, want) || want == "" && strings.Contains(said, "cannot run") {
				return fmt.Errorf("want %q and no refusal in:\n%s", want, out)
			}
			return nil
		})
	}
	r.onnxPublish("v2")
	awaitPlan("v2", "")

	r.run("model", "publish", exampleWith(t, `"onnx"`, `"other"`), "--version", "v3")
	awaitPlan("v3", "v3 cannot run on 2 lines: p01/l01, p01/l02. It needs a working kestrel-other")
	install("kestrel-other", "kestrel-onnx")
	awaitPlan("v3", "")

	r.run("model", "publish", withProvider(t, "cuda"), "--version", "v4")
	want := "v4 cannot run on 2 lines: p01/l01, p01/l02. It needs a working kestrel-onnx with the provider cuda"
	awaitPlan("v4", want)
	started := r.exits(0, "rollout", "start", r.rolloutFile("v4", atOnce+neverPassingGate))
	if said := strings.Join(strings.Fields(started.stdout+started.stderr), " "); !strings.Contains(said, want) {
		t.Errorf("start said %s", said)
	}
}
