//go:build cgo

package main

import (
	"fmt"
	"slices"

	ort "github.com/yalue/onnxruntime_go"

	"kestrel/internal/node/runtime/onnxfile"
	"kestrel/oip"
	"kestrel/runner"
)

var outputDatatypes = []string{"FP32", "FP64", "INT32", "INT64", "UINT8", "BOOL"}

// model is a loaded session.
type model struct {
	session *ort.DynamicAdvancedSession
	inputs  []runner.Input
	// datatypes are those that the file gives the outputs.
	datatypes []string
}

func newInfer(session *ort.DynamicAdvancedSession, order runner.Load) (runner.InferTensors, error) {
	graph, err := onnxfile.Read(order.File)
	if err != nil {
		return nil, err
	}
	m := &model{session: session, inputs: order.Inputs}
	for _, name := range order.Outputs {
		i := slices.IndexFunc(graph.Outputs, func(t onnxfile.Tensor) bool { return t.Name == name })
		if i < 0 || !slices.Contains(outputDatatypes, graph.Outputs[i].Datatype) {
			return nil, fmt.Errorf("the model has no output %q that is a tensor of FP32, FP64, INT32, INT64, UINT8 or BOOL", name)
		}
		m.datatypes = append(m.datatypes, graph.Outputs[i].Datatype)
	}
	return m.infer, nil
}

func (m *model) infer(data [][]byte) ([]oip.Tensor, error) {
	var inputs []ort.Value
	defer func() {
		for _, input := range inputs {
			_ = input.Destroy() // never fails
		}
	}()
	for i, in := range m.inputs {
		input, err := ort.NewCustomDataTensor(in.Shape, data[i], ort.TensorElementDataType(onnxfile.ElementType(in.Datatype)))
		if err != nil {
			return nil, err
		}
		inputs = append(inputs, input)
	}
	return runSession(m.session, inputs, m.datatypes)
}
