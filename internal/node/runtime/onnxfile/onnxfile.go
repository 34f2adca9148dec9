// Package onnxfile reads what an ONNX file says of its inputs, outputs, operators and external data. It needs no
// ONNX Runtime, and reads no weights but small constants.
package onnxfile

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/encoding/protowire"
)

// Dynamic stands for a dimension that the model leaves open.
const Dynamic = -1

// Graph is what a model needs and gives.
type Graph struct {
	// Inputs leaves out those that have a default among the weights.
	Inputs, Outputs []Tensor
	External        []External
	// Metadata is what the exporter has noted, such as the names of the classes.
	Metadata map[string]string
	// Ranges bounds the values of each output.
	Ranges map[string]Interval
	// Random names an operator that draws random numbers, and Training one that normalises as in training.
	Random, Training string
	// Suppresses says that the graph picks among a detector's boxes.
	Suppresses bool
}

// Tensor is an input or an output.
type Tensor struct {
	Name string
	// Datatype is a name of the Open Inference Protocol, or "other".
	Datatype string
	// Shape is nil if the model does not say.
	Shape []int64
}

func (t Tensor) String() string {
	dims := make([]string, len(t.Shape))
	for i, dim := range t.Shape {
		if dims[i] = "any"; dim != Dynamic {
			dims[i] = strconv.FormatInt(dim, 10)
		}
	}
	return fmt.Sprintf("%.80q as %s [%s]", t.Name, t.Datatype, strings.Join(dims, ", "))
}

// External is a weight that lies in another file, and ends at End or later.
type External struct {
	Location string
	End      uint64
}

// datatypes is indexed by the numbers of TensorProto.DataType.
var datatypes = [...]string{
	1: "FP32", 2: "UINT8", 3: "INT8", 4: "UINT16", 5: "INT16", 6: "INT32", 7: "INT64", 9: "BOOL", 10: "FP16", 11: "FP64",
}

// ElementType returns ONNX's number for a datatype, or -1.
func ElementType(datatype string) int { return slices.Index(datatypes[:], datatype) }

// The field numbers of onnx.proto.
const (
	modelGraph, modelMetadata, modelFunction            = 7, 14, 25
	functionName, functionInput, functionOutput         = 1, 4, 5
	functionNode, functionDomain, nodeDomain            = 7, 10, 7
	graphNode, graphWeight, graphInput, graphOutput     = 1, 5, 11, 12
	nodeInput, nodeOutput, nodeKind, nodeAttribute      = 1, 2, 4, 5
	attributeName, attributeFloat, attributeInt         = 1, 2, 3
	attributeText, attributeTensor, attributeGraph      = 4, 5, 6
	weightFloats, weightInts, weightRaw                 = 4, 5, 9
	weightType, weightDoubles                           = 2, 10
	weightName, weightExternal                          = 8, 13
	entryKey, entryValue                                = 1, 2
	infoName, infoType, typeTensor                      = 1, 2, 1
	tensorElement, tensorShape, shapeDim, dimensionSize = 1, 2, 1, 1
)

// maxDepth bounds graphs within graphs, as the branches of an If are.
const maxDepth = 32

// maxListed bounds the memory for the names, dimensions and external files that a model lists. Each counts its bytes
// and itemCost, which leaves room for a hundred thousand weights and operators.
const (
	maxListed = 64 << 20
	itemCost  = 64
	scopeCost = 4 * itemCost
)

var (
	errNotONNX  = errors.New("this is not an ONNX model, or it is cut short")
	errTooLarge = fmt.Errorf("its lists of inputs, outputs, operators and weights pass the limit of %d MiB", maxListed>>20)
)

// Read reads the ONNX file at path.
func Read(path string) (_ Graph, err error) {
	file, err := os.Open(path)
	if err != nil {
		return Graph{}, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return Graph{}, cmp.Or(err, errNotONNX)
	}
	data, err := unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ, unix.MAP_PRIVATE)
	if err != nil {
		return Graph{}, err
	}
	// A block that has gone bad on the disk must not end a node.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if fault := recover(); fault != nil {
			err = fmt.Errorf("read %s: %v", path, fault)
		}
		err = errors.Join(err, unix.Munmap(data))
	}()
	return parse(filepath.Dir(path), data)
}

func parse(dir string, model []byte) (Graph, error) {
	r := reader{dir: dir, functions: map[functionID]*scope{}}
	graph := r.last(model, modelGraph)
	weights := map[string]bool{}
	for weight := range r.each(graph, graphWeight) {
		weights[r.keep(r.last(weight, weightName))] = true
	}
	for info := range r.each(graph, graphInput) {
		if t := r.tensor(info); !weights[t.Name] {
			r.Inputs = append(r.Inputs, t)
		}
	}
	for info := range r.each(graph, graphOutput) {
		r.Outputs = append(r.Outputs, r.tensor(info))
	}
	top := r.walk(graph, graphNode, 0)
	for function := range r.each(model, modelFunction) {
		id, body := functionID{r.keep(r.last(function, functionDomain)), r.keep(r.last(function, functionName))}, r.walk(function, functionNode, 0)
		if r.functions[id] != nil {
			body = &scope{} // overloads are not told apart, so nothing is known of their results
		}
		r.functions[id] = body
	}
	r.Metadata, r.Ranges = map[string]string{}, map[string]Interval{}
	for entry := range r.each(model, modelMetadata) {
		r.Metadata[r.keep(r.last(entry, entryKey))] = r.keep(r.last(entry, entryValue))
	}
	for _, output := range r.Outputs {
		r.Ranges[output.Name] = r.outputRange(top, output)
	}
	if r.listed > maxListed {
		return Graph{}, errTooLarge
	}
	if r.malformed || len(r.Outputs) == 0 {
		return Graph{}, errNotONNX
	}
	return r.Graph, nil
}

type reader struct {
	Graph
	dir       string
	malformed bool
	listed    int
	functions map[functionID]*scope
	visits    int
}

type functionID struct{ domain, name string }

// keep counts an item towards maxListed, and returns its text. Past the limit, each yields nothing more.
func (r *reader) keep(text []byte) string {
	if r.listed += itemCost + len(text); r.listed > maxListed {
		return ""
	}
	return string(text)
}

// datatypeOf names a number of TensorProto.DataType.
func datatypeOf(number []byte) string {
	if element, _ := protowire.ConsumeVarint(number); element < uint64(len(datatypes)) && datatypes[element] != "" {
		return datatypes[element]
	}
	return "other"
}

func (r *reader) tensor(info []byte) Tensor {
	kind := r.last(r.last(info, infoType), typeTensor)
	t := Tensor{Name: r.keep(r.last(info, infoName)), Datatype: datatypeOf(r.last(kind, tensorElement))}
	for dim := range r.each(r.last(kind, tensorShape), shapeDim) {
		r.keep(nil)
		size, _ := protowire.ConsumeVarint(r.last(dim, dimensionSize))
		if t.Shape = append(t.Shape, int64(size)); int64(size) <= 0 {
			t.Shape[len(t.Shape)-1] = Dynamic
		}
	}
	return t
}

// each yields the values of one field of a message: the contents of a message or string, or the bytes of a number.
func (r *reader) each(message []byte, field protowire.Number) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for rest := message; len(rest) > 0 && r.listed <= maxListed; {
			number, kind, size := protowire.ConsumeField(rest)
			if size < 0 {
				r.malformed = true
				return
			}
			_, _, tag := protowire.ConsumeTag(rest)
			value := rest[tag:size]
			if rest = rest[size:]; kind == protowire.BytesType {
				value, _ = protowire.ConsumeBytes(value)
			}
			if number == field && !yield(value) {
				return
			}
		}
	}
}

func (r *reader) last(message []byte, field protowire.Number) (value []byte) {
	for value = range r.each(message, field) {
		continue
	}
	return value
}
