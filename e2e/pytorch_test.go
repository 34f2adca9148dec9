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

	"kestrel/internal/health"
	"kestrel/internal/node/runtime"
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
		random        bool
	}{
		{"dropout-eval", 2, "", "", false}, {"norm-eval", 2, "", "", false}, {"plain-train", 2, "", "", false}, {"rows-eval", 6, classes, "", false},
		{"dropout-train", 2, "", "call eval()", false}, {"norm-train", 2, "", "call eval()", true}, {"noise-train", 2, "", "call eval()", false},
		{"column-eval", 2, "", "", false}, {"mask-eval", 2, "", "", true}, {"planes-eval", 6, classes, "has the shape [1 2 3]", false},
		{"clamp-eval", 2, "", "between 0 and 0.4", false}, {"learns-eval", 2, "", "changes the model's total", false}, {"counts-eval", 2, "", "", false},
		{"scratch-eval", 2, "", "", false}, {"remembers-eval", 2, "", "changes the model's part", false},
		{"slices", 2, "", "", false}, {"late-slice", 2, "", "changes the model's rows", false},
		{"slices-decomposed", 2, "", "", false}, {"late-slice-decomposed", 2, "", "changes the model's rows", false},
		{"calibrated-eval", 2, "", "changes the model's highest", false}, {"scratch-lookup-eval", 2, "", "", false},
		{"views-eval", 2, "", "changes the model's ends", false}, {"debug-eval", 2, "", "", false}, {"camera-long", 2, "", "", false},
		{"learns-half", 2, "", "changes the model's total", false}, {"learns-into-slices-eval", 2, "", "changes the model's 0.total", false},
		{"background-eval", 2, "", "changes the model's level", false},
	} {
		datatype := "FP32"
		if strings.HasSuffix(c.file, "-half") {
			datatype = "FP16"
		} else if strings.HasSuffix(c.file, "-long") {
			datatype = "INT64"
		}
		must(t, os.WriteFile(filepath.Join(dir, runtime.SpecFile), fmt.Appendf(nil, `{"runtime": "pytorch", "file": "%s.pt2", "random": %t, "options": {"threads": 1},
			"input": {"name": "x", "datatype": %q, "shape": [%d]}, "output": {"name": "y", %s "reduce": "max", "reject_above": 0.5}}`,
			c.file, c.random, datatype, c.size, c.classes), 0o644))
		model, err := runtime.LoadCandidate(t.Context(), dir, onnxNode)
		if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s as a candidate: got %v, want %q", c.file, err, c.want)
		}
		if err != nil {
			model = onnxLoad(t, dir)
		}
		if objection := model.Objection(); (objection == nil) != (c.want == "") {
			t.Errorf("%s as a good version: %v", c.file, objection)
		}
		must(t, model.Close())
	}
}

func TestAPyTorchModelsBuffersOfOneByteShareNoMemory(t *testing.T) {
	model := onnxLoad(t, tensorExports(t)("flags-eval.pt2", 2, ""))
	for _, level := range []float32{1, 3, 3, 1} {
		pixels, err := bin.Append(nil, bin.LittleEndian, []float32{level, level})
		must(t, err)
		frame := runtime.NewFrame(oip.Tensor{Name: "x", Datatype: "FP32", Shape: []int64{2}, Data: pixels})
		got, err := model.Judge(t.Context(), "A", frame)
		frame.Close()
		if err != nil || float32(got.Score) != level {
			t.Errorf("the level %v scores %v (%v)", level, got.Score, err)
		}
	}
}

func TestThePyTorchRunnerObjectsToAModelThatLearnsOnlyFromSomeParts(t *testing.T) {
	checkPyTorchRunner(t, "pytorch_learning.py")
}

func TestThePyTorchRunnerObjectsToAModelThatLearnsThroughAnyView(t *testing.T) {
	objection, err := exec.Command(needsPyTorch(t), "pytorch_hidden_view.py", "../examples/pytorch/kestrel-pytorch").Output()
	must(t, err)
	if !strings.Contains(string(objection), "changes the model's level") {
		t.Errorf("the objection is %q", objection)
	}
}

func TestThePyTorchRunnerTellsTrainingModeFromEvalMode(t *testing.T) {
	checkPyTorchRunner(t, "pytorch_modes.py")
}

func TestThePyTorchRunnerBoundsAModelsOutput(t *testing.T) {
	checkPyTorchRunner(t, "pytorch_ranges.py")
}

// checkPyTorchRunner runs a script that prints what the runner gets wrong.
func checkPyTorchRunner(t *testing.T, script string) {
	t.Helper()
	var warnings strings.Builder
	command := exec.Command(needsPyTorch(t), script, "../examples/pytorch/kestrel-pytorch")
	command.Stderr = &warnings
	if wrong, err := command.Output(); err != nil {
		t.Errorf("%v: %s", err, &warnings)
	} else if len(wrong) > 0 {
		t.Errorf("misjudged:\n%s", wrong)
	}
}

// tensorExports returns a function that makes a model's folder of one of pytorch_models.py's files.
func tensorExports(t *testing.T) func(file string, size int, output string) string {
	t.Helper()
	exports := t.TempDir()
	must(t, onnxExplain(exec.Command(needsPyTorch(t), "pytorch_models.py", exports).CombinedOutput()))
	return func(file string, size int, output string) string {
		weights, err := os.ReadFile(filepath.Join(exports, file))
		must(t, err)
		return folderOf(t, map[string]string{file: string(weights), runtime.SpecFile: fmt.Sprintf(`{"runtime": "pytorch", "file": %q, "options": {"threads": 1},
			"input": {"name": "x", "datatype": "FP32", "shape": [%d]}, "output": {"name": "y", %s "reduce": "max", "reject_above": 0.5}}`, file, size, output)})
	}
}

func TestAVersionInTrainingModeThatComesWithoutARolloutMarksEveryVerdict(t *testing.T) {
	export := tensorExports(t)
	l := up(t, setup{fleet: onnxOneNode, model: export("dropout-train.pt2", 2, "")}).probeLine()
	frame := oip.Tensor{Datatype: "FP32", Shape: []int64{2}, Data: make([]byte, 8)}
	if v, err := l.send(frame); err != nil || !v.Reinspect || l.logged("p01/l01/n1", "call eval()") == 0 {
		t.Errorf("got %+v, %v, or the log does not say why", v, err)
	}
	l.awaitWarning(health.DoubtfulModel)
	l.run("model", "publish", export("dropout-eval.pt2", 2, ""), "--version", "v2")
	l.run("rollback", "v1", "--to", "v2", "--reason", "v1 is in training mode", "--wait")
	if v, err := l.send(frame); err != nil || v.Version != "v2" || v.Reinspect {
		t.Errorf("got %+v, %v", v, err)
	}
}
