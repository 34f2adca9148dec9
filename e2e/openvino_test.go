package e2e

import (
	"math"
	"os"
	"os/exec"
	"path/filepath"
	goruntime "runtime"
	"strings"
	"testing"

	"kestrel/examples/onnx/plate"
	"kestrel/internal/node/runtime"
	"kestrel/oip"
)

func TestTheExampleOpenVINORunnerScoresAsONNXRuntimeDoesAndKeepsWhatItCompiles(t *testing.T) {
	if ownArch != "linux-amd64" {
		t.Skip("OpenVINO's plugin for the CPU is not installed on", goruntime.GOARCH)
	}
	needsONNX(t)
	dir, cache := t.TempDir(), t.TempDir()
	bundle := exec.Command("../examples/openvino/bundle", onnxInstalled("../openvino"), filepath.Join(dir, "vino"))
	needs(t, "OpenVINO", onnxExplain(bundle.CombinedOutput()), "run .ci/install-openvino, which needs micromamba")
	must(t, os.CopyFS(dir, os.DirFS(onnxExample+"v2")))
	text, err := os.ReadFile(filepath.Join(dir, runtime.SpecFile))
	must(t, err)
	load := func(fields string) (runtime.Model, error) {
		spec := strings.Replace(string(text), `"runtime": "onnx"`, `"runtime": "openvino", "runner": "vino"`+fields, 1)
		must(t, os.WriteFile(filepath.Join(dir, runtime.SpecFile), []byte(spec), 0o644))
		return runtime.Loading{Candidate: true, Cache: cache}.Load(t.Context(), dir, onnxNode)
	}
	judge := func(model runtime.Model, png []byte) runtime.Result {
		frame := runtime.NewFrame(oip.Tensor{Name: "image", Datatype: "BYTES", Shape: []int64{1}, Data: png})
		defer frame.Close()
		result, err := model.Judge(t.Context(), "A", frame)
		must(t, err)
		return result
	}
	reference := onnxLoad(t, onnxExample+"v2")
	for protocol, fields := range []string{"", `, "return": ["defective"]`} {
		model, err := load(fields)
		must(t, err)
		for i := range 20 {
			png := plate.PNG(i%2 == 0)
			if got, want := judge(model, png), judge(reference, png); math.Abs(float64(got.Score-want.Score)) > 1e-4 || len(got.Outputs) != protocol {
				t.Errorf("protocol %d gives %+v, and ONNX Runtime %+v", protocol+1, got, want)
			}
		}
		must(t, model.Close())
	}
	if compiled, _ := os.ReadDir(cache); len(compiled) != 1 {
		t.Errorf("the cache has %v", compiled)
	}
	text = []byte(strings.Replace(string(text), `"threads": 1`, `"device": "NPU"`, 1))
	if _, err := load(""); err == nil || !strings.Contains(err.Error(), "NPU") {
		t.Errorf("a device that is not there: %v", err)
	}
}
