package runtime

import (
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
	path := filepath.Join(dir, s.file)
	graph, err := onnxfile.Read(path)
	if err != nil {
		return nil, s.at.file.errorf("%q: %v", s.file, err)
	}
	files := []string{s.file}
	for _, data := range graph.External {
		if err := checkExternal(filepath.Dir(path), data); err != nil {
			return nil, s.at.file.errorf("%q keeps weights in %.200q, %v", s.file, data.Location, err)
		}
		files = append(files, filepath.Join(filepath.Dir(s.file), data.Location))
	}
	if err := s.input.matches(graph.Inputs); err != nil {
		return nil, s.at.input.errorf("%v", err)
	}
	if err := s.output.matches(graph.Outputs); err != nil {
		return nil, s.at.output.errorf("%v", err)
	}
	return files, nil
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
		return fmt.Errorf("which is cut short: it has %d bytes of at least %d", info.Size(), data.End)
	}
	return nil
}

func (in *input) matches(inputs []onnxfile.Tensor) error {
	if len(inputs) != 1 {
		return fmt.Errorf("a node gives a model one input, and this one takes %d: %s", len(inputs), list(inputs))
	}
	want := inputs[0]
	sameSize := func(dim, given int64) bool { return dim == onnxfile.Dynamic || dim == given }
	if want.Name != in.Name || want.Datatype != in.Datatype || want.Shape != nil && !slices.EqualFunc(want.Shape, in.Shape, sameSize) {
		return fmt.Errorf("the model takes %s, not %s", want, onnxfile.Tensor(in.Input))
	}
	return nil
}

func (o *output) matches(outputs []onnxfile.Tensor) error {
	i := slices.IndexFunc(outputs, func(t onnxfile.Tensor) bool { return t.Name == o.name })
	if i < 0 {
		return fmt.Errorf("the model has no output %.80q; it has %s", o.name, list(outputs))
	}
	found := outputs[i]
	if !slices.Contains([]string{"FP32", "FP64", "INT32", "INT64", "UINT8", "BOOL"}, found.Datatype) {
		return fmt.Errorf("the output %s cannot be a score; export it as FP32", found)
	}
	// A dynamic first dimension is the batch, which is one part. Any other leaves the count to the warm-up.
	count := 1
	for i, dim := range found.Shape {
		if dim == onnxfile.Dynamic && (i > 0 || len(found.Shape) == 1) {
			return nil
		}
		count *= int(max(dim, 1))
	}
	if found.Shape == nil {
		return nil
	}
	return o.fits(count)
}

func list(tensors []onnxfile.Tensor) string {
	var texts []string
	for _, t := range tensors[:min(len(tensors), 10)] {
		texts = append(texts, t.String())
	}
	return strings.Join(texts, ", ")
}
