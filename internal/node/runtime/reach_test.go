package runtime

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrel/examples/onnx/graph"
)

// chain writes a model of steps such as "Clip . 0 1", in which the dot is the step before and a number is a constant.
func chain(t *testing.T, steps, datatype, output string, shape ...int64) (dir string) {
	t.Helper()
	g, dir, last := graph.Graph{}, t.TempDir(), "x"
	g.Input("x", "FP32", 1)
	for _, constant := range []float32{0, 1, 2, 100} {
		g.Weights(fmt.Sprint(constant), []float32{constant})
	}
	for i, step := range strings.Split(steps, "; ") {
		words := strings.Fields(strings.ReplaceAll(step, ".", last))
		last = fmt.Sprint("step", i)
		g.Op(last, words[0], words[1:])
	}
	g.Op("y", "Identity", []string{last})
	g.Output("y", datatype, shape...)
	if err := g.Save(dir, `{"runtime": "onnx", "file": "model.onnx", "input": {"name": "x", `+oneNumber+`}, "output": {"name": "y", `+output+`}}`); err != nil {
		t.Fatal(err)
	}
	return dir
}

func TestAThresholdThatNoScoreReachesIsRefusedWhateverBoundsTheScore(t *testing.T) {
	for _, c := range []struct {
		steps, datatype, field string
		reached, unreached     float32
	}{
		{"Div . 2; Clip . 0 1", "FP32", `"reject_above"`, 1, 1.5},
		{"Max . 0; Min . 1", "FP32", `"reject_above"`, 1, 1.5},
		{"Tanh .", "FP32", `"reject_below"`, -0.5, -2},
		{"Tanh .; Add . 1; Div . 2", "FP32", `"activation": "sigmoid", "reject_above"`, 0.7, 0.8},
		{"Sigmoid .; Sub 1 .; Mul . 100", "FP32", `"reject_above"`, 99, 128},
		{"Sigmoid .; Sub 1 .", "FP32", `"activation": "sigmoid", "reject_below"`, 0.6, 0.5},
		{"Sigmoid .; Sigmoid .", "FP32", `"reject_below"`, 0.6, 0.5},
		{"Sigmoid .; Sigmoid .", "FP32", `"reject_above"`, 0.7, 0.8},
		{"Softmax .; Concat . .; TopK . 1", "FP32", `"reject_above"`, 0.5, 50},
		{"Abs .; Neg .; Exp .", "FP32", `"reject_above"`, 0.5, 2},
		{"QuantizeLinear . 2; DequantizeLinear . 2", "FP32", `"reject_above"`, 510, 511},
		{"Relu .", "FP32", `"reject_below"`, 0, -1},
		{"Greater . 0; Where . 2 0", "FP32", `"reject_above"`, 2, 3},
		{"Unknown .", "BOOL", `"reject_above"`, 1, 1.5},
		{"Unknown .", "UINT8", `"reject_above"`, 255, 256},
	} {
		if err := Check(chain(t, c.steps, c.datatype, fmt.Sprint(c.field, ": ", c.reached), 1)); err != nil {
			t.Errorf("%s: %v", c.steps, err)
		}
		dir := chain(t, c.steps, c.datatype, fmt.Sprint(c.field, ": ", c.unreached), 1)
		wantError(t, Check(dir), "every part the same verdict")
		s, err := readSpec(filepath.Join(dir, SpecFile))
		if err != nil {
			t.Fatal(err)
		}
		wantError(t, s.(*childSpec).on(node).objectToONNX(dir), "every part the same verdict")
	}
}

func TestAScoreWithNoKnownBoundTakesAnyThreshold(t *testing.T) {
	for _, steps := range []string{
		"Sigmoid .; Mul . x", "Sigmoid .; Concat . x", "Sigmoid .; ReduceSum .", "Sigmoid .; Div 1 .", "Clip . 0 x", "Clip . 0", "Sigmoid .; Max . x",
		"Identity step0", strings.Repeat("Add . .; ", 200) + "Relu .",
	} {
		if err := Check(chain(t, steps, "FP32", `"reject_above": 1000`, 1)); err != nil {
			t.Errorf("%.40s: %v", steps, err)
		}
	}
}

// resultOf judges a reply in the protocol that the exchange asks for.
func resultOf(t *testing.T, e *exchange, shape string, values ...float32) Result {
	t.Helper()
	reply := floats(values...).Data
	if header := `[{"datatype":"FP32","shape":` + shape + `}]`; e.order.Outputs != nil {
		reply = slices.Concat([]byte{byte(len(header)), 0, 0, 0}, []byte(header), reply)
	}
	result, err := e.result(reply)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func TestAnOutputThatWouldBeReadInTheWrongPlacesIsRefusedOrMarked(t *testing.T) {
	const index, classes = `"index": 1, "reject_above": 0.5`, `"reduce": "max", "classes": ["good", "scratch"], "reject_above": 0.5`
	for _, c := range []struct {
		output string
		shape  []int64
		sound  bool
	}{
		{index, []int64{1, 2, 1, 2}, false}, {index, []int64{2, 2}, false}, {index, []int64{1, 4, 1, 1}, true}, {index, []int64{4}, true},
		{classes, []int64{4}, false}, {classes, []int64{2, 2}, true},
	} {
		if err := Check(chain(t, "Identity .", "FP32", c.output, c.shape...)); (err == nil) != c.sound {
			t.Errorf("%s on %v, when published: %v", c.output, c.shape, err)
		}
		shape := strings.ReplaceAll(fmt.Sprint(c.shape), " ", ",")
		if doubt := resultOf(t, childOf(t, oneNumber, c.output).on(node), shape, 0, 0, 1, 0).OutputDoubt; (doubt == nil) != c.sound {
			t.Errorf("%s on %v, from any runner: %v", c.output, c.shape, doubt)
		}
	}
}

func TestAnyRunnersSecondActivationIsMarkedUntilTheModelGivesALogit(t *testing.T) {
	for _, activation := range []string{"softmax", "sigmoid"} {
		output := `"index": 1, "activation": "` + activation + `", "reject_above": `
		e := childOf(t, oneNumber, output+"0.8").on(node)
		wantError(t, resultOf(t, e, "[1,2]", 0, 1).OutputDoubt, "only values from 0 to 1")
		for _, doubt := range []error{
			resultOf(t, e, "[1,2]", 3, -3).OutputDoubt, resultOf(t, e, "[1,2]", 0, 1).OutputDoubt,
			resultOf(t, childOf(t, oneNumber, output+"0.6").on(node), "[1,2]", 0, 1).OutputDoubt,
		} {
			if doubt != nil {
				t.Errorf("%s: %v", activation, doubt)
			}
		}
	}
}
