package onnxfile

import (
	"math"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
)

func field[T string | []byte](number protowire.Number, parts ...T) []byte {
	var content []byte
	for _, part := range parts {
		content = append(content, part...)
	}
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), content)
}

func operator(kind, input, output string, more ...[]byte) []byte {
	return slices.Concat(field(nodeKind, kind), field(nodeInput, input), field(nodeOutput, output), slices.Concat(more...))
}

func TestRangesAreFollowedThroughFunctionsBranchesAndAttributes(t *testing.T) {
	graphOf := func(output string, nodes ...[]byte) (graph []byte) {
		for _, node := range nodes {
			graph = append(graph, field(graphNode, node)...)
		}
		return append(graph, field(graphOutput, field(infoName, output))...)
	}
	function := func(name, kind string) []byte {
		return field(modelFunction, field(functionName, name), field(functionInput, "a"), field(functionOutput, "b"), field(functionNode, operator(kind, "a", "b")))
	}
	branch := func(kind string) []byte {
		return field(nodeAttribute, field(attributeGraph, graphOf("z", operator(kind, "p", "z"))))
	}
	atMost := field(nodeAttribute, field(attributeName, "max"),
		protowire.AppendFixed32(protowire.AppendTag(nil, attributeFloat, protowire.Fixed32Type), math.Float32bits(0.5)))
	toFloat := field(nodeAttribute, field(attributeName, "to"), protowire.AppendVarint(protowire.AppendTag(nil, attributeInt, protowire.VarintType), 1))
	for name, c := range map[string]struct {
		last []byte
		want Interval
	}{
		"function":  {operator("Head", "p", "y"), spanning(-1, 0)},
		"recursion": {operator("Endless", "p", "y"), Unbounded},
		"branches":  {operator("If", "x", "y", branch("Identity"), branch("Neg")), spanning(-1, 1)},
		"old clip":  {operator("Clip", "p", "y", atMost), spanning(0, 0.5)},
		"cast":      {operator("Cast", "p", "y", toFloat), Interval{0, 1, "Sigmoid"}},
		"bicubic":   {operator("Resize", "p", "y", field(nodeAttribute, field(attributeName, "mode"), field(attributeText, "cubic"))), Unbounded},
		"indices":   {operator("TopK", "p", "best", field(nodeOutput, "y")), Unbounded},
	} {
		model := slices.Concat(field(modelGraph, graphOf("y", operator("Sigmoid", "x", "p"), c.last)), function("Head", "Neg"), function("Endless", "Endless"))
		if graph, err := parse("", model); err != nil || graph.Ranges["y"] != c.want {
			t.Errorf("%s: got %v, %v", name, graph.Ranges, err)
		}
	}
}

func TestQuantizedScalesAndHalfFloatsBoundAnOutput(t *testing.T) {
	weight := func(name, datatype string, values []byte) []byte {
		kind := protowire.AppendVarint(protowire.AppendTag(nil, weightType, protowire.VarintType), uint64(ElementType(datatype)))
		return field(graphWeight, field(weightName, name), kind, values)
	}
	weights := slices.Concat(
		weight("half", "FP16", field(weightRaw, "\x00\x38")),
		weight("one", "FP16", field(weightInts, protowire.AppendVarint(nil, 0x3c00))),
		weight("lowest", "INT8", field(weightInts, protowire.AppendVarint(nil, math.MaxUint64-127))),
		weight("five", "UINT8", field(weightRaw, "\x05")))
	for _, c := range []struct {
		kind, second, third string
		want                Interval
	}{
		{"Clip", "half", "one", spanning(0.5, 1)},
		{"DequantizeLinear", "half", "lowest", spanning(0, 127.5)},
		{"DequantizeLinear", "half", "five", spanning(-2.5, 125)},
		{"DequantizeLinear", "x", "five", Unbounded},
		{"DequantizeLinear", "half", "", Unbounded},
	} {
		node := operator(c.kind, "x", "y", field(nodeInput, c.second), field(nodeInput, c.third))
		graph, err := parse("", field(modelGraph, weights, field(graphNode, node), field(graphOutput, field(infoName, "y"))))
		if err != nil || graph.Ranges["y"] != c.want {
			t.Errorf("%v: got %v, %v", c, graph.Ranges, err)
		}
	}
}
