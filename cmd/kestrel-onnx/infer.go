//go:build cgo

package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"reflect"
	"slices"

	ort "github.com/yalue/onnxruntime_go"

	"kestrel/internal/node/runtime/onnxfile"
	"kestrel/oip"
	"kestrel/runner"
)

// model is a loaded session, with what the file says of its outputs.
type model struct {
	session *ort.DynamicAdvancedSession
	inputs  []runner.Input
	outputs []onnxfile.Tensor
	// scalars marks the outputs that had no dimensions in the last run. The binding allocates any other output, but must
	// be handed such a one. That is a guess for the next run: a squeezed list has no dimensions only when it has one item.
	scalars []bool
}

func newInfer(session *ort.DynamicAdvancedSession, order runner.Load) (runner.InferTensors, error) {
	graph, err := onnxfile.Read(order.File)
	if err != nil {
		return nil, err
	}
	m := &model{session: session, inputs: order.Inputs, scalars: make([]bool, len(order.Outputs))}
	for _, name := range order.Outputs {
		i := slices.IndexFunc(graph.Outputs, func(t onnxfile.Tensor) bool { return t.Name == name })
		if i < 0 || datatypes[graph.Outputs[i].Datatype] == nil {
			return nil, fmt.Errorf("the model has no output %q that is a tensor of FP32, FP64, INT32, INT64, UINT8 or BOOL", name)
		}
		m.outputs = append(m.outputs, graph.Outputs[i])
	}
	return m.infer, nil
}

func (m *model) infer(data [][]byte) (outputs []oip.Tensor, err error) {
	inputs := make([]ort.Value, len(m.inputs))
	defer destroy(inputs)
	for i, in := range m.inputs {
		input, err := ort.NewCustomDataTensor(in.Shape, data[i], ort.TensorElementDataType(onnxfile.ElementType(in.Datatype)))
		if err != nil {
			return nil, err
		}
		inputs[i] = input
	}
	guessed := slices.Contains(m.scalars, true)
	for {
		outputs, err = m.run(inputs)
		switch {
		case errors.Is(err, errNewScalar):
		case err != nil && guessed:
			guessed = false
			clear(m.scalars)
		default:
			return outputs, err
		}
	}
}

// errNewScalar says that a run has marked one more output in scalars.
var errNewScalar = errors.New("an output has no dimensions")

func (m *model) run(inputs []ort.Value) (outputs []oip.Tensor, err error) {
	values := make([]ort.Value, len(m.outputs))
	defer destroy(values)
	for i, output := range m.outputs {
		if m.scalars[i] {
			if values[i], err = datatypes[output.Datatype].newScalar(); err != nil {
				return nil, err
			}
		}
	}
	err = m.session.Run(inputs, values)
	// The binding fills the outputs in their order, and stops at the one that it cannot.
	if i := slices.IndexFunc(values, isMissing); i >= 0 && errors.Is(err, ort.ZeroShapeLengthError) {
		m.scalars[i] = true
		return nil, errNewScalar
	}
	if err != nil {
		return nil, err
	}
	for i, output := range m.outputs {
		data, err := datatypes[output.Datatype].bytes(values[i])
		if err != nil {
			return nil, err
		}
		outputs = append(outputs, oip.Tensor{Datatype: output.Datatype, Shape: values[i].GetShape(), Data: data})
	}
	return outputs, nil
}

// isMissing allows for the nil pointer that the binding may leave in the interface after a failure.
func isMissing(v ort.Value) bool { return v == nil || reflect.ValueOf(v).IsNil() }

func destroy(values []ort.Value) {
	for _, v := range values {
		if !isMissing(v) {
			_ = v.Destroy() // never fails
		}
	}
}

// datatype reaches the binding's generic types by the name of their element.
type datatype interface {
	newScalar() (ort.Value, error)
	bytes(ort.Value) ([]byte, error)
}

var datatypes = map[string]datatype{
	"FP32": element[float32]{}, "FP64": element[float64]{}, "INT32": element[int32]{}, "INT64": element[int64]{},
	"UINT8": element[uint8]{}, "BOOL": element[bool]{},
}

type element[T ort.TensorData] struct{}

func (element[T]) newScalar() (ort.Value, error) {
	scalar, err := ort.NewEmptyScalar[T]()
	if err != nil {
		return nil, err
	}
	return scalar, nil
}

func (element[T]) bytes(v ort.Value) ([]byte, error) {
	switch v := v.(type) {
	case *ort.Tensor[T]:
		return binary.Append(nil, binary.LittleEndian, v.GetData())
	case *ort.Scalar[T]:
		return binary.Append(nil, binary.LittleEndian, v.GetData())
	}
	return nil, errors.New("an output does not have the datatype that the file gives it")
}
