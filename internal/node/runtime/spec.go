package runtime

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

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

type specFile struct {
	name string
	text []byte
}

// value is a piece of well-formed JSON that knows its line. Decoding straight into a struct would name no line,
// and would let a repeated field, a null or a name in the wrong case pass.
type value struct {
	file   *specFile
	name   string
	offset int
	raw    json.RawMessage
}

func (v value) errorf(format string, args ...any) error {
	line := 1 + bytes.Count(v.file.text[:v.offset], []byte("\n"))
	return fmt.Errorf("%s:%d: %s", v.file.name, line, fmt.Sprintf(format, args...))
}

// members returns the fields of an object or the items of a list, whichever starts with open.
func (v value) members(open json.Delim, want string) ([]value, error) {
	decoder := json.NewDecoder(bytes.NewReader(v.raw))
	if token, _ := decoder.Token(); token != open {
		return nil, v.errorf("%s must be %s", v.name, want)
	}
	var members []value
	for decoder.More() {
		member := value{file: v.file, name: "each of " + v.name}
		if open == '{' {
			key, _ := decoder.Token()
			member.name, _ = key.(string)
		}
		if err := decoder.Decode(&member.raw); err != nil {
			return nil, v.errorf("%v", err)
		}
		member.offset = v.offset + int(decoder.InputOffset()) - len(member.raw)
		members = append(members, member)
	}
	return members, nil
}

// fields says how to read each field that an object may have.
type fields map[string]func(value) error

func (v value) object(known fields, required ...string) error {
	members, err := v.members('{', "an object")
	if err != nil {
		return err
	}
	seen := map[string]bool{}
	for _, member := range members {
		read, ok := known[member.name]
		switch {
		case !ok:
			return member.errorf("unknown field %.40q; the fields here are %s", member.name, strings.Join(slices.Sorted(maps.Keys(known)), ", "))
		case seen[member.name]:
			return member.errorf("%s is given twice", member.name)
		}
		seen[member.name] = true
		if err := read(member); err != nil {
			return err
		}
	}
	for _, name := range required {
		if !seen[name] {
			return v.errorf("%s needs the field %q", v.name, name)
		}
	}
	return nil
}

// into reads a field into target. want describes the values that have its type and pass valid, which may be nil.
func into[T any](target *T, want string, valid func(T) bool) func(value) error {
	return func(v value) error {
		if hasNull(v.raw) || json.Unmarshal(wholeNumbers(v.raw), target) != nil || valid != nil && !valid(*target) {
			return v.errorf("%s must be %s", v.name, want)
		}
		return nil
	}
}

// hasNull reports whether a value is null, or a list with one. The decoder would leave a zero in its place.
func hasNull(raw []byte) bool {
	return string(raw) == "null" || raw[0] == '[' && bytes.Contains(raw, []byte("null"))
}

// wholeNumbers turns 224.0, as scripts write it, into 224, alone or in a list.
func wholeNumbers(raw []byte) []byte {
	if bytes.ContainsRune(raw, '"') || !bytes.Contains(raw, []byte(".0")) {
		return raw
	}
	return regexp.MustCompile(`\.0+\b`).ReplaceAll(raw, nil)
}
