//go:build cgo

package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"runtime"

	ort "github.com/yalue/onnxruntime_go"

	"kestrel/internal/node/runtime/onnxfile"
	"kestrel/internal/node/runtime/runner"
)

func load(order runner.Load) (runner.Infer, error) {
	settings := struct {
		Threads int `json:"threads"`
	}{Threads: runtime.GOMAXPROCS(0)}
	if err := json.Unmarshal(order.Options, &settings); err != nil {
		return nil, fmt.Errorf("options: %w", err)
	}
	if _, err := openLibrary(); err != nil {
		return nil, err
	}
	options, err := ort.NewSessionOptions()
	if err != nil {
		return nil, err
	}
	defer func() { _ = options.Destroy() }()
	// Threads that spin after a part would take the processors from the node's other model.
	err = errors.Join(options.SetIntraOpNumThreads(settings.Threads), options.AddSessionConfigEntry("session.intra_op.allow_spinning", "0"))
	if err != nil {
		return nil, err
	}
	var session *ort.DynamicAdvancedSession
	// The thread that runs the model is one of the threads, so the pool has one fewer.
	inBackground(settings.Threads-1, func() {
		session, err = ort.NewDynamicAdvancedSession(order.File, []string{order.Input.Name}, []string{order.Output}, options)
	})
	if err != nil {
		return nil, err
	}
	return func(data []byte) ([]float32, error) { return infer(session, order.Input, data) }, nil
}

func infer(session *ort.DynamicAdvancedSession, in runner.Input, data []byte) ([]float32, error) {
	input, err := ort.NewCustomDataTensor(in.Shape, data, ort.TensorElementDataType(onnxfile.ElementType(in.Datatype)))
	if err != nil {
		return nil, err
	}
	defer func() { _ = input.Destroy() }()
	outputs := []ort.Value{nil}
	if err := session.Run([]ort.Value{input}, outputs); err != nil {
		return nil, err
	}
	defer func() { _ = outputs[0].Destroy() }()
	switch output := outputs[0].(type) {
	case *ort.Tensor[float32]:
		return floats(output), nil
	case *ort.Tensor[float64]:
		return floats(output), nil
	case *ort.Tensor[int32]:
		return floats(output), nil
	case *ort.Tensor[int64]:
		return floats(output), nil
	case *ort.Tensor[uint8]:
		return floats(output), nil
	case *ort.Tensor[bool]:
		values := make([]float32, len(output.GetData()))
		for i, set := range output.GetData() {
			if set {
				values[i] = 1
			}
		}
		return values, nil
	}
	return nil, errors.New("the output is not a tensor of FP32, FP64, INT32, INT64, UINT8 or BOOL")
}

func floats[T ort.FloatData | ort.IntData](tensor *ort.Tensor[T]) []float32 {
	values := make([]float32, len(tensor.GetData()))
	for i, v := range tensor.GetData() {
		values[i] = float32(v)
	}
	return values
}
