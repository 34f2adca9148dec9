package picture

import (
	"cmp"
	"image"
	"math"
	"math/bits"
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
	// The rest is for pixels that are read where a file has them. The gaps count the unused levels after each pixel and row.
	pixelGap, rowGap    int
	bottomUp, bigEndian bool
}

func (p *pixels[T]) stride() int { return p.size.X*(p.channels+p.pixelGap) + p.rowGap }

// from returns the levels that start with a pixel's.
func (p *pixels[T]) from(x, y int) []T {
	if p.bottomUp {
		y = p.size.Y - 1 - y
	}
	return p.levels[y*p.stride()+x*(p.channels+p.pixelGap):]
}

func (p *pixels[T]) valueOf(stored T) T {
	if p.bigEndian {
		return T(bits.ReverseBytes16(uint16(stored)))
	}
	return stored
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
	c := r.conversionOf(source{crop.Size(), channels, white, p.bgr, ^T(0) > math.MaxUint8})
	s, t := c.scaling, r.newTensor()
	bands := 1
	// OpenCV's filter reads so few pixels that waking other threads costs more than it saves.
	if !s.sparse {
		bands = min(maxBands, runtime.GOMAXPROCS(0), 1+crop.Dx()*crop.Dy()/bandPixels)
	}
	fill := func(number int) {
		b, ok := c.bands.Get().(*band[T])
		if !ok {
			b = newBand[T](s)
		}
		defer c.bands.Put(b)
		defer clear(b.sources)
		b.start(func() func(int) []T { return p.rows(crop, channels, r.Filter) })
		row := slices.Repeat([]int32{int32(r.Pad * white / 255)}, r.Size.X*channels)
		padding := slices.Clone(row)
		for y := number * r.Size.Y / bands; y < (number+1)*r.Size.Y/bands; y++ {
			if y < s.shown.Min.Y || y >= s.shown.Max.Y {
				c.writeRow(t, y, padding)
				continue
			}
			b.scaleRow(row[s.shown.Min.X*channels:s.shown.Max.X*channels], y)
			c.writeRow(t, y, row)
		}
	}
	var others sync.WaitGroup
	for band := 1; band < bands; band++ {
		others.Go(func() { fill(band) })
	}
	fill(0)
	others.Wait()
	return t.data, nil
}

// source is all that a recipe needs to know of a picture in order to plan its work.
type source struct {
	size            image.Point
	channels, white int
	bgr, deep       bool
}

// conversion has the tables that turn pictures of one kind into inputs. For 16 bits they take longer to fill than to use.
type conversion struct {
	source  source
	scaling *scaling
	*writer
	// bands holds those that are not in use.
	bands sync.Pool
}

func (r *Recipe) conversionOf(from source) *conversion {
	if c := r.last.Load(); c != nil && c.source == from {
		return c
	}
	s := newScaling(cmp.Or(r.Filter, PillowBilinear), from.size, r.place(from.size), r.Size, from.channels, from.white)
	// Pillow resizes a deep frame in floats, where two of its filters overshoot black and white at a sharp edge.
	if from.deep && (r.Filter == PillowBicubic || r.Filter == PillowLanczos) {
		s.between = unbounded
		if r.Float {
			s.last = bounds{-from.white, 2 * from.white} // beyond any overshoot
		}
	}
	c := &conversion{source: from, scaling: s, writer: r.newWriter(from.channels, from.bgr, from.white, s.last)}
	r.last.Store(c)
	return c
}

// white returns the level that stands for 255.
func (p *pixels[T]) white(depth int) (int, error) {
	full := int(^T(0))
	if depth == 0 || full == math.MaxUint8 {
		return full, nil
	}
	white := 1<<depth - 1
	if white == full || int(p.valueOf(T(bitsInUse(p.levels)))) <= white {
		return white, nil
	}
	highest := slices.MaxFunc(p.levels, func(a, b T) int { return cmp.Compare(p.valueOf(a), p.valueOf(b)) })
	return 0, unreadable(`the image has the level %d, which does not fit in the model's %d "bits"`, p.valueOf(highest), depth)
}

// bitsInUse returns those that are set in any of some 16-bit levels. It takes sixteen at a time, and so keeps up with the memory.
func bitsInUse[T level](levels []T) uint16 {
	var set uint64
	for words := viewAs[uint64](levels); len(words) >= 4; words = words[4:] {
		set |= words[0] | words[1] | words[2] | words[3]
	}
	for _, level := range levels[len(levels)&^15:] {
		set |= uint64(level)
	}
	return uint16(set | set>>16 | set>>32 | set>>48)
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
	row := p.plainRows(crop)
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

// plainRows is rows with all of the picture's channels.
func (p *pixels[T]) plainRows(crop image.Rectangle) func(y int) []T {
	length := crop.Dx() * p.channels
	if p.pixelGap == 0 && !p.bigEndian {
		return func(y int) []T { return p.from(crop.Min.X, crop.Min.Y+y)[:length] }
	}
	plain := make([]T, length)
	return func(y int) []T {
		stored := p.from(crop.Min.X, crop.Min.Y+y)
		if p.bigEndian {
			swapBytes(plain, stored)
		} else {
			dropFourths(plain, stored)
		}
		return plain
	}
}

// swapBytes fills a list of 16-bit levels from one in the other byte order.
func swapBytes[T level](to, from []T) {
	const low = 0x00ff00ff00ff00ff
	words := viewAs[uint64](to)
	for i, word := range viewAs[uint64](from)[:len(words)] {
		words[i] = word&low<<8 | word>>8&low
	}
	for i := 4 * len(words); i < len(to); i++ {
		to[i] = T(bits.ReverseBytes16(uint16(from[i])))
	}
}

// dropFourths fills a list with three levels a pixel from one with four.
func dropFourths[T level](to, from []T) {
	for ; len(to) > 12; to, from = to[12:], from[16:] {
		// Each pixel's fourth level is overwritten by the next one's first.
		t, f := (*[13]T)(to), (*[16]T)(from)
		*(*[4]T)(t[0:]) = [4]T(f[0:])
		*(*[4]T)(t[3:]) = [4]T(f[4:])
		*(*[4]T)(t[6:]) = [4]T(f[8:])
		*(*[4]T)(t[9:]) = [4]T(f[12:])
	}
	for ; len(to) > 0; to, from = to[3:], from[4:] {
		copy(to[:3], from)
	}
}
