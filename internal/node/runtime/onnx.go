package runtime

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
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
	ends := map[string]uint64{}
	for _, data := range graph.External {
		ends[data.Location] = max(ends[data.Location], data.End)
	}
	for _, location := range slices.Sorted(maps.Keys(ends)) {
		if err := checkExternal(filepath.Dir(path), onnxfile.External{Location: location, End: ends[location]}); err != nil {
			return nil, at.Errorf("%q keeps weights in %.200q, %v", s.file, location, err)
		}
		files = append(files, filepath.Join(filepath.Dir(s.file), location))
	}
	if err := s.matchInputs(graph.Inputs); err != nil {
		return nil, err
	}
	if err := s.matchOutputs(graph.Outputs); err != nil {
		return nil, err
	}
	used := slices.Clone(s.output.thresholds)
	for _, override := range s.overrides {
		used = append(used, override.changes...)
	}
	if all := s.contradictions(graph, used); len(all) > 0 {
		return nil, all[0].at.Errorf("%v", all[0].error)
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
		return cmp.Or(checkPointerFile(filepath.Join(dir, data.Location)), fmt.Errorf("which is cut short: it has %d bytes of at least %d", info.Size(), data.End))
	default:
		return checkFilled(filepath.Join(dir, data.Location), info.Size())
	}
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
			if err := cmp.Or(s.output.fits(found.Shape), s.output.misreads(found.Shape), s.checkNoBoxes(found), s.output.checkNoPlanes(found)); err != nil {
				return at.Errorf("%v", err)
			}
		}
	}
	return nil
}

// checkNoBoxes refuses to take the highest value of a table that has room for a box in each row or column. A coordinate
// would pass for a score, and reject every part. A heat map is told from such a table by its picture's proportions.
func (s *childSpec) checkNoBoxes(t onnxfile.Tensor) error {
	o := &s.output
	if !o.reduce || o.width() > 1 || o.classOutput != "" || len(t.Shape) < 2 || len(t.Shape) > 3 {
		return nil
	}
	rows, columns := t.Shape[len(t.Shape)-2], t.Shape[len(t.Shape)-1]
	tooSmall := func(dim int64) bool { return dim != onnxfile.Dynamic && dim <= coordinates }
	// The first of two dimensions may be the batch.
	batch := len(t.Shape) == 2 && rows == onnxfile.Dynamic && columns != coordinates+2
	if rows == columns || tooSmall(rows) || tooSmall(columns) || batch {
		return nil
	}
	if slices.ContainsFunc(s.inputs, func(in input) bool { return in.hasProportions(rows, columns) }) {
		return nil
	}
	return fmt.Errorf(`the output %s looks like a detector's boxes, whose coordinates would count as scores; add "classes", and "layout": `+
		`%q for [1, 4+classes, boxes], %q for [1, boxes, 5+classes] or %q for [1, boxes, 6]; `+
		`if it holds only scores, name a class for each column, or export a heat map as [1, 1, height, width]`,
		t, layoutYOLOv8, layoutYOLOv5, layoutBoxes)
}

// hasProportions reports whether two neighbouring dimensions of the input are about as these are to each other.
func (in input) hasProportions(rows, columns int64) bool {
	// Padding and strides change a map's proportions a little.
	const slack = 1.5
	for i := 1; i < len(in.Shape); i++ {
		height, width := in.Shape[i-1], in.Shape[i]
		ratio := float64(rows*width) / float64(columns*height)
		if min(height, width) > coordinates && ratio < slack && ratio > 1/slack {
			return true
		}
	}
	return false
}

func list(tensors []onnxfile.Tensor) string {
	var texts []string
	for _, t := range tensors[:min(len(tensors), 10)] {
		texts = append(texts, t.String())
	}
	return strings.Join(texts, ", ")
}
