// Package graph writes small ONNX models, so that the example and the tests need no Python. The numbers in it are
// the field numbers of onnx.proto.
package graph

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"google.golang.org/protobuf/encoding/protowire"

	"kestrel/internal/node/runtime/onnxfile"
)

// The files that Save writes.
const (
	File     = "model.onnx"
	DataFile = "model.onnx.data"
)

// Graph is a model under construction.
type Graph struct {
	// External puts the weights that are added from now on in DataFile.
	External bool

	body, data, metadata []byte
}

// Attribute is a setting of an operator.
type Attribute []byte

// Int returns an attribute with one number.
func Int(name string, value int64) Attribute {
	return slices.Concat(text(1, name), number(3, value), number(20, 2))
}

// Ints returns an attribute with a list of numbers.
func Ints(name string, values ...int64) Attribute {
	attribute := slices.Concat(text(1, name), number(20, 7))
	for _, value := range values {
		attribute = append(attribute, number(8, value)...)
	}
	return attribute
}

// Input adds an input. A dimension may be onnxfile.Dynamic.
func (g *Graph) Input(name, datatype string, shape ...int64) {
	g.body = append(g.body, message(11, valueInfo(name, datatype, shape))...)
}

// Output adds an output.
func (g *Graph) Output(name, datatype string, shape ...int64) {
	g.body = append(g.body, message(12, valueInfo(name, datatype, shape))...)
}

// Weights adds a constant tensor.
func (g *Graph) Weights(name string, values []float32, shape ...int64) {
	raw, _ := binary.Append(nil, binary.LittleEndian, values) // floats always encode
	tensor := slices.Concat(number(2, int64(onnxfile.ElementType("FP32"))), text(8, name))
	for _, dim := range shape {
		tensor = append(tensor, number(1, dim)...)
	}
	if !g.External {
		g.body = append(g.body, message(5, tensor, message(9, raw))...)
		return
	}
	entry := func(key, value string) []byte { return message(13, text(1, key), text(2, value)) }
	g.body = append(g.body, message(5, tensor, number(14, 1),
		entry("location", DataFile), entry("offset", strconv.Itoa(len(g.data))), entry("length", strconv.Itoa(len(raw))))...)
	g.data = append(g.data, raw...)
}

// Op adds an operator, after those that give its inputs.
func (g *Graph) Op(output, kind string, inputs []string, attributes ...Attribute) {
	node := slices.Concat(text(2, output), text(4, kind))
	for _, input := range inputs {
		node = append(node, text(1, input)...)
	}
	for _, attribute := range attributes {
		node = append(node, message(5, attribute)...)
	}
	g.body = append(g.body, message(1, node)...)
}

// Note adds an entry to the model's metadata.
func (g *Graph) Note(key, value string) {
	g.metadata = append(g.metadata, message(14, text(1, key), text(2, value))...)
}

// Save writes the model and the text of its model.json into dir.
func (g *Graph) Save(dir, spec string) error {
	const irVersion, opset = 8, 17
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	write := func(name string, data []byte) error { return os.WriteFile(filepath.Join(dir, name), data, 0o644) }
	model := slices.Concat(number(1, irVersion), message(7, text(2, "graph"), g.body), message(8, number(2, opset)), g.metadata)
	err := errors.Join(write(File, model), write("model.json", []byte(spec)))
	if g.data != nil {
		err = errors.Join(err, write(DataFile, g.data))
	}
	return err
}

func valueInfo(name, datatype string, shape []int64) []byte {
	var dims []byte
	for _, dim := range shape {
		size := number(1, dim)
		if dim == onnxfile.Dynamic {
			size = nil
		}
		dims = append(dims, message(1, size)...)
	}
	return slices.Concat(text(1, name), message(2, message(1, number(1, int64(onnxfile.ElementType(datatype))), message(2, dims))))
}

func number(field protowire.Number, value int64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(nil, field, protowire.VarintType), uint64(value))
}

func text(field protowire.Number, value string) []byte { return message(field, []byte(value)) }

func message(field protowire.Number, parts ...[]byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, field, protowire.BytesType), slices.Concat(parts...))
}
