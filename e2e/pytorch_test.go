package e2e

import (
	bin "encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrel/internal/node/runtime"
	"kestrel/internal/platform/knownissue"
	"kestrel/oip"
)

// needsPyTorch puts the example runner beside the test's binary, behind a wrapper that chooses its Python.
func needsPyTorch(t *testing.T) (python string) {
	t.Helper()
	python, err := exec.LookPath(onnxInstalled("bin/python3"))
	if err != nil {
		python = "python3"
	}
	needs(t, "Python with PyTorch", onnxExplain(exec.Command(python, "-c", "import torch.export.passes").CombinedOutput()), onnxHowTo)
	script, err := filepath.Abs("../examples/pytorch/kestrel-pytorch")
	must(t, err)
	self, err := os.Executable()
	must(t, err)
	wrapper := fmt.Appendf(nil, "#!/bin/sh\nexec %q %q\n", python, script)
	must(t, os.WriteFile(filepath.Join(filepath.Dir(self), "kestrel-pytorch"), wrapper, 0o755))
	return python
}

func TestTheExamplePyTorchRunnerSpeaksBothProtocols(t *testing.T) {
	dir := t.TempDir()
	must(t, onnxExplain(exec.Command(needsPyTorch(t), "pytorch_models.py", dir).CombinedOutput()))
	const top = `{"name": "top", "datatype": "FP32", "shape": [2]}`
	describe := func(fields string) string {
		spec := `{"runtime": "pytorch", "output": {"name": "mean", "reject_above": 0.5}, ` + fields + `}`
		must(t, os.WriteFile(filepath.Join(dir, runtime.SpecFile), []byte(spec), 0o644))
		return dir
	}
	judge := func(model runtime.Model, inputs ...oip.Tensor) runtime.Result {
		frame := runtime.NewFrame(inputs...)
		defer frame.Close()
		result, err := model.Judge(t.Context(), "A", frame)
		must(t, err)
		return result
	}
	pixels, err := bin.Append(nil, bin.LittleEndian, []float32{0.25, 1})
	must(t, err)
	image := oip.Tensor{Name: "top", Datatype: "FP32", Shape: []int64{2}, Data: pixels}

	if got := judge(onnxLoad(t, describe(`"file": "one.pt2", "input": `+top)), image); !got.Reject || got.Score != 0.625 {
		t.Errorf("one input: %+v", got)
	}

	two := onnxLoad(t, describe(`"file": "two.pt2", "return": ["bright"], "inputs": [`+top+`, {"name": "side", "datatype": "UINT8", "shape": [1]}]`))
	got := judge(two, image, oip.Tensor{Name: "side", Datatype: "UINT8", Shape: []int64{1}, Data: []byte{1}})
	if got.Reject || got.Score != -0.375 || len(got.Outputs) != 1 || !slices.Equal(got.Outputs[0].Data, []byte{1, 0, 0, 0, 0, 0, 0, 0}) {
		t.Errorf("two inputs: %+v", got)
	}

	_, err = runtime.Load(t.Context(), describe(`"file": "one.pt2", "options": {"device": "cuda:99"}, "input": `+top), onnxNode)
	if err == nil || !strings.Contains(err.Error(), "CUDA") {
		t.Errorf("a GPU that is not there: %v", err)
	}
}

func TestACandidateThatWouldBeMisreadFailsItsLoadAndAGoodVersionDoesNot(t *testing.T) {
	dir := t.TempDir()
	must(t, onnxExplain(exec.Command(needsPyTorch(t), "pytorch_models.py", dir).CombinedOutput()))
	const classes = `"classes": ["background", "scratch"],`
	for _, c := range []struct {
		file          string
		size          int
		classes, want string
	}{
		{"dropout-eval", 2, "", ""}, {"norm-eval", 2, "", ""}, {"plain-train", 2, "", ""}, {"rows-eval", 6, classes, ""},
		{"dropout-train", 2, "", "call eval()"}, {"norm-train", 2, "", "call eval()"}, {"planes-eval", 6, classes, "has the shape [1 2 3]"},
	} {
		must(t, os.WriteFile(filepath.Join(dir, runtime.SpecFile), fmt.Appendf(nil, `{"runtime": "pytorch", "file": "%s.pt2", "options": {"threads": 1},
			"input": {"name": "x", "datatype": "FP32", "shape": [%d]}, "output": {"name": "y", %s "reduce": "max", "reject_above": 0.5}}`,
			c.file, c.size, c.classes), 0o644))
		model, err := runtime.LoadCandidate(t.Context(), dir, onnxNode)
		if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s as a candidate: got %v, want %q", c.file, err, c.want)
		}
		if err != nil {
			model = onnxLoad(t, dir)
		}
		must(t, model.Close())
	}
}

func TestAVersionWithTheStrictDecoderIsCheckedAtEveryLoad(t *testing.T) {
	dir := t.TempDir()
	must(t, onnxExplain(exec.Command(needsPyTorch(t), "pytorch_models.py", dir).CombinedOutput()))
	for _, c := range []struct{ file, classes, want string }{
		{"picture-dropout", "", "call eval()"}, {"picture-planes", `"classes": ["background", "scratch"],`, "has the shape [1 2 3]"},
	} {
		for _, decoder := range []string{"libjpeg-turbo", "strict"} {
			must(t, os.WriteFile(filepath.Join(dir, runtime.SpecFile), fmt.Appendf(nil, `{"runtime": "pytorch", "file": "%s.pt2", "decoder": %q, "options": {"threads": 1},
				"input": {"name": "x", "datatype": "FP32", "shape": [1, 1, 2, 3], "image": {"layout": "NCHW", "colors": "gray", "divide_by": 255}},
				"output": {"name": "y", %s "reduce": "max", "reject_above": 0.5}}`, c.file, decoder, c.classes), 0o644))
			model, err := runtime.Load(t.Context(), dir, onnxNode)
			if err == nil {
				must(t, model.Close())
			}
			if (err != nil) != (decoder == "strict") || err != nil && !strings.Contains(err.Error(), c.want) {
				t.Errorf("%s with %s: %v", c.file, decoder, err)
			}
		}
	}
}

func TestThePyTorchRunnerTellsTrainingModeFromEvalMode(t *testing.T) {
	var warnings strings.Builder
	command := exec.Command(needsPyTorch(t), "pytorch_modes.py", "../examples/pytorch/kestrel-pytorch")
	command.Stderr = &warnings
	if wrong, err := command.Output(); err != nil {
		t.Errorf("%v: %s", err, &warnings)
	} else if len(wrong) > 0 {
		t.Errorf("misjudged:\n%s", wrong)
	}
}

func TestAPyTorchExportThatAddsNoiseOnlyInTrainingIsRefused(t *testing.T) {
	dir := t.TempDir()
	must(t, onnxExplain(exec.Command(needsPyTorch(t), "pytorch_models.py", dir).CombinedOutput()))
	must(t, os.WriteFile(filepath.Join(dir, runtime.SpecFile), []byte(`{"runtime": "pytorch", "file": "noise-train.pt2",
		"input": {"name": "x", "datatype": "FP32", "shape": [2]}, "output": {"name": "y", "reduce": "max", "reject_above": 0.5}}`), 0o644))
	model, err := runtime.LoadCandidate(t.Context(), dir, onnxNode)
	if err == nil {
		must(t, model.Close())
	} else if !strings.Contains(err.Error(), "call eval()") {
		t.Fatal(err)
	}
	knownissue.Expect(t, err != nil, "a candidate that was exported without eval() loads, and gives random scores")
}

func TestAVersionThatIsNeverACandidateIsCheckedToo(t *testing.T) {
	dir := t.TempDir()
	must(t, onnxExplain(exec.Command(needsPyTorch(t), "pytorch_models.py", dir).CombinedOutput()))
	must(t, os.WriteFile(filepath.Join(dir, runtime.SpecFile), []byte(`{"runtime": "pytorch", "file": "dropout-train.pt2",
		"input": {"name": "x", "datatype": "FP32", "shape": [2]}, "output": {"name": "y", "reduce": "max", "reject_above": 0.5}}`), 0o644))
	knownissue.Expect(t, runtime.Check(dir) != nil, "an export in training mode can be published, and then be given to lines with --initial or --to")
}
