package runtime

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/node/runtime/picture"
	"kestrel/internal/platform/yamlfile"
	"kestrel/oip"
)

// childSpec is the model.json of a model that a runner runs. It is the same for every runner, but for its options.
type childSpec struct {
	runtime string
	file    string
	// bundled is the folder of the model's own runner, or empty for the host's.
	bundled string
	inputs  []input
	output  output
	// returned names the outputs that stations get.
	returned  []string
	overrides []thresholdOverride
	tags      fleet.TagFilter
	options   json.RawMessage
	// random says that the model draws random numbers on purpose.
	random bool
	// provider is what an ONNX model runs on, or empty for the CPU.
	provider string
	// all has the model's variants, of which this is the first.
	all []variant
	// text is the file, and fields its top level, so that a fault found later can name its line.
	text   []byte
	fields map[string]yamlfile.Value
}

const (
	onnx = "onnx"
	// maxTensors bounds a model's inputs, and the outputs that it returns.
	maxTensors = 16
)

// validRuntime keeps a runtime's name from reaching any program but a runner.
func validRuntime(name string) bool {
	return name != "" && len(name) <= 32 && strings.Trim(name, "abcdefghijklmnopqrstuvwxyz0123456789-") == ""
}

func readChild(root yamlfile.Value, text []byte) *childSpec {
	f := root.Fields("runtime", "runner", "file", "decoder", "input", "inputs", "output", "return", "overrides", "tags", "random", "options", "variants")
	return readChildVariants(f, text)
}

func (s *childSpec) variants() []variant { return s.all }

// readChildFields takes the options as the file has them too, since a runner's own are passed on unread.
func readChildFields(f map[string]yamlfile.Value, options json.RawMessage, text []byte) *childSpec {
	s := &childSpec{runtime: f["runtime"].Text(""), text: text, fields: f}
	if !validRuntime(s.runtime) || s.runtime == "sim" {
		f["runtime"].Failf(`a variant's runtime must be "onnx" or the name of another runner, in lower case`)
	}
	s.file = f["file"].Required().Text("")
	if !filepath.IsLocal(s.file) || strings.Contains(s.file, `\`) {
		f["file"].Failf(`file must be the path of a file within the model's folder, such as "model.onnx"`)
	}
	s.file, s.bundled = filepath.Clean(s.file), readRunnerFolder(f["runner"])
	s.inputs = readInputs(f["input"], f["inputs"])
	s.readDecoder(f["decoder"])
	s.output = readOutput(f["output"].Required())
	s.readReturned(f["return"])
	s.overrides = s.output.readOverrides(f["overrides"])
	s.tags = fleet.ReadTagFilter(f["tags"])
	s.random = f["random"].Bool()
	s.readOptions(f["options"], options)
	return s
}

// readDecoder gives each picture its decoder. Publishing records one, so a stored file without it is from the first
// release, and keeps that release's pixels, unless it uses fields which that did not have.
func (s *childSpec) readDecoder(v yamlfile.Value) {
	decoder := picture.Go
	newer := slices.IndexFunc(s.inputs, func(in input) bool { return in.needsTurbo != "" })
	if newer >= 0 {
		decoder = picture.Turbo
	}
	decoder = picture.Decoder(v.OneOf(string(decoder), string(picture.Strict), string(picture.Turbo), string(picture.Go)))
	if decoder == picture.Go && newer >= 0 {
		v.Failf("the decoder %q has no %s; leave decoder out", decoder, s.inputs[newer].needsTurbo)
	}
	for _, in := range s.inputs {
		if in.recipe != nil {
			in.recipe.Decoder = decoder
		}
	}
}

func (s *childSpec) takesPictures() bool {
	return slices.ContainsFunc(s.inputs, func(in input) bool { return in.recipe != nil })
}

// lacksDecoder reports whether the model takes pictures, and its file names no decoder.
func (s *childSpec) lacksDecoder() bool {
	return !s.fields["decoder"].Present() && s.takesPictures()
}

func (s *childSpec) readReturned(v yamlfile.Value) {
	for _, item := range v.List() {
		name := tensorName(item)
		switch {
		case slices.Contains([]string{"reject", "reinspect", "score", "class"}, name):
			item.Failf("every answer has an output %q of the node's own; leave it out here, or export the model's under another name", name)
		case slices.Contains(s.returned, name):
			item.Failf("%.80q is listed twice", name)
		case len(s.returned) == maxTensors:
			item.Failf("a model may return at most %d outputs", maxTensors)
		default:
			s.returned = append(s.returned, name)
		}
	}
}

func (s *childSpec) readOptions(v yamlfile.Value, raw json.RawMessage) {
	s.options = json.RawMessage("{}")
	if s.runtime == onnx {
		// The runner gets the options as they were understood here, so that it cannot refuse what publishing accepted.
		options := readONNXOptions(v)
		s.provider = options.Provider
		s.options, _ = json.Marshal(options) // numbers and strings always encode
		return
	}
	if v.Present() && len(raw) > 0 {
		s.options = raw
	}
	if s.options[0] != '{' {
		v.Failf("options must be an object")
	}
}

// program names what runs the model, as in health.Runners.
func (s *childSpec) program() string { return path.Join(s.runtime, s.provider) }

func (s *childSpec) kind() RunnerKind {
	if s.bundled != "" {
		return RunnerKind(s.program() + "/bundled")
	}
	return RunnerKind(s.program())
}

func (s *childSpec) needs() api.ModelNeeds {
	needs := api.ModelNeeds{Tags: s.tags}
	needs.JPEGHelper = s.takesPictures()
	needs.UnnamedDecoder = s.lacksDecoder()
	for _, o := range s.overrides {
		needs.Thresholds = append(needs.Thresholds, o.scope)
	}
	for _, r := range s.revivals() {
		needs.Revivals = append(needs.Revivals, r.line)
	}
	return needs
}

func (s *childSpec) files(dir string) ([]string, error) {
	// Any name may be a runner's, so only the slips that are easy to make can be told from one.
	if s.runtime != onnx && strings.Trim(strings.TrimSuffix(s.runtime, "runtime"), "onx-") == "" {
		return nil, s.fields["runtime"].Position().Errorf("there is no runtime %q; for ONNX models write %q", s.runtime, onnx)
	}
	if err := s.checkThresholds(); err != nil {
		return nil, err
	}
	at := s.fields["file"].Position()
	switch info, err := os.Stat(filepath.Join(dir, s.file)); {
	case errors.Is(err, fs.ErrNotExist):
		return nil, at.Errorf("the folder has no file %q", s.file)
	case err != nil:
		return nil, at.Errorf("%v", err)
	case !info.Mode().IsRegular():
		return nil, at.Errorf("%q is not a plain file", s.file)
	}
	if err := checkPointerFile(filepath.Join(dir, s.file)); err != nil {
		return nil, err
	}
	files, err := s.runnerFiles(dir)
	if err != nil || s.runtime != onnx {
		return append(files, s.file), err
	}
	own, err := s.checkONNX(dir)
	return append(files, own...), err
}

// stationInputs describes what a station sends.
func (s *childSpec) stationInputs() []oip.Tensor {
	var inputs []oip.Tensor
	for _, in := range s.inputs {
		t := oip.Tensor{Name: in.Name, Datatype: in.Datatype, Shape: in.Shape}
		if in.recipe != nil {
			t.Datatype, t.Shape = "BYTES", []int64{1}
		}
		if len(s.inputs) == 1 {
			t.Name = "image"
		}
		inputs = append(inputs, t)
	}
	return inputs
}

func tensorName(v yamlfile.Value) string {
	name := v.Required().Text("")
	if name == "" || strings.Contains(name, "\x00") {
		v.Failf("give the tensor's name in the model")
	}
	return name
}
