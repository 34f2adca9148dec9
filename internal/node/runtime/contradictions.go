package runtime

import (
	"fmt"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"kestrel/internal/node/runtime/onnxfile"
	"kestrel/internal/platform/yamlfile"
)

// contradiction is a way in which a model.json misreads its ONNX file. Such a model loads, and passes defects without an error.
type contradiction struct {
	error
	at yamlfile.Position
	// bearable says that the verdicts may be right all the same, as when the thresholds were tuned with the fault in place.
	// Publishing refuses it, and a version that is published already goes on as it did.
	bearable bool
}

// objectToONNX returns a contradiction that spoils the verdicts on this node, if there is one.
func (e *exchange) objectToONNX(dir string) error {
	graph, err := onnxfile.Read(filepath.Join(dir, e.file))
	if err != nil {
		return nil //nolint:nilerr // the runner has loaded it, and takes forms that are not read here
	}
	for _, c := range e.contradictions(graph, e.thresholds) {
		if !c.bearable {
			return c.error
		}
	}
	return nil
}

// contradictions takes a threshold for each class, and then any others that are in use.
func (s *childSpec) contradictions(graph onnxfile.Graph, t thresholds) (all []contradiction) {
	o := &s.output
	found := func(field string, bearable bool, format string, args ...any) {
		all = append(all, contradiction{fmt.Errorf(format, args...), s.fields[field].Position(), bearable})
	}
	if graph.Training != "" {
		found("file", false, "the model has a %s in training mode, which gives other scores; call eval() before the export", graph.Training)
	}
	if graph.Random != "" && !s.random {
		found("file", false, `the model's %s draws random numbers, as in training mode; call eval() before the export, `+
			`or if the model is random on purpose, add "random": true`, graph.Random)
	}
	if i := slices.IndexFunc(graph.Outputs, func(t onnxfile.Tensor) bool { return t.Name == o.name }); i >= 0 {
		values, shape := graph.Ranges[o.name], graph.Outputs[i].Shape
		unreached := o.checkReach(values, shape, t)
		// The softmax of logarithms of chances is those chances.
		if had := values.Activation; had != "" && o.activation != "none" && (had != "LogSoftmax" || o.activation != "softmax") {
			low, high := o.scoreRange(values, shape)
			found("output", unreached == nil, `the output %q has had its %s, so after "activation" every score lies between %.2f and %.2f; leave that out`, o.name, had, low, high)
		} else if unreached != nil {
			found("output", false, "%w", unreached)
		}
	}
	// One row of such an export has the width of a YOLOv5's with one class.
	if o.layout == layoutYOLOv5 && (graph.Suppresses || strings.EqualFold(graph.Metadata["end2end"], "true")) {
		found("output", false, `the model picks its boxes itself, so each ends in a class's number and not in a score; write "layout": %q`, layoutBoxes)
	}
	names := classNames(graph.Metadata["names"])
	for class, name := range o.classes {
		number, listed := names[strings.ToLower(name)]
		if listed && !slices.Contains(number, class) {
			sameThreshold := number[0] < len(t) && t[number[0]] == t[class]
			found("output", sameThreshold, `"classes" has %q as number %d, and the model's metadata as number %d; list them in the order %.300s`,
				name, class, number[0], graph.Metadata["names"])
		}
	}
	// A grid of another width does not load, but a box names its class only once the model finds one.
	if count := len(slices.Concat(slices.Collect(maps.Values(names))...)); count > len(o.classes) && (o.layout == layoutBoxes || o.classOutput != "") {
		found("output", true, `"classes" names %d, and the model's metadata %d; list all of %.300s, and give those that are no defect the threshold "never"`,
			len(o.classes), count, graph.Metadata["names"])
	}
	return all
}

// namedClass is one entry of the metadata "names", which is a dictionary or a list as Python or JSON writes it.
var namedClass = regexp.MustCompile(`(?:["']?(\d+)["']?\s*:\s*)?(?:'([^']*)'|"([^"]*)")`)

// classNames returns the numbers of each name, in lower case.
func classNames(text string) map[string][]int {
	numbers := map[string][]int{}
	for place, match := range namedClass.FindAllStringSubmatch(text, maxClasses) {
		number, err := strconv.Atoi(match[1])
		if err != nil {
			number = place
		}
		name := strings.ToLower(match[2] + match[3])
		numbers[name] = append(numbers[name], number)
	}
	return numbers
}
