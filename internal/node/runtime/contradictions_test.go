package runtime

import (
	"math"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrel/examples/onnx/graph"
	"kestrel/oip"
)

func TestAModelJSONThatContradictsItsFileIsRefused(t *testing.T) {
	type build = func(*graph.Graph)
	ends := func(kinds ...string) build {
		return func(g *graph.Graph) {
			from := "x"
			for _, kind := range kinds {
				g.Op(kind, kind, []string{from})
				from = kind
			}
			g.Op("y", "Identity", []string{from})
		}
	}
	notes := func(key, value string) build { return func(g *graph.Graph) { g.Note(key, value) } }
	dropout := func(rate, training float32) build {
		return func(g *graph.Graph) {
			g.Weights("rate", []float32{rate})
			g.Weights("mode", []float32{training})
			g.Op("y", "Dropout", []string{"x", "rate", "mode"})
		}
	}
	normalises := func(mode int64) build {
		return func(g *graph.Graph) { g.Op("y", "BatchNormalization", []string{"x"}, graph.Int("training_mode", mode)) }
	}
	const (
		first  = `"index": 0, "reject_above": `
		yolov5 = `"reduce": "max", "layout": "yolov5", "classes": ["crack"], "reject_above": 0.5`
		boxes  = `"reduce": "max", "layout": "box-score-class", "classes": ["stain", "pit"], "reject_above": 0.5`
		yolov8 = `"reduce": "max", "layout": "yolov8", "classes": ["stain", "pit"], "reject_above": `
	)
	for _, c := range []struct {
		build              build
		output, more, want string
		// marks says that a version with this fault, which is published already, has its verdicts marked.
		marks bool
	}{
		{ends("Softmax"), first + `0.5, "activation": "softmax"`, "", "between 0.07 and 0.35", true},
		{ends("Softmax", "QuantizeLinear", "DequantizeLinear"), first + `0.3, "activation": "softmax"`, "", "has had its Softmax", false},
		{ends("Sigmoid", "Reshape"), first + `0.8, "activation": "sigmoid"`, "", "between 0.50 and 0.73", true},
		{ends("Sigmoid"), first + `2`, "", "every part the same verdict", true},
		{ends("Sigmoid"), first + `0.5`, `"overrides": [{"scope": "p09", "reject_above": 50}],`, "a threshold of 50", false},
		{ends("LogSoftmax"), first + `0.5`, "", "every part the same verdict", true},
		{ends("LogSoftmax"), first + `0.5, "activation": "softmax"`, "", "", false},
		{ends("Softmax"), first + `0.5`, "", "", false},
		{ends("Softmax", "QuantizeLinear"), first + `128`, "", "", false},
		{ends("Sigmoid", "QuantizeLinear", "DequantizeLinear", "QuantizeLinear", "Cast"), first + `128`, "", "", false},
		{ends("QLinearSoftmax"), first + `128`, "", "", false},
		{ends("QLinearSigmoid", "DequantizeLinear"), first + `0.8, "activation": "sigmoid"`, "", "has had its Sigmoid", true},
		{ends("Sigmoid", "Mul"), first + `0.5, "activation": "sigmoid"`, "", "", false},
		{notes("end2end", "True"), yolov5, "", "box-score-class", true},
		{ends("NonMaxSuppression"), yolov5, "", "box-score-class", true},
		{notes("end2end", "False"), yolov5, "", "", false},
		{notes("names", "{0: 'Pit', 1: 'stain'}"), yolov8 + `{"stain": "never", "pit": 0.5}`, "", `"stain" as number 0`, true},
		{notes("names", `{"1": "stain", "0": "pit"}`), yolov8 + `0.5`, "", `"stain" as number 0`, false},
		{notes("names", `["dent", "stain"]`), yolov8 + `0.5`, "", `"stain" as number 0`, false},
		{notes("names", `{0: 'stain', 1: "Poren 'klein'"}`), yolov8 + `0.5`, "", "", false},
		{notes("names", "{0: 'stain', 1: 'pit', 2: 'crack'}"), boxes, "", `"classes" names 2, and the model's metadata 3`, false},
		{notes("names", "{0: 'stain', 1: 'pit'}"), boxes, "", "", false},
		{ends("RandomUniformLike"), first + `0.5`, "", "call eval()", true},
		{ends("RandomUniformLike"), first + `0.5`, `"random": true,`, "", false},
		{dropout(0.2, 1), first + `0.5`, "", "call eval()", true},
		{dropout(0.2, 0), first + `0.5`, "", "", false},
		{dropout(0, 1), first + `0.5`, "", "", false},
		{normalises(1), first + `0.5`, `"random": true,`, "call eval()", true},
		{normalises(0), first + `0.5`, "", "", false},
	} {
		g, dir := graph.Graph{}, t.TempDir()
		g.Input("x", "FP32", 1)
		c.build(&g)
		if strings.HasPrefix(c.output, first) {
			g.Output("y", "FP32", 1, 6)
		} else {
			g.Output("y", "FP32", 1, 6, 6)
		}
		err := g.Save(dir, `{"runtime": "onnx", "file": "model.onnx", `+c.more+`"input": {"name": "x", `+oneNumber+`}, "output": {"name": "y", `+c.output+`}}`)
		if err != nil {
			t.Fatal(err)
		}
		if err := Check(dir); c.want != "" {
			wantError(t, err, c.want)
		} else if err != nil {
			t.Errorf("%s: %v", c.output, err)
		}
		s, err := readSpec(filepath.Join(dir, SpecFile))
		if err != nil {
			t.Fatal(err)
		}
		if objection := s.(*childSpec).on(node).objectToONNX(dir); (objection != nil) != c.marks {
			t.Errorf("%s, refused for %q: at a load, %v", c.output, c.want, objection)
		}
	}
}

func TestABoxThatEndsInItsClassesNumberIsNoPass(t *testing.T) {
	o := childOf(t, oneNumber, `"reduce": "max", "layout": "yolov5", "classes": ["crack"], "reject_above": 0.5`).output
	_, err := o.judge(shaped(floats(1, 1, 9, 9, 0.95, 0), 1, 1, 6), oip.Tensor{}, o.thresholds)
	wantError(t, err, "box-score-class")
}

func TestNaNInAReturnedOutputCostsNoVerdict(t *testing.T) {
	s, err := specWith(`"reject_above": 0.5`, `, "return": ["map"]`)
	if err != nil {
		t.Fatal(err)
	}
	const header = `[{"datatype":"FP32","shape":[1]},{"datatype":"FP32","shape":[1]}]`
	nan := float32(math.NaN())
	for score, judged := range map[float32]bool{1: true, nan: false} {
		got, err := s.(*childSpec).on(node).result(slices.Concat([]byte{byte(len(header)), 0, 0, 0}, []byte(header), floats(score, nan).Data))
		if (err == nil) != judged || got.Reject != judged {
			t.Errorf("the score %v gave %+v, %v", score, got, err)
		}
	}
}
