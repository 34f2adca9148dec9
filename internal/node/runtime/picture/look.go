package picture

import (
	"encoding/binary"
	"image"
	"image/color"
	"math"
	"slices"

	"kestrel/internal/plant/linewatch"
	"kestrel/oip"
)

// A frame is measured as the camera gave it, before any crop or resizing, so that every version sees the same Look.

// Look returns what was measured of the frame when a version first read it, or the zero value.
func (f *Frame) Look() linewatch.Look {
	if look := f.look.Load(); look != nil {
		return *look
	}
	return linewatch.Look{}
}

func (f *Frame) measure(look func() linewatch.Look) {
	if f.look.Load() == nil {
		f.look.CompareAndSwap(nil, new(look()))
	}
}

// MeasureTensor is for a frame that the station has made into the model's input itself.
func (f *Frame) MeasureTensor() {
	f.measure(func() linewatch.Look {
		look := lookOfTensor(f.Tensor)
		look.Prepared = true
		return look
	})
}

func (p *pixels[T]) look() linewatch.Look {
	scale, full := linewatch.Shallow, float64(^T(0))
	if full > math.MaxUint8 {
		scale = linewatch.Deep
	}
	perLevel := scale.White / (full * float64(p.channels))
	return linewatch.Measure(p.size, scale, func(x, y int) float64 {
		sum := 0
		for _, level := range p.from(x, y)[:p.channels] {
			sum += int(p.valueOf(level))
		}
		return perLevel * float64(sum)
	})
}

func (p goPicture) look() linewatch.Look {
	scale := linewatch.Shallow
	if m := p.ColorModel(); m == color.Gray16Model || m == color.RGBA64Model || m == color.NRGBA64Model {
		scale = linewatch.Deep
	}
	return linewatch.Measure(p.Bounds().Size(), scale, func(x, y int) float64 {
		c := p.RGBA64At(x, y)
		return (float64(c.R) + float64(c.G) + float64(c.B)) / (3 * 257)
	})
}

// lookOfTensor measures the first color of a tensor that has a picture's shape, with its colors first or last.
func lookOfTensor(t oip.Tensor) linewatch.Look {
	const maxColors = 4
	shape, step := slices.DeleteFunc(slices.Clone(t.Shape), func(dim int64) bool { return dim == 1 }), oip.ElementSize(t.Datatype)
	if n := len(shape); n > 2 && shape[n-1] <= maxColors {
		shape, step = shape[:n-1], step*int(shape[n-1])
	}
	element, scale := elementOf(t.Datatype)
	if len(shape) < 2 || element == nil {
		return linewatch.Look{}
	}
	size := image.Pt(int(shape[len(shape)-1]), int(shape[len(shape)-2]))
	return linewatch.Measure(size, scale, func(x, y int) float64 { return element(t.Data[(y*size.X+x)*step:]) })
}

func elementOf(datatype string) (func([]byte) float64, linewatch.Scale) {
	le := binary.LittleEndian
	switch datatype {
	case "UINT8":
		return func(b []byte) float64 { return float64(b[0]) }, linewatch.Shallow
	case "INT8":
		return func(b []byte) float64 { return float64(int8(b[0])) + 128 }, linewatch.Shallow
	case "UINT16":
		return func(b []byte) float64 { return float64(le.Uint16(b)) / 257 }, linewatch.Deep
	case "INT16":
		return func(b []byte) float64 { return float64(int16(le.Uint16(b))) }, linewatch.Whole
	case "INT32":
		return func(b []byte) float64 { return float64(int32(le.Uint32(b))) }, linewatch.Whole
	case "FP16":
		// Its bits are those of a float with a wider exponent, but for a factor.
		return func(b []byte) float64 {
			half := uint32(le.Uint16(b))
			return float64(math.Float32frombits(half>>15<<31|half&0x7fff<<13)) * 0x1p112
		}, linewatch.Normalised
	case "FP32":
		return func(b []byte) float64 { return float64(math.Float32frombits(le.Uint32(b))) }, linewatch.Normalised
	case "FP64":
		return func(b []byte) float64 { return math.Float64frombits(le.Uint64(b)) }, linewatch.Normalised
	}
	return nil, linewatch.Scale{}
}
