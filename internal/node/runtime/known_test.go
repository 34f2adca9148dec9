package runtime

import (
	"bytes"
	"image"
	"image/color"
	"image/jpeg"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/image/bmp"

	"kestrel/examples/onnx/graph"
	"kestrel/internal/node/runtime/picture"
	"kestrel/internal/node/runtime/supervisor"
	"kestrel/internal/platform/knownissue"
	"kestrel/oip"
)

func TestAFrameThatEndsInAnotherOfTheSameLengthIsRefused(t *testing.T) {
	var part, before bytes.Buffer
	_, _ = bmp.Encode(&part, plain(8, 8, color.White)), bmp.Encode(&before, plain(8, 8, color.Black))
	in, cut := inputOf(t, grayInput+`, "resize": "bilinear"}`), part.Len()/2
	if _, err := in.from(oip.Bytes(part.Bytes())); err != nil {
		t.Fatal(err)
	}
	_, err := in.from(oip.Bytes(slices.Concat(part.Bytes()[:cut], before.Bytes()[cut:])))
	knownissue.Expect(t, err != nil, "half of each frame was taken for a picture")
}

// Pillow gives the stored levels, as does OpenCV if it keeps the depth.
func TestAModelThatWasTrainedOnStoredLevelsGetsNoNegativeOfADeepTIFF(t *testing.T) {
	in := inputOf(t, grayInput+`, "bits": 16}`)
	stored, err := in.from(tiffOf(map[uint16][]uint16{258: {16}}))
	if err != nil {
		t.Fatal(err)
	}
	got, err := in.from(tiffOf(map[uint16][]uint16{258: {16}, 262: {0}}))
	knownissue.Expect(t, err != nil || bytes.Equal(got, stored), "the model got %v for %v", got, stored)
}

func TestDeepFramesAreResizedAsInFloatsAlsoAtSharpEdges(t *testing.T) {
	gap := gapToFloats(t, inputOf(t, deepInput+`"pillow-lanczos"}`))
	knownissue.Expect(t, gap <= 4, "a pixel is %.0f levels off", gap)
}

func TestPublishingRefusesACopyThatStallsOverOlderWeights(t *testing.T) {
	g, dir := graph.Graph{External: true}, t.TempDir()
	g.Input("x", "FP32", 1)
	g.Weights("w", slices.Repeat([]float32{1}, 8), 8)
	g.Output("y", "FP32", 1)
	if err := g.Save(dir, `{"runtime": "onnx", "file": "model.onnx", "input": {"name": "x", `+oneNumber+`}, "output": {"name": "y", "reject_above": 0.5}}`); err != nil {
		t.Fatal(err)
	}
	if err := Check(dir); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(filepath.Join(dir, graph.DataFile), floats(2, 2, 2, 2, 1, 1, 1, 1).Data, 0o600); err != nil {
		t.Fatal(err)
	}
	knownissue.Expect(t, Check(dir) != nil, "weights that are half new and half old pass")
}

func TestAnExtraReplyThatComesLateIsNoPartsVerdict(t *testing.T) {
	m := load(t, fakeFolder(t, ""), node)
	if got, err := m.Judge(t.Context(), "A", NewFrame(floats(answersAgainLater))); err != nil || !got.Reject {
		t.Fatalf("got %+v, %v", got, err)
	}
	got, err := m.Judge(t.Context(), "B", NewFrame(floats(0)))
	knownissue.Expect(t, err != nil || !got.Reject, "the next part got the score %v", got.Score)
}

func TestPlanesOfClassesAreNotMisreadFromARunnerOfTheFirstProtocol(t *testing.T) {
	var got Result
	m, refusal := LoadCandidate(t.Context(), sixScores(t, "planes"), node)
	if refusal == nil {
		defer m.Close()
		var err error
		if got, err = m.Judge(t.Context(), "A", NewFrame(floats(0))); err != nil {
			t.Fatal(err)
		}
	}
	knownissue.Expect(t, refusal != nil || got.Class == "scratch", "a pixel of the plane for scratches was read as a %s", got.Class)
}

func TestTheDecoderGoRefusesZerosForTheLastBlocksWithoutTheHelper(t *testing.T) {
	t.Setenv("PATH", "")
	if _, err := supervisor.Find(picture.HelperName); err == nil {
		t.Skip("this machine has kestrel-jpeg installed")
	}
	var file bytes.Buffer
	_ = jpeg.Encode(&file, image.NewGray(image.Rect(0, 0, 16, 16)), nil)
	in, end := inputOf(t, grayInput+`, "resize": true}`), file.Len()-4
	if _, err := in.from(oip.Bytes(file.Bytes())); err != nil {
		t.Fatal(err)
	}
	_, err := in.from(oip.Bytes(slices.Concat(file.Bytes()[:end], make([]byte, 1000), []byte{0xff, 0xd9})))
	knownissue.Expect(t, err != nil, "zeros were taken for rows")
}
