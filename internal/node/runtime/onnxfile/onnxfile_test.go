package onnxfile

import (
	"os"
	"testing"
)

func FuzzParse(f *testing.F) {
	model, err := os.ReadFile("../../../../examples/onnx/v2/model.onnx")
	if err != nil {
		f.Fatal(err)
	}
	if graph, err := parse("", model); err != nil || graph.Inputs[0].String() != `"image" as FP32 [any, 1, 48, 48]` || len(graph.External) != 3 {
		f.Fatalf("got %+v, %v", graph, err)
	}
	f.Add(model)
	f.Fuzz(func(t *testing.T, data []byte) {
		if graph, err := parse("", data); err == nil && len(graph.Outputs) == 0 {
			t.Errorf("accepted %+v", graph)
		}
	})
}
