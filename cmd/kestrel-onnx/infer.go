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
	// scalars is set once it has shown that the outputs without a stated shape have no dimensions.
	scalars bool
}

func newInfer(session *ort.DynamicAdvancedSession, order runner.Load) (runner.InferTensors, error) {
	graph, err := onnxfile.Read(order.File)
	if err != nil {
		return nil, err
	}
	m := &model{session: session, inputs: order.Inputs}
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
	outputs, err = m.run(inputs)
	// A file need not state an output's shape, so it takes the first warm-up to find that it has no dimensions.
	if errors.Is(err, ort.ZeroShapeLengthError) {
		m.scalars = true
		return m.run(inputs)
	}
	return outputs, err
}

func (m *model) run(inputs []ort.Value) (outputs []oip.Tensor, err error) {
	values := make([]ort.Value, len(m.outputs))
	defer destroy(values)
	for i, output := range m.outputs {
		// The binding allocates the other outputs, but cannot allocate one without dimensions.
		if m.scalars && output.Shape == nil {
			if values[i], err = datatypes[output.Datatype].newScalar(); err != nil {
				return nil, err
			}
		}
	}
	if err := m.session.Run(inputs, values); err != nil {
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

func destroy(values []ort.Value) {
	for _, v := range values {
		// After a failure the binding may leave a nil pointer in the interface.
		if v != nil && !reflect.ValueOf(v).IsNil() {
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
