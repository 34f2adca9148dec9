package runtime

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"kestrel/internal/node/runtime/onnxfile"
)

// checkONNX compares the model.json with the ONNX file, so that a slip shows at the desk and not on the canary lines.
// It returns that file and those with its external data.
func (s *childSpec) checkONNX(dir string) ([]string, error) {
	path, at := filepath.Join(dir, s.file), s.fields["file"].Position()
	graph, err := onnxfile.Read(path)
	if err != nil {
		return nil, at.Errorf("%q: %v", s.file, err)
	}
	files := []string{s.file}
	for _, data := range graph.External {
		if err := checkExternal(filepath.Dir(path), data); err != nil {
			return nil, at.Errorf("%q keeps weights in %.200q, %v", s.file, data.Location, err)
		}
		files = append(files, filepath.Join(filepath.Dir(s.file), data.Location))
	}
	if err := s.matchInputs(graph.Inputs); err != nil {
		return nil, err
	}
	return files, s.matchOutputs(graph.Outputs)
}

func checkExternal(dir string, data onnxfile.External) error {
	if !filepath.IsLocal(data.Location) {
		return errors.New("which is outside its folder; export the model again with a relative location")
	}
	switch info, err := os.Stat(filepath.Join(dir, data.Location)); {
	case errors.Is(err, fs.ErrNotExist):
		return errors.New("which is missing; copy it in beside the model")
	case err != nil:
		return fmt.Errorf("which cannot be read: %w", err)
	case !info.Mode().IsRegular():
		return errors.New("which is not a plain file")
	case uint64(info.Size()) < data.End:
		return cmp.Or(checkPointerFile(filepath.Join(dir, data.Location)), fmt.Errorf("which is cut short: it has %d bytes of at least %d", info.Size(), data.End))
	}
	return nil
}

func (s *childSpec) matchInputs(inputs []onnxfile.Tensor) error {
	if len(inputs) != len(s.inputs) {
		return s.inputs[0].at.Errorf(`the model takes %s; describe each, as "input" or in a list "inputs"`, list(inputs))
	}
	sameSize := func(dim, given int64) bool { return dim == onnxfile.Dynamic || dim == given }
	for _, in := range s.inputs {
		matches := func(want onnxfile.Tensor) bool {
			return want.Name == in.Name && want.Datatype == in.Datatype && (want.Shape == nil || slices.EqualFunc(want.Shape, in.Shape, sameSize))
		}
		if !slices.ContainsFunc(inputs, matches) {
			return in.at.Errorf("the model takes %s, not %s", list(inputs), onnxfile.Tensor(in.Input))
		}
	}
	return nil
}

func (s *childSpec) matchOutputs(outputs []onnxfile.Tensor) error {
	for _, name := range s.outputNames() {
		at, use := s.fields["return"].Position(), "returned"
		if name == s.output.name || name == s.output.classOutput {
			at, use = s.fields["output"].Position(), "a score"
		}
		i := slices.IndexFunc(outputs, func(t onnxfile.Tensor) bool { return t.Name == name })
		if i < 0 {
			return at.Errorf("the model has no output %.80q; it has %s", name, list(outputs))
		}
		found := outputs[i]
		if !slices.Contains([]string{"FP32", "FP64", "INT32", "INT64", "UINT8", "BOOL"}, found.Datatype) {
			return at.Errorf("the output %s cannot be %s; export it as FP32", found, use)
		}
		// A shape that the file leaves out is left to the warm-up.
		if name == s.output.name && found.Shape != nil {
			if err := s.output.fits(found.Shape); err != nil {
				return at.Errorf("%v", err)
			}
		}
	}
	return nil
}

func list(tensors []onnxfile.Tensor) string {
	var texts []string
	for _, t := range tensors[:min(len(tensors), 10)] {
		texts = append(texts, t.String())
	}
	return strings.Join(texts, ", ")
}
