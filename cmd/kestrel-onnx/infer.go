//go:build cgo

package main

import (
	"errors"
	"fmt"

	ort "github.com/yalue/onnxruntime_go"

	"kestrel/internal/node/runtime/onnxfile"
	"kestrel/runner"
)

// newInfer picks the code for the datatype that the file gives its output.
func newInfer(session *ort.DynamicAdvancedSession, order runner.Load) (runner.Infer, error) {
	graph, err := onnxfile.Read(order.File)
	if err != nil {
		return nil, err
	}
	for _, output := range graph.Outputs {
		if output.Name != order.Output {
			continue
		}
		switch output.Datatype {
		case "FP32":
			return inferring(session, order.Input, number[float32]), nil
		case "FP64":
			return inferring(session, order.Input, number[float64]), nil
		case "INT32":
			return inferring(session, order.Input, number[int32]), nil
		case "INT64":
			return inferring(session, order.Input, number[int64]), nil
		case "UINT8":
			return inferring(session, order.Input, number[uint8]), nil
		case "BOOL":
			return inferring(session, order.Input, truth), nil
		}
	}
	return nil, fmt.Errorf("the model has no output %q that is a tensor of FP32, FP64, INT32, INT64, UINT8 or BOOL", order.Output)
}

func number[T ort.FloatData | ort.IntData](v T) float32 { return float32(v) }

func truth(set bool) float32 {
	if set {
		return 1
	}
	return 0
}

func inferring[T ort.TensorData](session *ort.DynamicAdvancedSession, in runner.Input, score func(T) float32) runner.Infer {
	run := runToTensor[T]
	return func(data []byte) ([]float32, error) {
		input, err := ort.NewCustomDataTensor(in.Shape, data, ort.TensorElementDataType(onnxfile.ElementType(in.Datatype)))
		if err != nil {
			return nil, err
		}
		defer func() { _ = input.Destroy() }()
		output, err := run(session, input)
		// A file need not state its output's shape, so it takes the first warm-up to find that it has no dimensions.
		if errors.Is(err, ort.ZeroShapeLengthError) {
			run = runToScalar[T]
			output, err = run(session, input)
		}
		values := make([]float32, len(output))
		for i, v := range output {
			values[i] = score(v)
		}
		return values, err
	}
}

func runToTensor[T ort.TensorData](session *ort.DynamicAdvancedSession, input ort.Value) ([]T, error) {
	outputs := []ort.Value{nil}
	if err := session.Run([]ort.Value{input}, outputs); err != nil {
		return nil, err
	}
	defer func() { _ = outputs[0].Destroy() }()
	tensor, ok := outputs[0].(*ort.Tensor[T])
	if !ok {
		return nil, errors.New("the output does not have the datatype that the file gives it")
	}
	return tensor.GetData(), nil // the binding has copied it to Go's memory
}

// runToScalar brings its own output, since the binding cannot allocate one without dimensions.
func runToScalar[T ort.TensorData](session *ort.DynamicAdvancedSession, input ort.Value) ([]T, error) {
	output, err := ort.NewEmptyScalar[T]()
	if err != nil {
		return nil, err
	}
	defer func() { _ = output.Destroy() }()
	err = session.Run([]ort.Value{input}, []ort.Value{output})
	return []T{output.GetData()}, err
}
