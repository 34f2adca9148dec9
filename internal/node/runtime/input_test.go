package runtime

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"image"
	"image/color"
	"image/draw"
	"image/jpeg"
	"image/png"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrel/oip"
)

func childOf(t testing.TB, input, output string) *childSpec {
	t.Helper()
	s, err := parseSpec(SpecFile, fmt.Appendf(nil, `{"runtime": "fake", "file": "f", "input": {"name": "x", %s}, "output": {"name": "y", %s}}`, input, output))
	if err != nil {
		t.Fatal(err)
	}
	return s.(*childSpec)
}

func inputOf(t testing.TB, fields string) input {
	t.Helper()
	return childOf(t, fields, `"reject_above": 0`).inputs[0]
}

// from returns the model's input for what a station sent.
func (in input) from(sent oip.Tensor) ([]byte, error) {
	frame := NewFrame(sent)
	defer frame.Close()
	return in.prepare(context.Background(), frame.inputs[0])
}

func asPNG(img image.Image) oip.Tensor {
	var file bytes.Buffer
	_ = png.Encode(&file, img)
	return oip.Bytes(file.Bytes())
}

func asJPEG(img image.Image) oip.Tensor {
	var file bytes.Buffer
	_ = jpeg.Encode(&file, img, &jpeg.Options{Quality: 100})
	return oip.Bytes(file.Bytes())
}

func plain(width, height int, c color.Color) image.Image {
	img := image.NewNRGBA(image.Rect(0, 0, width, height))
	draw.Draw(img, img.Rect, image.NewUniform(c), image.Point{}, draw.Src)
	return img
}

func TestPicturesBecomeTensors(t *testing.T) {
	two := asPNG(&image.NRGBA{Pix: []byte{10, 20, 30, 255, 40, 50, 60, 255}, Stride: 8, Rect: image.Rect(0, 0, 2, 1)})
	gray := &image.Gray{Pix: []byte{1, 2, 3, 4, 5, 255}, Stride: 3, Rect: image.Rect(0, 0, 3, 2)}
	deep := &image.Gray16{Pix: []byte{0x00, 0x80}, Stride: 2, Rect: image.Rect(0, 0, 1, 1)}
	for _, c := range []struct {
		datatype, shape, how string
		image                oip.Tensor
		want                 []byte
	}{
		{"UINT8", "1, 3, 1, 2", `"layout": "NCHW", "colors": "RGB"`, two, []byte{10, 40, 20, 50, 30, 60}},
		{"UINT8", "1, 2, 3", `"layout": "NHWC", "colors": "BGR"`, two, []byte{30, 20, 10, 60, 50, 40}},
		{"UINT8", "1, 1, 1, 2", `"layout": "NCHW", "colors": "gray"`, two, []byte{18, 48}},
		{"UINT8", "1, 2, 3, 1", `"layout": "NHWC", "colors": "gray"`, asPNG(gray), gray.Pix},
		{"UINT8", "1, 1, 1, 1", `"layout": "NCHW", "colors": "gray", "resize": true`, asJPEG(plain(40, 30, color.Gray{Y: 77})), []byte{77}},
		{"FP32", "1, 3, 1, 2", `"layout": "NCHW", "colors": "RGB", "divide_by": 10, "mean": [1, 1, 2], "std": [1, 2, 4]`, two, floats(0, 3, 0.5, 2, 0.25, 1).Data},
		{"FP32", "1, 1, 1, 1", `"layout": "NCHW", "colors": "gray", "divide_by": 1`, asPNG(deep), floats(128.0 / 257).Data},
	} {
		got, err := inputOf(t, fmt.Sprintf(`"datatype": %q, "shape": [%s], "image": {%s}`, c.datatype, c.shape, c.how)).from(c.image)
		if err != nil || !bytes.Equal(got, c.want) {
			t.Errorf("%s [%s] %s: got %v, %v; want %v", c.datatype, c.shape, c.how, got, err, c.want)
		}
	}
}

const grayInput = `"datatype": "FP32", "shape": [1, 1, 2, 3], "image": {"layout": "NCHW", "colors": "gray", "divide_by": 255`

func TestTensorsMayLeaveOutDimensionsOfOne(t *testing.T) {
	tensor := floats(1, 2, 3, 4, 5, 6)
	for shape, fits := range map[[3]int64]bool{{1, 2, 3}: true, {2, 3, 1}: true, {1, 3, 2}: false, {1, 1, 6}: false} {
		tensor.Shape = shape[:]
		if got, err := inputOf(t, grayInput+"}").from(tensor); fits != (err == nil && bytes.Equal(got, tensor.Data)) {
			t.Errorf("%v: %v", shape, err)
		}
	}
}

func TestBadImagesAreRefusedWithTheirCause(t *testing.T) {
	good := asPNG(plain(3, 2, color.White))
	vast := slices.Clone(good.Data)
	copy(vast[16:], "\x00\x01\x00\x00\x00\x01\x00\x00")
	binary.BigEndian.PutUint32(vast[29:], crc32.ChecksumIEEE(vast[12:29]))
	for want, image := range map[string]oip.Tensor{
		"neither a PNG nor a JPEG":                  encoded("iVBORw0KGgo="),
		"damaged":                                   oip.Bytes(good.Data[:len(good.Data)-20]),
		"transparent":                               asPNG(plain(3, 2, color.Transparent)),
		"65536x65536 pixels; the limit":             oip.Bytes(vast),
		"or a PNG or JPEG as BYTES, not UINT8 [2 3": {Datatype: "UINT8", Shape: []int64{2, 3}, Data: make([]byte, 6)},
	} {
		_, err := inputOf(t, grayInput+`, "resize": true}`).from(image)
		wantError(t, err, want)
	}
	_, err := inputOf(t, grayInput+"}").from(asPNG(plain(2, 3, color.White)))
	wantError(t, err, "has 2x3 pixels; the model takes 3x2")
}

func TestScores(t *testing.T) {
	const input = `"datatype": "FP32", "shape": [1]`
	for _, c := range []struct {
		output          string
		rejects, passes []float32
	}{
		{`"reject_above": 0.7`, []float32{0.7}, []float32{0.69}},
		{`"reject_below": 0.7`, []float32{0.7}, []float32{0.71}},
		{`"reject_above": 0.5, "index": 1`, []float32{0, 1}, []float32{1, 0}},
		{`"reject_above": 0.9, "activation": "sigmoid"`, []float32{2.2}, []float32{2.1}},
		{`"reject_below": 0.5, "activation": "softmax", "index": 0`, []float32{1000.5, 1000, 1000}, []float32{1001, 1000, 1000}},
	} {
		e := childOf(t, input, c.output).on(node)
		e.useFirstProtocol()
		high, err1 := e.result(floats(c.rejects...).Data)
		low, err2 := e.result(floats(c.passes...).Data)
		if !high.Reject || low.Reject || err1 != nil || err2 != nil {
			t.Errorf("%s: %v, %v and %v, %v", c.output, high, err1, low, err2)
		}
		for _, bad := range []float64{math.NaN(), math.Inf(1), math.Inf(-1)} {
			c.passes[0] = float32(bad)
			_, err := e.result(floats(c.passes...).Data)
			wantError(t, err, "NaN or infinity")
		}
	}
}

func FuzzPicture(f *testing.F) {
	f.Add(asPNG(plain(3, 2, color.White)).Data)
	f.Add(asJPEG(plain(9, 9, color.White)).Data)
	in := inputOf(f, grayInput+`, "resize": true}`)
	f.Fuzz(func(t *testing.T, file []byte) {
		if data, err := in.from(oip.Bytes(file)); err == nil && (len(data) != 24 || !finite("FP32", data)) {
			t.Errorf("got %v", data)
		}
	})
}

// BenchmarkPicture times the decoding of a noisy JPEG for a model that takes 224x224.
func BenchmarkPicture(b *testing.B) {
	in := inputOf(b, `"datatype": "FP32", "shape": [1, 3, 224, 224], "image": {"layout": "NCHW", "colors": "RGB", "divide_by": 255, "resize": true}`)
	for _, size := range []image.Point{{224, 224}, {1280, 1024}} {
		img := image.NewRGBA(image.Rectangle{Max: size})
		for i := range img.Pix {
			img.Pix[i] = byte(120 + rand.IntN(16))
		}
		var file bytes.Buffer
		_ = jpeg.Encode(&file, img, &jpeg.Options{Quality: 90})
		b.Run(fmt.Sprintf("%dx%d", size.X, size.Y), func(b *testing.B) {
			for b.Loop() {
				if _, err := in.from(oip.Bytes(file.Bytes())); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
