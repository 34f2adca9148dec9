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
		"indices":   {operator("TopK", "p", "best", field(nodeOutput, "y")), Unbounded},
	} {
		model := slices.Concat(field(modelGraph, graphOf("y", operator("Sigmoid", "x", "p"), c.last)), function("Head", "Neg"), function("Endless", "Endless"))
		if graph, err := parse(model); err != nil || graph.Ranges["y"] != c.want {
			t.Errorf("%s: got %v, %v", name, graph.Ranges, err)
		}
	}
}
