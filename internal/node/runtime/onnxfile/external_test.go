package onnxfile

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
)

// onnx.save with size_threshold=0 puts even a clamp's limits into another file.
func TestLimitsInExternalDataBoundAnOutput(t *testing.T) {
	weight := func(name string, place ...string) []byte {
		parts := [][]byte{field(weightName, name), protowire.AppendVarint(protowire.AppendTag(nil, weightType, protowire.VarintType), 1)}
		for i, key := range []string{"location", "offset", "length"}[:len(place)] {
			parts = append(parts, field(weightExternal, field(entryKey, key), field(entryValue, place[i])))
		}
		return field(graphWeight, parts...)
	}
	for name, c := range map[string]struct {
		high []string
		want Interval
	}{
		"with a length":      {[]string{"data", "4", "4"}, spanning(0, 0.25)},
		"to the file's end":  {[]string{"data", "8"}, spanning(0, 0.5)},
		"cut short":          {[]string{"data", "8", "8"}, Unbounded},
		"missing":            {[]string{"other"}, Unbounded},
		"outside its folder": {[]string{"../model/data", "4", "4"}, Unbounded},
	} {
		dir := filepath.Join(t.TempDir(), "model")
		data, err := binary.Append(nil, binary.LittleEndian, []float32{0, 0.25, 0.5})
		model := field(modelGraph, weight("low", "data", "0", "4"), weight("high", c.high...),
			field(graphNode, operator("Clip", "x", "y", field(nodeInput, "low"), field(nodeInput, "high"))), field(graphOutput, field(infoName, "y")))
		if err := errors.Join(err, os.Mkdir(dir, 0o755), os.WriteFile(dir+"/data", data, 0o644), os.WriteFile(dir+"/m.onnx", model, 0o644)); err != nil {
			t.Fatal(err)
		}
		if graph, err := Read(dir + "/m.onnx"); err != nil || graph.Ranges["y"] != c.want {
			t.Errorf("%s: got %v, %v", name, graph.Ranges, err)
		}
	}
}
