package onnxfile

import (
	"bytes"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
)

var (
	activations = []string{"Softmax", "LogSoftmax", "Sigmoid"}
	// passOn are the operators that give some of their first input's values, or means of them.
	passOn = []string{
		"Identity", "Cast", "Dropout", "Reshape", "Flatten", "Squeeze", "Unsqueeze", "Transpose",
		"Gather", "GatherElements", "GatherND", "Slice", "Split", "Resize", "ReduceMax", "ReduceMean", "MaxPool", "GlobalMaxPool", "GlobalAveragePool",
	}
	draws = []string{"RandomUniform", "RandomUniformLike", "RandomNormal", "RandomNormalLike", "Bernoulli", "Multinomial"}
)

// maxSteps bounds the operators between an output and its activation.
const maxSteps = 32

// scope has the operator or the weight behind each name of one graph.
type scope struct{ nodes, weights map[string][]byte }

// walk notes what the operators of a graph or function do, and where its weights are.
func (r *reader) walk(graph []byte, nodes protowire.Number, depth int) scope {
	s := scope{map[string][]byte{}, map[string][]byte{}}
	if depth > maxDepth {
		r.malformed = true
		return s
	}
	if nodes == graphNode {
		for weight := range r.each(graph, graphWeight) {
			s.weights[r.keep(r.last(weight, weightName))] = weight
			r.noteExternal(weight)
		}
	}
	// Operators come after those that give their inputs.
	for node := range r.each(graph, nodes) {
		for output := range r.each(node, nodeOutput) {
			s.nodes[r.keep(output)] = node
		}
		r.noteOperator(s, node)
		for attribute := range r.each(node, nodeAttribute) {
			r.noteExternal(r.last(attribute, attributeTensor))
			for inner := range r.each(attribute, attributeGraph) {
				r.walk(inner, graphNode, depth+1)
			}
		}
	}
	return s
}

func (r *reader) noteOperator(s scope, node []byte) {
	switch kind := string(r.last(node, nodeKind)); {
	case slices.Contains(draws, kind):
		r.Random = kind
	case kind == "Dropout":
		rate, hasRate := r.constant(s, r.input(node, 1))
		training, _ := r.constant(s, r.input(node, 2))
		if !isZero(training) && (!hasRate || !isZero(rate)) {
			r.Random = kind
		}
	case kind == "BatchNormalization":
		// Older operator sets have no attribute, and give the running statistics as further outputs in training.
		if !isZero(r.last(r.attribute(node, "training_mode"), attributeInt)) || r.nth(node, nodeOutput, 1) != "" {
			r.Training = kind
		}
	case kind == "NonMaxSuppression":
		r.Suppresses = true
	}
}

// activation returns the one that a value has had last, or "". A value that stays quantized has another range, and so none.
func (r *reader) activation(s scope, name string) string {
	dequantized := false
	for range maxSteps {
		node := s.nodes[name]
		kind, fused := strings.CutPrefix(string(r.last(node, nodeKind)), "QLinear")
		switch {
		case (fused || kind == "QuantizeLinear") && !dequantized:
			return ""
		case slices.Contains(activations, kind):
			return kind
		case kind == "QuantizeLinear" || kind == "DequantizeLinear":
			dequantized = kind == "DequantizeLinear"
		case !slices.Contains(passOn, kind):
			return ""
		}
		name = r.input(node, 0)
	}
	return ""
}

// constant returns the bytes of a weight or Constant that is within the file.
func (r *reader) constant(s scope, name string) (value []byte, known bool) {
	tensor := s.weights[name]
	if node := s.nodes[name]; string(r.last(node, nodeKind)) == "Constant" {
		tensor = r.last(r.attribute(node, "value"), attributeTensor)
	}
	for _, field := range []protowire.Number{weightRaw, weightFloats, weightInts} {
		if value := r.last(tensor, field); name != "" && value != nil {
			return value, true
		}
	}
	return nil, false
}

func isZero(value []byte) bool { return len(bytes.TrimLeft(value, "\x00")) == 0 }

func (r *reader) attribute(node []byte, name string) []byte {
	for attribute := range r.each(node, nodeAttribute) {
		if string(r.last(attribute, attributeName)) == name {
			return attribute
		}
	}
	return nil
}

func (r *reader) input(node []byte, n int) string { return r.nth(node, nodeInput, n) }

func (r *reader) nth(message []byte, field protowire.Number, n int) string {
	for value := range r.each(message, field) {
		if n == 0 {
			return string(value)
		}
		n--
	}
	return ""
}
