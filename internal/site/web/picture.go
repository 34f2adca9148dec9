package web

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"image"
	"image/color"
	"image/png"
	"io"
	"math"
	"net/http"
	"net/url"
	"slices"

	"golang.org/x/image/tiff"

	"kestrel/internal/plant/reference"
	"kestrel/internal/ui"
	"kestrel/oip"
)

// maxPixels bounds the memory of a picture that must be converted.
const maxPixels = 32 << 20

// converting lets two pictures be converted at once. A gallery asks for all of its own together, and the agent has plans to relay.
var converting = make(chan struct{}, 2)

// picture is one of a part's images on a page.
type picture struct{ Name, URL string }

// picturesOf needs an address that ends in ? or &.
func picturesOf(frame reference.Frame, address string) (pictures []picture) {
	for _, in := range frame {
		pictures = append(pictures, picture{in.Name, address + url.Values{"input": {in.Name}}.Encode()})
	}
	return pictures
}

// noPicture stands in for bytes that cannot be drawn.
const noPicture = `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 240 100"><text x="120" y="55" text-anchor="middle" ` +
	`font-family="sans-serif" font-size="14" fill="#7b8696">not a picture</text></svg>`

// servePicture answers with the input that the visit names, in a form that a browser shows.
func servePicture(w http.ResponseWriter, v *ui.Visit, frame reference.Frame) error {
	in, err := frame.Input(v.FormValue("input"))
	if err != nil {
		return err
	}
	if kind := reference.ContentType(in); slices.Contains([]string{"image/png", "image/jpeg", "image/bmp"}, kind) && !deepPNG(in.Data) {
		w.Header().Set("Content-Type", kind)
		_, _ = w.Write(in.Data) // a browser that has gone away will ask again
		return nil
	}
	select {
	case converting <- struct{}{}:
	case <-v.Context().Done():
		return v.Context().Err()
	}
	converted, err := convert(in)
	<-converting
	if err != nil {
		w.Header().Set("Content-Type", "image/svg+xml")
		_, _ = io.WriteString(w, noPicture)
		return nil //nolint:nilerr // the stand-in says it
	}
	w.Header().Set("Content-Type", "image/png")
	_, _ = w.Write(converted)
	return nil
}

// deepPNG reports whether a file is a PNG of 16 bits that is small enough to be converted.
func deepPNG(file []byte) bool {
	config, err := png.DecodeConfig(bytes.NewReader(file))
	return err == nil && deep(config.ColorModel) && int64(config.Width)*int64(config.Height) <= maxPixels
}

func deep(m color.Model) bool {
	return m == color.Gray16Model || m == color.RGBA64Model || m == color.NRGBA64Model
}

// convert makes a PNG of 8 bits of a picture or a raw frame.
func convert(in oip.Tensor) (_ []byte, err error) {
	defer func() {
		if fault := recover(); fault != nil { // decoders have panicked on malformed files
			err = fmt.Errorf("the image is damaged: %v", fault)
		}
	}()
	draw := drawRaw
	if in.Datatype == "BYTES" {
		draw = drawFile
	}
	drawn, err := draw(in)
	if err != nil {
		return nil, err
	}
	var file bytes.Buffer
	err = (&png.Encoder{CompressionLevel: png.BestSpeed}).Encode(&file, drawn)
	return file.Bytes(), err
}

// drawFile draws a TIFF or a PNG.
func drawFile(in oip.Tensor) (image.Image, error) {
	decodeConfig, decode := tiff.DecodeConfig, tiff.Decode
	if reference.PictureType(in.Data) == "png" {
		decodeConfig, decode = png.DecodeConfig, png.Decode
	}
	config, err := decodeConfig(bytes.NewReader(in.Data))
	if err != nil {
		return nil, err
	}
	if int64(config.Width)*int64(config.Height) > maxPixels {
		return nil, image.ErrFormat
	}
	decoded, err := decode(bytes.NewReader(in.Data))
	if err != nil || !deep(decoded.ColorModel()) || min(config.Width, config.Height) < 2 { // drawRaw drops a dimension of 1
		return decoded, err
	}
	return drawRaw(asRaw(decoded))
}

// asRaw returns a picture of 16 bits as a raw frame.
func asRaw(picture image.Image) oip.Tensor {
	size := picture.Bounds().Size()
	data := make([]byte, 0, 6*size.X*size.Y)
	for y := range size.Y {
		for x := range size.X {
			r, g, b, _ := picture.At(x, y).RGBA()
			for _, level := range [...]uint32{r, g, b} {
				data = binary.LittleEndian.AppendUint16(data, uint16(level))
			}
		}
	}
	return oip.Tensor{Datatype: "UINT16", Shape: []int64{int64(size.Y), int64(size.X), 3}, Data: data}
}

// elements reads one element of each datatype that can be drawn.
var elements = map[string]func([]byte) float64{
	"UINT8":  func(b []byte) float64 { return float64(b[0]) },
	"UINT16": func(b []byte) float64 { return float64(binary.LittleEndian.Uint16(b)) },
	"FP32":   func(b []byte) float64 { return float64(math.Float32frombits(binary.LittleEndian.Uint32(b))) },
}

// drawRaw draws a frame of the shape [height width], with three colours last or first. It spreads any but 8-bit values over
// the range of brightness, since a 12-bit camera would otherwise look black.
func drawRaw(in oip.Tensor) (image.Image, error) {
	shape := slices.DeleteFunc(slices.Clone(in.Shape), func(dim int64) bool { return dim == 1 })
	read, size := elements[in.Datatype], oip.ElementSize(in.Datatype)
	var height, width, pixelStep, colourStep int
	switch {
	case len(shape) == 2:
		height, width, pixelStep = int(shape[0]), int(shape[1]), 1
	case len(shape) == 3 && shape[2] == 3:
		height, width, pixelStep, colourStep = int(shape[0]), int(shape[1]), 3, 1
	case len(shape) == 3 && shape[0] == 3:
		height, width, pixelStep, colourStep = int(shape[1]), int(shape[2]), 1, int(shape[1]*shape[2])
	}
	if read == nil || height*width == 0 || height*width > maxPixels {
		return nil, image.ErrFormat
	}
	low, high := 0.0, 255.0
	if size > 1 {
		low, high = math.Inf(1), math.Inf(-1)
		for element := range slices.Chunk(in.Data, size) {
			low, high = min(low, read(element)), max(high, read(element))
		}
		// A uniform frame has no range of its own, and would look black.
		if low == high {
			low, high = 0, max(high, map[string]float64{"UINT16": math.MaxUint16, "FP32": 1}[in.Datatype])
		}
	}
	level := func(at int) uint8 {
		return uint8(math.Round(255 * (read(in.Data[at*size:]) - low) / max(high-low, 1e-9)))
	}
	drawn := image.NewRGBA(image.Rect(0, 0, width, height))
	for i := range height * width {
		at := i * pixelStep
		drawn.SetRGBA(i%width, i/width, color.RGBA{level(at), level(at + colourStep), level(at + 2*colourStep), 255})
	}
	return drawn, nil
}
