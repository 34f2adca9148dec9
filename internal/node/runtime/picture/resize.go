package picture

import (
	"image"
	"math"
	"slices"
)

// scaling is one resize, worked out. Like both libraries, it goes across each row first and then down the columns,
// in whole numbers.
type scaling struct {
	from     image.Point
	channels int
	// shown is the part of the model's input that the picture covers. across and down have the taps of its columns and rows.
	shown        image.Rectangle
	across, down []taps
	// between bounds the levels after the pass across, and last those after the pass down.
	between, last bounds
	// openCV selects OpenCV's arithmetic for 8 bits. Where a library drops bits decides the last level.
	openCV bool
}

// bounds has the lowest and the highest level.
type bounds struct{ low, high int }

var unbounded = bounds{math.MinInt32, math.MaxInt32}

// The bits behind the point in each library's weights. For deeper pictures both use floats, which Pillow's bits follow to
// within one level of 65,535.
const (
	pillowBits = 22
	openCVBits = 11
)

func newScaling(f Filter, from image.Point, place image.Rectangle, input image.Point, channels, white int) *scaling {
	s := &scaling{from: from, channels: channels, shown: place.Intersect(image.Rectangle{Max: input})}
	s.between, s.last = bounds{0, white}, bounds{0, white}
	s.openCV = f == OpenCVBilinear && white == math.MaxUint8 && from.X > 1
	bits := pillowBits
	if s.openCV {
		bits = openCVBits
	}
	for x := s.shown.Min.X; x < s.shown.Max.X; x++ {
		t := f.taps(x-place.Min.X, from.X, place.Dx(), bits)
		switch {
		case from.X == 1:
			t = taps{0, []int32{1 << bits}}
		case t.first < 0:
			t = taps{0, []int32{1 << bits, 0}}
		case t.first+len(t.weights) > from.X:
			t = taps{from.X - 2, []int32{0, 1 << bits}}
		}
		s.across = append(s.across, t)
	}
	for y := s.shown.Min.Y; y < s.shown.Max.Y; y++ {
		s.down = append(s.down, f.taps(y-place.Min.Y, from.Y, place.Dy(), bits))
	}
	return s
}

// band resizes neighbouring rows, from the top down. It reads only the frame's rows that those need, each once.
type band[T level] struct {
	*scaling
	source func(y int) []T
	// recent has the last rows that were resized across, each at its number modulo their count.
	recent []narrowRow
	sums   []int
}

type narrowRow struct {
	y      int
	levels []int32
}

func newBand[T level](s *scaling, source func(int) []T) *band[T] {
	longest := slices.MaxFunc(s.down, func(a, b taps) int { return len(a.weights) - len(b.weights) })
	b := &band[T]{scaling: s, source: source, sums: make([]int, len(s.across)*s.channels)}
	for range longest.weights {
		b.recent = append(b.recent, narrowRow{y: -1, levels: make([]int32, len(b.sums))})
	}
	return b
}

// scaleRow gives the shown part of row y of the model's input.
func (b *band[T]) scaleRow(row []int32, y int) {
	t := b.down[y-b.shown.Min.Y]
	if b.openCV {
		openCVDown(row, b.narrowed(t.first), b.narrowed(t.first+1), t.weights[0], t.weights[1])
		return
	}
	sums := b.sums
	clear(sums)
	for k, weight := range t.weights {
		for i, level := range b.narrowed(t.first + k)[:len(sums)] {
			sums[i] += int(weight) * int(level)
		}
	}
	for i, sum := range sums {
		row[i] = rounded(sum, b.last)
	}
}

// narrowed returns a row of the frame, resized across. Beyond an edge it returns the row at the edge.
func (b *band[T]) narrowed(y int) []int32 {
	y = min(max(0, y), b.from.Y-1)
	row := &b.recent[y%len(b.recent)]
	if row.y == y {
		return row.levels
	}
	row.y = y
	switch {
	case b.openCV:
		openCVAcross(row.levels, b.source(y), b.across, b.channels)
	case b.channels == 1:
		grayAcross(row.levels, b.source(y), b.across, b.between)
	default:
		colorsAcross(row.levels, b.source(y), b.across, b.between)
	}
	return row.levels
}

// The loops below are where a resize spends its time. Each is kept out of its caller, so that its variables stay in registers.

//go:noinline
func openCVAcross[T level](to []int32, from []T, across []taps, channels int) {
	if channels == 1 {
		for x, t := range across {
			to[x] = (t.weights[0]*int32(from[t.first]) + t.weights[1]*int32(from[t.first+1])) >> 4
		}
		return
	}
	for x := range across {
		t := &across[x]
		right, left := t.weights[1], t.weights[0]
		pair, pixel := (*[6]T)(from[3*t.first:]), (*[3]int32)(to[3*x:])
		pixel[0] = (left*int32(pair[0]) + right*int32(pair[3])) >> 4
		pixel[1] = (left*int32(pair[1]) + right*int32(pair[4])) >> 4
		pixel[2] = (left*int32(pair[2]) + right*int32(pair[5])) >> 4
	}
}

//go:noinline
func openCVDown(to, upper, lower []int32, upperWeight, lowerWeight int32) {
	upper, lower = upper[:len(to)], lower[:len(to)]
	for i := range to {
		to[i] = min(math.MaxUint8, (upperWeight*upper[i]>>16+lowerWeight*lower[i]>>16+2)>>2)
	}
}

// rounded takes a sum of levels with Pillow's weights back to a level.
func rounded(sum int, within bounds) int32 {
	return int32(min(max(within.low, (sum+1<<(pillowBits-1))>>pillowBits), within.high))
}

//go:noinline
func grayAcross[T level](to []int32, from []T, across []taps, within bounds) {
	for x, t := range across {
		sum := 0
		for k, level := range from[t.first:][:len(t.weights)] {
			sum += int(t.weights[k]) * int(level)
		}
		to[x] = rounded(sum, within)
	}
}

func colorsAcross[T level](to []int32, from []T, across []taps, within bounds) {
	for x, t := range across {
		first, second, third := weigh(from[3*t.first:], t.weights)
		pixel := (*[3]int32)(to[3*x:])
		pixel[0], pixel[1], pixel[2] = rounded(first, within), rounded(second, within), rounded(third, within)
	}
}

//go:noinline
func weigh[T level](levels []T, weights []int32) (first, second, third int) {
	for k, weight := range weights {
		pixel := (*[3]T)(levels[3*k:])
		first += int(weight) * int(pixel[0])
		second += int(weight) * int(pixel[1])
		third += int(weight) * int(pixel[2])
	}
	return first, second, third
}
