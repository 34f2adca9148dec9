package picture

import (
	"encoding/binary"
	"image"
	"math"
	"strings"

	"golang.org/x/image/draw"
)

// goPicture is a frame as the decoder Go gives it. Versions that name no decoder were gated on exactly these pixels,
// so nothing here may be improved.
type goPicture struct{ image.RGBA64Image }

// brokeOff is in the helper's refusal of a JPEG that has zeros or another frame's bytes for some of its rows.
const brokeOff = "its transfer broke off"

func decodeGo(h *helper, file []byte) (decoded, error) {
	f, doubt := pngFormat, error(nil)
	if jpegFormat.matches(file) {
		f = jpegFormat
		// Go's decoder takes broken data without a word, so the helper checks the file. It reads kinds that the helper does
		// not, and a node that lacks the helper must go on judging.
		checked, err := h.decode(file)
		if d, ok := checked.(doubted); ok {
			doubt = d.doubt
		} else if err != nil && strings.Contains(err.Error(), brokeOff) {
			return nil, err
		} else if err != nil {
			doubt = doubtful("the JPEG could not be checked for lost data: %v", err)
		}
	} else if !f.matches(file) {
		return nil, unreadable("the bytes are neither a PNG nor a JPEG, which is all that this version's decoder reads; %s", sendAsBinary)
	}
	check := func(width, height int) error { return checkGoSize(image.Pt(width, height), image.Pt(1, 1)) }
	p, err := f.read(file, check, func(img opaqueImage) decoded { return goPicture{img} })
	if err == nil && doubt != nil {
		p = doubted{p, doubt}
	}
	return p, err
}

func (p goPicture) dimensions() image.Point { return p.Bounds().Size() }

// checkGoSize also bounds the scaler's memory, which grows with the input's width times the frame's height.
func checkGoSize(frame, input image.Point) error {
	if frame.X < 1 || frame.Y < 1 || max(frame.X, input.X)*max(frame.Y, input.Y) > MaxPixels {
		return unreadable("the image has %dx%d pixels; the limit is %d in all", frame.X, frame.Y, MaxPixels)
	}
	return nil
}

func (p goPicture) input(r *Recipe) ([]byte, error) {
	img, size := p.RGBA64Image, p.Bounds().Size()
	if err := checkGoSize(size, r.Size); err != nil {
		return nil, err
	}
	if size != r.Size {
		if r.Filter == "" {
			return nil, r.wrongSize(size)
		}
		scaled := image.NewRGBA(image.Rectangle{Max: r.Size})
		draw.BiLinear.Scale(scaled, scaled.Rect, img, img.Bounds(), draw.Src, nil)
		img = scaled
	}
	t := r.newTensor()
	for i := range r.Size.X * r.Size.Y {
		colors := r.goColorsAt(img, i%r.Size.X, i/r.Size.X)
		for c, level := range colors[:r.Channels()] {
			at := i*t.pixelStep + c*t.colorStep
			if r.Float {
				binary.LittleEndian.PutUint32(t.data[at:], math.Float32bits(r.Scaled(level, c)))
			} else {
				t.data[at] = byte(level + 0.5)
			}
		}
	}
	return t.data, nil
}

// goColorsAt returns a pixel's levels from 0 to 255 in the model's order. A 16-bit picture gives fractions.
func (r *Recipe) goColorsAt(img image.RGBA64Image, x, y int) [3]float32 {
	pixel := img.RGBA64At(x, y)
	red, green, blue := float32(pixel.R)/257, float32(pixel.G)/257, float32(pixel.B)/257
	switch r.Colors {
	case Gray:
		// The weights of ITU-R BT.601, arranged so that a gray pixel keeps its exact level.
		return [3]float32{green + 0.299*(red-green) + 0.114*(blue-green)}
	case BGR:
		return [3]float32{blue, green, red}
	}
	return [3]float32{red, green, blue}
}
