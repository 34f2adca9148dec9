package runtime

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// childSpec is the model.json of a model that a runner runs. It is the same for every runner, but for its options.
type childSpec struct {
	runtime string
	file    string
	input   input
	output  output
	options json.RawMessage
	// at holds the fields, so that a fault found later can name its line.
	at struct{ runtime, file, input, output value }
}

const (
	onnx       = "onnx"
	maxThreads = 256
)

// validRuntime keeps a runtime's name from reaching any program but a runner.
func validRuntime(name string) bool {
	return name != "" && len(name) <= 32 && strings.Trim(name, "abcdefghijklmnopqrstuvwxyz0123456789-") == ""
}

func parseChild(root value, runtime string) (spec, error) {
	s := &childSpec{runtime: runtime, options: json.RawMessage("{}")}
	err := root.object(fields{
		"runtime": noting(&s.at.runtime, func(value) error { return nil }),
		"file": noting(&s.at.file, into(&s.file, `the path of a file within the model's folder, such as "model.onnx"`, func(path string) bool {
			return filepath.IsLocal(path) && !strings.Contains(path, `\`)
		})),
		"input":   noting(&s.at.input, s.input.parse),
		"output":  noting(&s.at.output, s.output.parse),
		"options": s.parseOptions,
	}, "file", "input", "output")
	s.file = filepath.Clean(s.file)
	return s, err
}

func (s *childSpec) parseOptions(v value) (err error) {
	if s.runtime != onnx {
		s.options = v.raw
		_, err = v.members('{', "an object")
		return err
	}
	// The runner gets the options as they were understood here, so that it cannot refuse what publishing accepted.
	var options struct {
		Threads int `json:"threads,omitempty"`
	}
	threads := into(&options.Threads, "a whole number from 1 to 256", func(n int) bool { return n >= 1 && n <= maxThreads })
	if err = v.object(fields{"threads": threads}); err == nil {
		s.options, err = json.Marshal(options)
	}
	return err
}

func (s *childSpec) needs(dir string) ([]string, error) {
	// Any name may be a runner's, so only the slips that are easy to make can be told from one.
	if s.runtime != onnx && strings.Trim(strings.TrimSuffix(s.runtime, "runtime"), "onx-") == "" {
		return nil, s.at.runtime.errorf("there is no runtime %q; for ONNX models write %q", s.runtime, onnx)
	}
	switch info, err := os.Stat(filepath.Join(dir, s.file)); {
	case errors.Is(err, fs.ErrNotExist):
		return nil, s.at.file.errorf("the folder has no file %q", s.file)
	case err != nil:
		return nil, s.at.file.errorf("%v", err)
	case !info.Mode().IsRegular():
		return nil, s.at.file.errorf("%q is not a plain file", s.file)
	case s.runtime == onnx:
		return s.checkONNX(dir)
	}
	return []string{s.file}, nil
}

func name(target *string) func(value) error {
	return into(target, "the tensor's name in the model", func(s string) bool { return s != "" && !strings.Contains(s, "\x00") })
}
