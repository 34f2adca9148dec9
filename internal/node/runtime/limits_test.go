package runtime

import (
	"bytes"
	"image/color"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/image/bmp"

	"kestrel/examples/onnx/graph"
	"kestrel/oip"
)

// No check could refuse the mixed bytes, since it would refuse the sound file too.
func TestAFrameThatEndsInAnotherIsTheFileOfASoundPicture(t *testing.T) {
	var part, before, sound bytes.Buffer
	_, _ = bmp.Encode(&part, plain(8, 8, color.White)), bmp.Encode(&before, plain(8, 8, color.Black))
	cut := part.Len() / 2
	mixed := slices.Concat(part.Bytes()[:cut], before.Bytes()[cut:])
	picture, err := bmp.Decode(bytes.NewReader(mixed))
	if err != nil || bmp.Encode(&sound, picture) != nil || !bytes.Equal(sound.Bytes(), mixed) {
		t.Fatalf("no camera would write these bytes: %v", err)
	}
	if _, err := inputOf(t, grayInput+`, "resize": "bilinear"}`).from(oip.Bytes(mixed)); err != nil {
		t.Error(err)
	}
}

func TestACopyThatStallsOverOlderWeightsIsTheFolderOfASoundModel(t *testing.T) {
	export := func(weights ...float32) string {
		g, dir := graph.Graph{External: true}, t.TempDir()
		g.Input("x", "FP32", 1)
		g.Weights("w", weights, 4)
		g.Output("y", "FP32", 1)
		if err := g.Save(dir, `{"runtime": "onnx", "file": "model.onnx", "input": {"name": "x", `+oneNumber+`}, "output": {"name": "y", "reject_above": 0.5}}`); err != nil {
			t.Fatal(err)
		}
		return dir
	}
	stalled := export(1, 1, 1, 1)
	file, err := os.OpenFile(filepath.Join(stalled, graph.DataFile), os.O_WRONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	_, _ = file.Write(floats(2, 2).Data)
	if err := file.Close(); err != nil || !maps.Equal(contents(t, stalled), contents(t, export(2, 2, 1, 1))) {
		t.Fatalf("no exporter would write this folder: %v", err)
	}
	if err := Check(stalled); err != nil {
		t.Error(err)
	}
}
