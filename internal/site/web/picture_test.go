package web

import (
	"bytes"
	"errors"
	"image"
	"image/color"
	"image/draw"
	"image/png"
	"net/http"
	"net/http/httptest"
	"testing"

	"golang.org/x/image/tiff"

	"kestrel/internal/plant/reference"
	"kestrel/internal/ui"
	"kestrel/oip"
)

func TestFramesAreDrawnForBrowsers(t *testing.T) {
	grey := image.NewGray(image.Rect(0, 0, 2, 2))
	grey.Pix[3] = 200
	var file bytes.Buffer
	if err := tiff.Encode(&file, grey, nil); err != nil {
		t.Fatal(err)
	}
	raw := func(datatype string, data []byte, shape ...int64) oip.Tensor {
		return oip.Tensor{Datatype: datatype, Shape: shape, Data: data}
	}
	for name, c := range map[string]struct {
		sent oip.Tensor
		// last is the pixel at the bottom right, or zero if there is no picture.
		last color.RGBA
	}{
		"a TIFF":              {oip.Bytes(file.Bytes()), color.RGBA{200, 200, 200, 255}},
		"half a TIFF":         {sent: oip.Bytes(file.Bytes()[:20])},
		"other bytes":         {sent: oip.Bytes([]byte("D"))},
		"grey":                {raw("UINT8", []byte{0, 0, 0, 7}, 1, 2, 2), color.RGBA{7, 7, 7, 255}},
		"uniformly grey":      {raw("UINT16", bytes.Repeat([]byte{0x80}, 8), 2, 2), color.RGBA{128, 128, 128, 255}},
		"colours last":        {raw("UINT8", []byte{9: 1, 10: 2, 11: 3}, 2, 2, 3), color.RGBA{1, 2, 3, 255}},
		"colours first":       {raw("UINT8", []byte{3: 1, 7: 2, 11: 3}, 1, 3, 2, 2), color.RGBA{1, 2, 3, 255}},
		"12 bits in 16":       {raw("UINT16", []byte{6: 0xff, 7: 0x0f}, 2, 2), color.RGBA{255, 255, 255, 255}},
		"a list of numbers":   {sent: raw("FP32", make([]byte, 16), 4)},
		"an unusual datatype": {sent: raw("INT64", make([]byte, 32), 2, 2)},
	} {
		var got color.RGBA
		if converted, err := convert(c.sent); err == nil {
			drawn, err := png.Decode(bytes.NewReader(converted))
			if err != nil {
				t.Fatal(err)
			}
			got = color.RGBAModel.Convert(drawn.At(1, 1)).(color.RGBA)
		}
		if got != c.last {
			t.Errorf("%s: got %v, want %v", name, got, c.last)
		}
	}
}

func TestPicturesOfOverEightBitsAreSpreadFromBlackToWhite(t *testing.T) {
	for _, deep := range []draw.Image{image.NewGray16(image.Rect(0, 0, 2, 2)), image.NewRGBA64(image.Rect(0, 0, 2, 2))} {
		draw.Draw(deep, deep.Bounds(), image.NewUniform(color.Gray16{1500}), image.Point{}, draw.Src)
		deep.Set(1, 0, color.Gray16{4000})
		var asPNG, asTIFF bytes.Buffer
		if err := errors.Join(png.Encode(&asPNG, deep), tiff.Encode(&asTIFF, deep, nil)); err != nil {
			t.Fatal(err)
		}
		for kind, file := range map[string][]byte{"PNG": asPNG.Bytes(), "TIFF": asTIFF.Bytes()} {
			w, visit := httptest.NewRecorder(), &ui.Visit{Request: httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil)}
			if err := servePicture(w, visit, reference.Frame{oip.Bytes(file)}); err != nil {
				t.Fatal(err)
			}
			shown, err := png.Decode(w.Body)
			if err != nil {
				t.Fatal(err)
			}
			if dark, light := color.GrayModel.Convert(shown.At(0, 0)), color.GrayModel.Convert(shown.At(1, 0)); dark != (color.Gray{0}) || light != (color.Gray{255}) {
				t.Errorf("a %s of %T is shown as %v and %v", kind, deep, dark, light)
			}
		}
	}
}
