package runtime

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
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
	return parseSpec(path, raw)
}

func parseSpec(name string, raw []byte) (spec, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), raw)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	file := &specFile{name: name, text: text}
	if syntax, ok := errors.AsType[*json.SyntaxError](json.Unmarshal(text, new(json.RawMessage))); ok {
		at := max(0, int(syntax.Offset)-1)
		return nil, value{file: file, offset: at}.errorf("%v%s", syntax, syntaxHint(text[:at], text[at:]))
	}
	root := value{file: file, name: "the file", raw: text}
	members, err := root.members('{', "an object, such as "+exampleSpec)
	if err != nil {
		return nil, err
	}
	i := slices.IndexFunc(members, func(v value) bool { return v.name == "runtime" })
	if i < 0 {
		return nil, root.errorf(`"runtime" is missing; give "onnx", "sim" or the name of another runner`)
	}
	var runtime string
	if err := into(&runtime, `"onnx", "sim" or the name of another runner, in lower case`, validRuntime)(members[i]); err != nil {
		return nil, err
	}
	if runtime != "sim" {
		return parseChild(root, runtime)
	}
	return parseSim(root)
}

// syntaxHint names the habits from other formats that JSON forbids.
func syntaxHint(before, from []byte) string {
	switch {
	case len(from) == 0:
	case from[0] == '/' || from[0] == '#':
		return "; JSON has no comments"
	case (from[0] == '}' || from[0] == ']') && bytes.HasSuffix(bytes.TrimSpace(before), []byte(",")):
		return "; remove the comma before it"
	}
	return ""
}
