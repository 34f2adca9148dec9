package picture

import (
	"bytes"
	"image"
	"image/png"
	"slices"
	"testing"

	"golang.org/x/image/bmp"
	"golang.org/x/image/tiff"
	"pgregory.net/rapid"

	"kestrel/oip"
)

// The comparison with Pillow and OpenCV is among the tests in e2e. This one tries the shapes that no camera has.
func TestAPlainFrameOfAnyShapeStaysPlain(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		side := rapid.OneOf(rapid.IntRange(1, 4), rapid.IntRange(1, 400))
		r := Recipe{
			Decoder: Turbo, Raw: RGB, Pad: 99, Size: image.Pt(side.Draw(t, "width"), side.Draw(t, "height")),
			Colors: rapid.SampledFrom([]string{Gray, RGB, BGR}).Draw(t, "colors"),
			Filter: rapid.SampledFrom([]Filter{PillowBilinear, PillowBicubic, PillowLanczos, OpenCVBilinear}).Draw(t, "filter"),
			Planar: rapid.Bool().Draw(t, "planar"), Letterbox: rapid.Bool().Draw(t, "letterbox"),
		}
		if !r.Letterbox && rapid.Bool().Draw(t, "middle") {
			r.ShorterSide = max(r.Size.X, r.Size.Y) + side.Draw(t, "excess") - 1
		}
		shape := []int64{1 + int64(side.Draw(t, "rows")), int64(side.Draw(t, "columns")), rapid.SampledFrom([]int64{1, 3}).Draw(t, "channels")}
		datatype := rapid.SampledFrom([]string{"UINT8", "UINT16"}).Draw(t, "datatype")
		data := bytes.Repeat([]byte{99}, int(shape[0]*shape[1]*shape[2])*oip.ElementSize(datatype))
		got, err := r.Input(t.Context(), &Frame{Tensor: oip.Tensor{Datatype: datatype, Shape: shape, Data: data}})
		if err != nil || len(got) != r.Size.X*r.Size.Y*r.Channels() || slices.Min(got) != 99 || slices.Max(got) != 99 {
			t.Fatalf("got %v, %v", got, err)
		}
	})
}

func FuzzLosslessFormats(f *testing.F) {
	var asPNG, asBMP, asTIFF bytes.Buffer
	img := image.NewGray(image.Rect(0, 0, 5, 3))
	_, _, _ = png.Encode(&asPNG, img), bmp.Encode(&asBMP, img), tiff.Encode(&asTIFF, img, nil)
	for _, file := range []*bytes.Buffer{&asPNG, &asBMP, &asTIFF} {
		f.Add(file.Bytes())
	}
	r := Recipe{Decoder: Turbo, Colors: RGB, Filter: OpenCVBilinear, Size: image.Pt(2, 2)}
	f.Fuzz(func(t *testing.T, file []byte) {
		frame := &Frame{Tensor: oip.Bytes(file)}
		defer frame.Close()
		if got, err := r.Input(t.Context(), frame); err == nil && len(got) != 12 {
			t.Errorf("got %v", got)
		}
	})
}
