package picture

import (
	"cmp"
	"image"
	"math"
	"runtime"
	"slices"
	"sync"
)

const (
	// A picture is resized in up to maxBands bands side by side. Beyond that, the cores are better left to the models.
	maxBands = 4
	// bandPixels is the least work that is worth another thread.
	bandPixels = 1 << 20
)

type level interface{ uint8 | uint16 }

// pixels is a decoded frame: row after row, with one level or three for each pixel. Versions share it, so it never changes.
type pixels[T level] struct {
	size     image.Point
	channels int
	bgr      bool
	levels   []T
}

func (p *pixels[T]) dimensions() image.Point { return p.size }

func (p *pixels[T]) input(r *Recipe) ([]byte, error) {
	crop := cmp.Or(r.Crop, image.Rectangle{Max: p.size})
	if !crop.In(image.Rectangle{Max: p.size}) {
		return nil, unreadable(`the image has %dx%d pixels, and the model's "crop" ends at %dx%d`, p.size.X, p.size.Y, crop.Max.X, crop.Max.Y)
	}
	if r.Filter == "" && crop.Size() != r.Size {
		return nil, r.wrongSize(crop.Size())
	}
	white, err := p.white(r.Bits)
	if err != nil {
		return nil, err
	}
	channels := min(p.channels, r.Channels())
	s := newScaling(cmp.Or(r.Filter, PillowBilinear), crop.Size(), r.place(crop.Size()), r.Size, channels, white)
	// Pillow resizes a deep frame in floats, where two of its filters overshoot black and white at a sharp edge.
	if ^T(0) > math.MaxUint8 && (r.Filter == PillowBicubic || r.Filter == PillowLanczos) {
		s.between = unbounded
		if r.Float {
			s.last = bounds{-white, 2 * white} // beyond any overshoot
		}
	}
	w := r.newWriter(channels, p.bgr, white, s.last)
	bands := 1
	// OpenCV's filter reads so few pixels that waking other threads costs more than it saves.
	if r.Filter != OpenCVBilinear {
		bands = min(maxBands, runtime.GOMAXPROCS(0), 1+crop.Dx()*crop.Dy()/bandPixels)
	}
	fill := func(band int) {
		b := newBand(s, p.rows(crop, channels, r.Filter))
		row := slices.Repeat([]int32{int32(r.Pad * white / 255)}, r.Size.X*channels)
		padding := slices.Clone(row)
		for y := band * r.Size.Y / bands; y < (band+1)*r.Size.Y/bands; y++ {
			if y < s.shown.Min.Y || y >= s.shown.Max.Y {
				w.writeRow(y, padding)
				continue
			}
			b.scaleRow(row[s.shown.Min.X*channels:s.shown.Max.X*channels], y)
			w.writeRow(y, row)
		}
	}
	var others sync.WaitGroup
	for band := 1; band < bands; band++ {
		others.Go(func() { fill(band) })
	}
	fill(0)
	others.Wait()
	return w.data, nil
}

// white returns the level that stands for 255.
func (p *pixels[T]) white(bits int) (int, error) {
	full := int(^T(0))
	if bits == 0 || full == math.MaxUint8 {
		return full, nil
	}
	white := 1<<bits - 1
	if highest := int(slices.Max(p.levels)); highest > white {
		return 0, unreadable(`the image has the level %d, which does not fit in the model's %d "bits"`, highest, bits)
	}
	return white, nil
}

// place returns where the resized picture lies on the model's input. It may leave a margin, or reach over the edges.
// The rounding is that of Ultralytics' LetterBox, and of torchvision's Resize and CenterCrop.
func (r *Recipe) place(from image.Point) image.Rectangle {
	round := func(x float64) int { return int(math.RoundToEven(x)) }
	size := cmp.Or(r.ResizeTo, r.Size)
	switch {
	case r.Letterbox:
		ratio := min(float64(r.Size.X)/float64(from.X), float64(r.Size.Y)/float64(from.Y))
		size = image.Pt(max(1, round(float64(from.X)*ratio)), max(1, round(float64(from.Y)*ratio)))
		return image.Rectangle{Max: size}.Add(r.Size.Sub(size).Div(2))
	case r.ShorterSide > 0:
		size = from.Mul(r.ShorterSide).Div(min(from.X, from.Y))
	}
	excess := size.Sub(r.Size)
	return image.Rectangle{Max: size}.Sub(image.Pt(round(float64(excess.X)/2), round(float64(excess.Y)/2)))
}

// rows returns a function that gives a row of the crop with so many channels. Each call may overwrite the last one's row.
func (p *pixels[T]) rows(crop image.Rectangle, channels int, filter Filter) func(y int) []T {
	row := func(y int) []T {
		start := ((crop.Min.Y+y)*p.size.X + crop.Min.X) * p.channels
		return p.levels[start : start+crop.Dx()*p.channels]
	}
	if channels == p.channels {
		return row
	}
	// Both libraries weigh the colors by ITU-R BT.601, but round the weights differently. These are in 65,536ths.
	first, green, last := 19595, 38470, 7471
	if filter == OpenCVBilinear {
		first, last = 19596, 7470
	}
	if p.bgr {
		first, last = last, first
	}
	gray := make([]T, crop.Dx())
	return func(y int) []T {
		colors := row(y)
		for x := range gray {
			pixel := colors[3*x : 3*x+3]
			gray[x] = T((first*int(pixel[0]) + green*int(pixel[1]) + last*int(pixel[2]) + 1<<15) >> 16)
		}
		return gray
	}
}
