package runtime

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"image"
	"image/jpeg"
	"image/png"
	"math"
	"slices"

	"golang.org/x/image/draw"

	"kestrel/runner"
)

// maxPixels bounds what a small file can decode to.
const maxPixels = 32 << 20

// picture says how a PNG or JPEG becomes a model's input: each value is (pixel/divideBy - mean)/std, for pixels of 0 to 255.
type picture struct {
	width, height, channels int
	layout, colors          string
	resize                  bool
	float                   bool
	divideBy                float32
	mean, std               []float32
}

func parsePicture(v value, in runner.Input) (*picture, error) {
	p := &picture{float: in.Datatype == "FP32", divideBy: 1}
	known := fields{
		"layout": oneOf(&p.layout, "NCHW", "NHWC"),
		"colors": oneOf(&p.colors, "gray", "RGB", "BGR"),
		"resize": into(&p.resize, "true or false", nil),
	}
	required := []string{"layout", "colors"}
	if p.float {
		known["divide_by"] = into(&p.divideBy, "a positive number: 255 for values from 0 to 1", func(d float32) bool { return d > 0 })
		known["mean"] = into(&p.mean, "a list with a number for each color", nil)
		known["std"] = into(&p.std, "a list with a positive number for each color", func(s []float32) bool { return len(s) > 0 && slices.Min(s) > 0 })
		// A wrong scale gives wrong verdicts and no error, so none is assumed.
		required = append(required, "divide_by")
	} else if in.Datatype != "UINT8" {
		return nil, v.errorf("an image can become FP32 or UINT8, not %s", in.Datatype)
	}
	if err := v.object(known, required...); err != nil {
		return nil, err
	}
	if err := p.fit(in.Shape); err != nil {
		return nil, v.errorf("%v", err)
	}
	return p, nil
}

// fit takes the picture's size from the input's shape, which may leave out the batch.
func (p *picture) fit(shape []int64) error {
	dims := shape
	if len(dims) == 4 && dims[0] == 1 {
		dims = dims[1:]
	}
	if len(dims) != 3 {
		return fmt.Errorf("the shape %v is not that of one %s image", shape, p.layout)
	}
	p.channels, p.height, p.width = int(dims[0]), int(dims[1]), int(dims[2])
	if p.layout == "NHWC" {
		p.height, p.width, p.channels = p.channels, p.height, p.width
	}
	if want := map[string]int{"gray": 1, "RGB": 3, "BGR": 3}[p.colors]; p.channels != want {
		return fmt.Errorf("the shape %v as %s has %d colors, but %s has %d", shape, p.layout, p.channels, p.colors, want)
	}
	if p.mean == nil {
		p.mean = make([]float32, p.channels)
	}
	if p.std == nil {
		p.std = slices.Repeat([]float32{1}, p.channels)
	}
	if len(p.mean) != p.channels || len(p.std) != p.channels {
		return fmt.Errorf("mean and std need one number for each color, and %s has %d", p.colors, p.channels)
	}
	return nil
}

func (p *picture) tensor(file []byte) ([]byte, error) {
	img, err := p.decode(file)
	if err != nil {
		return nil, err
	}
	size := 1
	if p.float {
		size = 4
	}
	pixelStep, colorStep := size, p.width*p.height*size
	if p.layout == "NHWC" {
		pixelStep, colorStep = p.channels*size, size
	}
	data := make([]byte, p.width*p.height*p.channels*size)
	for i := range p.width * p.height {
		colors := p.colorsAt(img, i%p.width, i/p.width)
		for c, level := range colors[:p.channels] {
			at := i*pixelStep + c*colorStep
			if p.float {
				binary.LittleEndian.PutUint32(data[at:], math.Float32bits((level/p.divideBy-p.mean[c])/p.std[c]))
			} else {
				data[at] = byte(level + 0.5)
			}
		}
	}
	return data, nil
}

// colorsAt returns a pixel's levels from 0 to 255 in the model's order. A 16-bit picture gives fractions.
func (p *picture) colorsAt(img image.RGBA64Image, x, y int) [3]float32 {
	pixel := img.RGBA64At(x, y)
	r, g, b := float32(pixel.R)/257, float32(pixel.G)/257, float32(pixel.B)/257
	switch p.colors {
	case "gray":
		// The weights of ITU-R BT.601, arranged so that a gray pixel keeps its exact level.
		return [3]float32{g + 0.299*(r-g) + 0.114*(b-g)}
	case "BGR":
		return [3]float32{b, g, r}
	}
	return [3]float32{r, g, b}
}

// decode returns the picture at the model's size.
func (p *picture) decode(file []byte) (image.RGBA64Image, error) {
	readConfig, read := png.DecodeConfig, png.Decode
	if bytes.HasPrefix(file, []byte("\xff\xd8")) {
		readConfig, read = jpeg.DecodeConfig, jpeg.Decode
	} else if !bytes.HasPrefix(file, []byte("\x89PNG")) {
		return nil, errors.New("the bytes are neither a PNG nor a JPEG; send the file as a binary tensor, not as base64")
	}
	config, err := readConfig(bytes.NewReader(file))
	fits := config.Width == p.width && config.Height == p.height
	switch {
	case err != nil:
		return nil, fmt.Errorf("the image is damaged: %w", err)
	case !fits && !p.resize:
		return nil, fmt.Errorf(`the image has %dx%d pixels; the model takes %dx%d, and its model.json has no "resize"`, config.Width, config.Height, p.width, p.height)
	case config.Width < 1 || config.Height < 1 || max(config.Width, p.width)*max(config.Height, p.height) > maxPixels:
		return nil, fmt.Errorf("the image has %dx%d pixels; the limit is %d in all", config.Width, config.Height, maxPixels)
	}
	decoded, err := read(bytes.NewReader(file))
	if err != nil {
		return nil, fmt.Errorf("the image is damaged: %w", err)
	}
	img, ok := decoded.(interface {
		image.RGBA64Image
		Opaque() bool
	})
	if !ok || !img.Opaque() {
		// Some tools would show the model black there, and others the hidden colors.
		return nil, errors.New("the image has transparent pixels")
	}
	if fits {
		return img, nil
	}
	scaled := image.NewRGBA(image.Rect(0, 0, p.width, p.height))
	draw.BiLinear.Scale(scaled, scaled.Rect, img, img.Bounds(), draw.Src, nil)
	return scaled, nil
}
