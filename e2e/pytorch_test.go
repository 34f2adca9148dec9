package e2e

import (
	bin "encoding/binary"
	"errors"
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

func TestAVersionThatIsNeverACandidateIsCheckedToo(t *testing.T) {
	export := tensorExports(t)
	if _, err := runtime.LoadChecked(t.Context(), export("planes-eval.pt2", 6, `"classes": ["background", "scratch"],`), onnxNode); err == nil {
		t.Error("a model with a plane for each class loads")
	}
	r := up(t, setup{fleet: onnxOneNode, model: export("dropout-eval.pt2", 2, "")})
	r.run("model", "publish", export("dropout-train.pt2", 2, ""), "--version", "v2")
	r.run("model", "publish", export("plain-train.pt2", 2, ""), "--version", "v3")
	r.run("rollback", "v1", "--to", "v2", "--reason", "a drill")
	r.await(func() error {
		if r.logged("p01/l01/n1", "call eval()") == 0 {
			return errors.New("no node has refused v2")
		}
		return nil
	})
	r.run("rollback", "v1", "--to", "v3", "--reason", "v2 does not load", "--wait")
	r.await(func() error {
		if r.logged("p01/l01/n1", "msg=serving version=v3 was=v1") == 0 {
			return errors.New("the node has not gone from v1 straight to v3")
		}
		return nil
	})
}

func TestAVersionOfAnEarlierReleaseThatIsNeverACandidateIsCheckedToo(t *testing.T) {
	model, err := runtime.Load(t.Context(), tensorExports(t)("dropout-train.pt2", 2, ""), onnxNode)
	if err == nil {
		must(t, model.Close())
	}
	knownissue.Expect(t, err != nil, "an export in training mode loads, and gives random scores")
}

func TestAPyTorchModelThatDrawsAMaskOnPurposeLoadsInANewCluster(t *testing.T) {
	dir := tensorExports(t)("mask-eval.pt2", 2, "")
	onnxLoad(t, dir) // as in the cluster to which release 2 published it
	model, err := runtime.LoadChecked(t.Context(), dir, onnxNode)
	if err == nil {
		must(t, model.Close())
	} else if !strings.Contains(err.Error(), "call eval()") {
		t.Fatal(err)
	}
	knownissue.Expect(t, err == nil, "an export in eval mode fails its load: %v", err)
}
