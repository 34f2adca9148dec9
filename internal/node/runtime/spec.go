package runtime

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"kestrel/internal/platform/yamlfile"
)

const (
	maxSpecSize = 1 << 20
	exampleSpec = `{"runtime": "onnx", "file": "model.onnx", "input": {"name": "image", "datatype": "FP32", "shape": [1, 3, 224, 224]}, ` +
		`"output": {"name": "score", "reject_above": 0.5}}`
)

func readSpec(path string) (spec, error) {
	info, err := os.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%s has no %s, which tells a node how to run the model; add one, such as %s", filepath.Dir(path), SpecFile, exampleSpec)
	case err != nil:
		return nil, err
	case !info.Mode().IsRegular():
		return nil, fmt.Errorf("%s is not a plain file", path)
	case info.Size() > maxSpecSize:
		return nil, fmt.Errorf("%s is larger than the limit of 1 MiB", path)
	}
	raw, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if err := checkPointer(path, raw); err != nil {
		return nil, err
	}
	return parseSpec(path, raw)
}

func parseSpec(name string, raw []byte) (spec, error) {
	root, text, err := yamlfile.ParseJSON(name, raw)
	if err != nil {
		return nil, err
	}
	entries := root.Entries()
	i := slices.IndexFunc(entries, func(e yamlfile.Entry) bool { return e.Key == "runtime" })
	if i < 0 {
		root.Failf(`"runtime" is missing; give "onnx", "sim" or the name of another runner`)
		return nil, root.Err()
	}
	var s spec
	switch runtime := entries[i].Value.Text(""); {
	case runtime == "sim":
		s = readSim(root)
	case validRuntime(runtime):
		s = readChild(root, text)
	default:
		entries[i].Value.Failf(`runtime must be "onnx", "sim" or the name of another runner, in lower case`)
	}
	return s, root.Err()
}

// float32Of reads a number as a model's arithmetic has it.
func float32Of(v yamlfile.Value, absent float32, want string, valid func(float32) bool) float32 {
	// Parsing at the narrower width rounds once, where converting a float64 would round twice.
	x, err := strconv.ParseFloat(v.Text(""), 32)
	if !v.Present() {
		return absent
	}
	v.Float(0, want, func(float64) bool { return err == nil && (valid == nil || valid(float32(x))) })
	return float32(x)
}
