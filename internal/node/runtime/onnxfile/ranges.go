package onnxfile

import (
	"encoding/binary"
	"math"
	"slices"
	"strings"
)

// The operators whose results can be bounded. Any other may give any value.
var (
	activations = []string{"Softmax", "LogSoftmax", "Sigmoid"}
	// passOn give some of their first input's values, or means of them.
	passOn = []string{
		"Identity", "Dropout", "Reshape", "Flatten", "Squeeze", "Unsqueeze", "Transpose", "Expand", "Tile", "DepthToSpace", "SpaceToDepth",
		"Gather", "GatherElements", "GatherND", "Compress", "Slice", "Split", "TopK", "Resize", "Upsample",
		"ReduceMax", "ReduceMin", "ReduceMean", "MaxPool", "GlobalMaxPool", "GlobalAveragePool",
	}
	zeroToOne = []string{"Softmax", "Hardmax", "HardSigmoid", "Greater", "GreaterOrEqual", "Less", "LessOrEqual", "Equal", "And", "Or", "Xor", "Not"}
	monotone  = map[string]func(float64) float64{
		"Tanh": math.Tanh, "Erf": math.Erf, "Atan": math.Atan, "Exp": math.Exp, "Floor": math.Floor, "Ceil": math.Ceil, "Round": math.RoundToEven,
		"Sigmoid":  func(x float64) float64 { return 1 / (1 + math.Exp(-x)) },
		"Softplus": func(x float64) float64 { return max(x, 0) + math.Log1p(math.Exp(-math.Abs(x))) },
		"Relu":     func(x float64) float64 { return max(x, 0) },
		"Sqrt":     func(x float64) float64 { return math.Sqrt(max(x, 0)) },
		"Log":      func(x float64) float64 { return math.Log(max(x, 0)) },
		"Neg":      func(x float64) float64 { return -x },
	}
	// folds combine all their inputs, from the first to the last.
	folds = map[string]func(a, b Interval) Interval{
		"Add": Interval.add, "Sum": Interval.add, "Sub": Interval.sub, "Mul": Interval.mul, "Div": Interval.div,
		"Min": Interval.min, "Max": Interval.max, "Concat": Interval.union, "Mean": Interval.union,
	}
	datatypeRanges = map[string]Interval{"BOOL": Chances, "UINT8": {High: math.MaxUint8}}
)

const (
	// maxSteps bounds how far back from an output its range is followed, and maxVisits the work for all outputs.
	maxSteps  = 64
	maxVisits = 100_000
	// maxConstant is the most bytes of a constant whose values are read.
	maxConstant = 16 << 10
)

// outputRange bounds an output of the top graph.
func (r *reader) outputRange(s *scope, output Tensor) Interval {
	found := r.rangeOf(s, output.Name, maxSteps)
	if whole, narrow := datatypeRanges[output.Datatype]; narrow && (found.Low < whole.Low || found.High > whole.High) {
		return whole
	}
	return found
}

// rangeOf bounds a value by interval arithmetic over the operators that lead to it, at most so many steps back.
func (r *reader) rangeOf(s *scope, name string, steps int) Interval {
	r.visits++
	if s == nil || name == "" || steps == 0 || r.visits > maxVisits {
		return Unbounded
	}
	found, known := s.ranges[name]
	switch {
	case known:
	case s.weights[name] != nil:
		found = r.tensorRange(s.weights[name])
	case s.nodes[name] != nil:
		found = r.resultRange(s, name, steps-1)
	default:
		found = r.rangeOf(s.outer, name, steps)
	}
	s.ranges[name] = found
	return found
}

// resultRange is rangeOf for a value that an operator of this scope gives.
func (r *reader) resultRange(s *scope, name string, steps int) Interval {
	node := s.nodes[name]
	place := 0
	for output := range r.each(node, nodeOutput) {
		if string(output) == name {
			break
		}
		place++
	}
	kind := string(r.last(node, nodeKind))
	switch function := r.functions[functionID{string(r.last(node, nodeDomain)), kind}]; {
	case function != nil:
		return r.callRange(s, node, *function, place, steps)
	case kind == "If":
		return r.branchRange(s.branches[r.nth(node, nodeOutput, 0)], place, steps)
	case kind == "DequantizeLinear":
		found, scale := r.dequantizedRange(s, r.input(node, 0), steps), r.scaleRange(s, node, steps)
		found.Low, found.High = max(found.Low, scale.Low), min(found.High, scale.High) // both have zero
		return found
	case place > 0 && kind != "Split":
		return Unbounded // indices or a mask
	}
	found := r.operatorRange(kind, node, func(n int) Interval { return r.rangeOf(s, r.input(node, n), steps) })
	if slices.Contains(activations, kind) {
		found.Activation = kind
	}
	return found
}

func (r *reader) operatorRange(kind string, node []byte, input func(int) Interval) Interval {
	switch {
	case kind == "Resize" && string(r.last(r.attribute(node, "mode"), attributeText)) == "cubic":
		return Unbounded // it overshoots at edges
	case slices.Contains(passOn, kind):
		return input(0)
	case slices.Contains(zeroToOne, kind):
		return Chances
	case monotone[kind] != nil:
		return input(0).through(monotone[kind])
	case folds[kind] != nil && r.input(node, 1) != "" && r.input(node, maxSteps) == "":
		found := input(0)
		for n := 1; r.input(node, n) != ""; n++ {
			found = folds[kind](found, input(n))
		}
		return found
	}
	switch kind {
	case "LogSoftmax":
		return Interval{Low: -infinity}
	case "Sin", "Cos", "Sign", "Softsign":
		return spanning(-1, 1)
	case "Abs":
		return input(0).abs()
	case "ReduceL1", "ReduceL2", "ReduceSumSquare", "ArgMax", "ArgMin":
		return Unbounded.abs()
	case "AveragePool":
		return input(0).union(spanning(0)) // its padding may count
	case "Where":
		return input(1).union(input(2))
	case "Clip":
		limit := func(n int, attribute string, none float32) Interval {
			if r.input(node, n) != "" {
				return input(n)
			}
			return r.floatAttribute(node, attribute, spanning(none))
		}
		return input(0).max(limit(1, "min", -infinity)).min(limit(2, "max", infinity))
	case "Cast":
		return castRange(input(0), datatypeOf(r.last(r.attribute(node, "to"), attributeInt)))
	case "Constant":
		return r.floatAttribute(node, "value_float", r.tensorRange(r.last(r.attribute(node, "value"), attributeTensor)))
	}
	return Unbounded
}

func castRange(from Interval, datatype string) Interval {
	switch datatype {
	case "FP16", "FP32", "FP64":
		return from
	case "BOOL":
		return Chances
	}
	// A value that a whole number's type has no room for may become any other.
	if from.Low < 0 || from.High > math.MaxInt8 {
		return Unbounded
	}
	return from.through(math.Floor).union(from.through(math.Ceil))
}

// callRange follows a call into a function of the model. body is a copy, since each call has ranges of its own.
func (r *reader) callRange(caller *scope, node []byte, body scope, place, steps int) Interval {
	body.ranges = map[string]Interval{}
	for n := 0; n < maxSteps && r.nth(body.graph, functionInput, n) != ""; n++ {
		body.ranges[r.nth(body.graph, functionInput, n)] = r.rangeOf(caller, r.input(node, n), steps)
	}
	return r.rangeOf(&body, r.nth(body.graph, functionOutput, place), steps)
}

func (r *reader) branchRange(branches []*scope, place, steps int) Interval {
	if len(branches) != 2 {
		return Unbounded
	}
	of := func(s *scope) Interval {
		return r.rangeOf(s, string(r.last([]byte(r.nth(s.graph, graphOutput, place)), infoName)), steps)
	}
	return of(branches[0]).union(of(branches[1]))
}

// dequantizedRange bounds what a quantized value stands for. Quantizing may round a value past the end of its range, so only
// the ranges of activations are kept, whose ends are on the scale.
func (r *reader) dequantizedRange(s *scope, name string, steps int) Interval {
	for ; steps > 0; steps-- {
		node := s.nodes[name]
		name = r.input(node, 0)
		kind := string(r.last(node, nodeKind))
		if kind == "QuantizeLinear" {
			kind = r.rangeOf(s, name, steps).Activation
		}
		switch kind = strings.TrimPrefix(kind, "QLinear"); {
		case kind == "LogSoftmax":
			return Interval{Low: -infinity, Activation: kind}
		case slices.Contains(activations, kind):
			return Interval{High: 1, Activation: kind}
		case !slices.Contains(passOn, kind):
			return Unbounded
		}
	}
	return Unbounded
}

func (r *reader) floatAttribute(node []byte, name string, otherwise Interval) Interval {
	if value := r.last(r.attribute(node, name), attributeFloat); value != nil {
		return elementsRange[float32](value)
	}
	return otherwise
}

// tensorRange bounds a small constant.
func (r *reader) tensorRange(tensor []byte) Interval {
	if tensor = r.withValues(tensor); len(tensor) > maxConstant {
		return Unbounded
	}
	// Lists of floats have the same bytes as raw data.
	data := slices.Concat(slices.Concat(
		slices.Collect(r.each(tensor, weightRaw)), slices.Collect(r.each(tensor, weightFloats)), slices.Collect(r.each(tensor, weightDoubles)))...)
	switch datatypeOf(r.last(tensor, weightType)) {
	case "FP32":
		return elementsRange[float32](data)
	case "FP64":
		return elementsRange[float64](data)
	case "INT32":
		return elementsRange[int32](data)
	case "INT64":
		return elementsRange[int64](data)
	}
	return r.narrowRange(tensor)
}

func elementsRange[T float32 | float64 | int32 | int64](data []byte) Interval {
	values := make([]T, len(data)/binary.Size(T(0)))
	if _, err := binary.Decode(data, binary.LittleEndian, values); err != nil || len(values) == 0 {
		return Unbounded
	}
	return spanning(float32(slices.Min(values)), float32(slices.Max(values)))
}
