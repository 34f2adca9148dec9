package onnxfile

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

var draws = []string{"RandomUniform", "RandomUniformLike", "RandomNormal", "RandomNormalLike", "Bernoulli", "Multinomial"}

// scope has the operator or the weight behind each name of one graph or function.
type scope struct {
	graph          []byte
	nodes, weights map[string][]byte
	// outer is the graph that this one is a branch of. branches has each operator's own, by its first output.
	outer    *scope
	branches map[string][]*scope
	// ranges has those that have been worked out.
	ranges map[string]Interval
}

// walk notes what the operators of a graph or function do, and where its weights are.
func (r *reader) walk(graph []byte, nodes protowire.Number, depth int) *scope {
	s := &scope{graph: graph, nodes: map[string][]byte{}, weights: map[string][]byte{}, branches: map[string][]*scope{}, ranges: map[string]Interval{}}
	r.listed += scopeCost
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
				branch, first := r.walk(inner, graphNode, depth+1), r.keep([]byte(r.nth(node, nodeOutput, 0)))
				branch.outer = s
				s.branches[first] = append(s.branches[first], branch)
			}
		}
	}
	return s
}

func (r *reader) noteOperator(s *scope, node []byte) {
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

// constantTensor returns the weight or Constant of that name, or nil.
func (r *reader) constantTensor(s *scope, name string) []byte {
	if node := s.nodes[name]; string(r.last(node, nodeKind)) == "Constant" {
		return r.last(r.attribute(node, "value"), attributeTensor)
	}
	return s.weights[name]
}

// constant returns the bytes of a weight or Constant that is small, or within the file.
func (r *reader) constant(s *scope, name string) (value []byte, known bool) {
	tensor := r.withValues(r.constantTensor(s, name))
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
