package runtime

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrel/examples/onnx/graph"
	"kestrel/internal/node/runtime/onnxfile"
)

const onnxSpec = `{"runtime": "onnx",
"file": "model.onnx",
"input": {"name": "image", "datatype": "FP32", "shape": [1, 3, 8, 8],
  "image": {"layout": "NCHW", "colors": "RGB", "divide_by": 255, "std": [1, 1, 1]}},
"output": {"name": "scores", "index": 1, "activation": "softmax", "reject_above": 0.5},
"options": {"threads": 2}}`

func onnxFolder(t *testing.T, spec string) string {
	t.Helper()
	g, dir := graph.Graph{External: true}, t.TempDir()
	g.Input("image", "FP32", onnxfile.Dynamic, 3, 8, 8)
	// Older exporters list the weights among the inputs.
	g.Input("w", "FP32", 4)
	g.Weights("w", make([]float32, 4), 4)
	g.Output("scores", "FP32", onnxfile.Dynamic, 2)
	g.Output("half", "FP16", 1, 2)
	if err := g.Save(dir, spec); err != nil {
		t.Fatal(err)
	}
	return dir
}

func TestPublishingFindsSlipsInModelJSON(t *testing.T) {
	for _, spec := range []string{onnxSpec, strings.Replace(onnxSpec, "8, 8]", "8.0, 8.00]", 1)} {
		if err := Check(onnxFolder(t, spec)); err != nil {
			t.Fatal(err)
		}
	}
	for _, c := range [][3]string{
		{`8, 8]`, `8, 8.05]`, `:3: shape must be a list`},
		{`8, 8]`, `8, 8, ]`, `:3: invalid character ']' looking for beginning of value; remove the comma`},
		{`"file"`, `// "file"`, `:2: invalid character '/' looking for beginning of object key string; JSON has no comments`},
		{`"file": "model.onnx",`, ``, `:1: file is missing`},
		{`model.onnx`, `modle.onnx`, `:2: the folder has no file "modle.onnx"`},
		{`model.onnx`, `../model.onnx`, `:2: file must be the path of a file within`},
		{`model.onnx`, `model.json`, `:2: "model.json": this is not an ONNX model`},
		{`"name": "image"`, `"name": "input"`, `:3: the model takes "image" as FP32 [any, 3, 8, 8], not "input" as`},
		{`8, 8]`, `8, 9]`, `:3: the model takes "image" as FP32 [any, 3, 8, 8], not "image" as FP32 [1, 3, 8, 9]`},
		{`[1, 3,`, `[-1, 3,`, `:3: shape must be a list`},
		{`8, 8]`, `4294967296, 4294967296]`, `:3: the input is larger than the limit`},
		{`FP32`, `float32`, `:3: datatype must be one of "FP32",`},
		{`NCHW`, `NHWC`, `:4: the shape [1 3 8 8] as NHWC has 8 colors`},
		{` "divide_by": 255,`, ``, `:4: divide_by is missing`},
		{`[1, 1, 1]`, `[1, 0, 1]`, `:4: an item of std must be a positive`},
		{`[1, 1, 1]`, `[1]`, `:4: mean and std need one number for each color`},
		{`"std": [1, 1, 1]`, `"mean": [1, null, 1]`, `:4: an item of mean has no value`},
		{`"scores"`, `"logits"`, `:5: the model has no output "logits"; it has "scores" as FP32 [any, 2]`},
		{`"scores"`, `"half"`, `:5: the output "half" as FP16 [1, 2] cannot be a score`},
		{`"index": 1`, `"index": 2`, `:5: the output "scores" has 2 values, so there is no index 2`},
		{`"index": 1,`, ``, `:5: the output "scores" has 2 values; for a detector or a heat map, add "reduce": "max"`},
		{`0.5`, `50`, `:5: a score after softmax lies between 0 and 1`},
		{`, "reject_above": 0.5`, ``, `:5: output needs either`},
		{`"threads": 2`, `"provider": "gpu"`, `:6: provider must be one of "cpu", "cuda"`},
		{`"threads": 2`, `"cpu_fallback": true`, `:6: cpu_fallback needs a provider`},
		{`"threads": 2`, `"provider": "openvino"`, `:6: OpenVINO would choose its own device`},
		{`"threads"`, `"thread"`, `:6: unknown field "thread"`},
	} {
		wantError(t, Check(onnxFolder(t, strings.Replace(onnxSpec, c[0], c[1], 1))), SpecFile+c[2])
	}
	for _, slip := range []string{`"onxx"`, `"onx"`, `"onnxruntime"`} {
		wantError(t, Check(onnxFolder(t, strings.Replace(onnxSpec, `"onnx"`, slip, 1))), SpecFile+":1: there is no runtime "+slip)
	}
}

func TestPublishingRefusesBoxesThatWouldCountAsScores(t *testing.T) {
	const dynamic = onnxfile.Dynamic
	for _, c := range []struct {
		shape   []int64
		fields  string
		refused bool
	}{
		{[]int64{1, 84, 6300}, ``, true},
		{[]int64{1, 5, 6300}, `"classes": ["pit"],`, true},
		{[]int64{dynamic, 84, dynamic}, ``, true},
		{[]int64{1, 18900, 85}, ``, true},
		{[]int64{1, 300, 6}, ``, true},
		{[]int64{dynamic, 6}, ``, true},
		{[]int64{1, 5, 6300}, `"classes": ["pit"], "layout": "yolov8",`, false},
		{[]int64{1, 6300, 5}, `"classes": ["a", "b", "c", "d", "e"],`, false},
		{[]int64{1, 6300, 1}, ``, false},
		{[]int64{1, 300}, ``, false},
		{[]int64{dynamic, 300}, ``, false},
		{[]int64{1, 60, 80}, ``, false},
		{[]int64{1, 32, 32}, ``, false},
		{[]int64{1, dynamic, dynamic}, ``, false},
		{[]int64{1, 1, 6, 300}, ``, false},
	} {
		g, dir := graph.Graph{}, t.TempDir()
		g.Input("image", "FP32", 1, 3, 480, 640)
		g.Output("out", "FP32", c.shape...)
		spec := `{"runtime": "onnx", "file": "model.onnx", "input": {"name": "image", "datatype": "FP32", "shape": [1, 3, 480, 640]},
			"output": {"name": "out", ` + c.fields + ` "reduce": "max", "reject_above": 0.5}}`
		if err := g.Save(dir, spec); err != nil {
			t.Fatal(err)
		}
		err := Check(dir)
		if c.refused != (err != nil) || err != nil && !strings.Contains(err.Error(), `"layout": "yolov8"`) {
			t.Errorf("%v with %s: got %v", c.shape, c.fields, err)
		}
	}
}

func TestPublishingFindsDamagedFiles(t *testing.T) {
	rewrite := func(name string, change func(string) string) func(string) error {
		return func(dir string) error {
			old, _ := os.ReadFile(filepath.Join(dir, name))
			return os.WriteFile(filepath.Join(dir, name), []byte(change(string(old))), 0o600)
		}
	}
	halve := func(s string) string { return s[:len(s)/2] }
	for want, damage := range map[string]func(string) error{
		`"model.onnx.data", which is missing`:    func(dir string) error { return os.Remove(filepath.Join(dir, graph.DataFile)) },
		"cut short: it has 8 bytes of at least ": rewrite(graph.DataFile, halve),
		"or it is cut short":                     rewrite(graph.File, halve),
		"not an ONNX model":                      rewrite(graph.File, func(string) string { return "" }),
		"Git LFS pointer":                        rewrite(graph.File, func(string) string { return "version https://git-lfs" }),
		"outside its folder":                     rewrite(graph.File, func(s string) string { return strings.Replace(s, "model.onnx", "../el.onnx", 1) }),
	} {
		dir := onnxFolder(t, onnxSpec)
		if err := damage(dir); err != nil {
			t.Fatal(err)
		}
		wantError(t, Check(dir), want)
	}
}
