package runtime

import (
	"fmt"
	"maps"
	"math"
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
	if had := graph.Activations[o.name]; had != "" {
		low, high := o.scoreRange(had, graph.Outputs)
		blind := slices.IndexFunc(t, func(threshold float32) bool {
			return threshold != never && (float64(threshold) < low || float64(threshold) > high)
		})
		// The softmax of logarithms of chances is those chances.
		if twice := o.activation != "none" && (had != "LogSoftmax" || o.activation != "softmax"); twice {
			found("output", blind < 0, `the output %q has had its %s, so after "activation" every score lies between %.2f and %.2f; leave that out`, o.name, had, low, high)
		} else if blind >= 0 {
			found("output", false, "the output %q has had its %s, so a threshold of %v would give every part the same verdict", o.name, had, t[blind])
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

// scoreRange returns the lowest and the highest score, if the graph ends in that activation.
func (o *output) scoreRange(had string, outputs []onnxfile.Tensor) (low, high float64) {
	low, high = 0, 1
	if had == "LogSoftmax" {
		low, high = math.Inf(-1), 0
	}
	others := 1.0
	switch o.activation {
	case "none":
		return low, high
	case "softmax":
		others = float64(o.softmaxWidth(outputs) - 1)
		low, high = low-high, high-low
	}
	return 1 / (1 + others*math.Exp(-low)), 1 / (1 + others*math.Exp(-high))
}

// softmaxWidth returns how many values one softmax takes, or 2 if the file does not say.
func (o *output) softmaxWidth(outputs []onnxfile.Tensor) int {
	i := slices.IndexFunc(outputs, func(t onnxfile.Tensor) bool { return t.Name == o.name })
	if o.reduce || i < 0 || len(outputs[i].Shape) == 0 {
		return max(2, o.width())
	}
	return max(2, int(slices.Max(outputs[i].Shape)))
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
