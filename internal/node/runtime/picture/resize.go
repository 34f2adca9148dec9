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
	// Where a library drops bits decides the last level, so each of its three roundings is followed.
	afterAcross, afterDown rounding
	productShift           uint
}

// rounding takes a sum of weighted levels back to a level.
type rounding struct {
	add   int
	shift uint
	most  int
}

func (r rounding) of(sum int) int32 { return int32(min(max(0, (sum+r.add)>>(r.shift&63)), r.most)) }

func newScaling(f Filter, from image.Point, place image.Rectangle, input image.Point, channels, white int) *scaling {
	s := &scaling{from: from, channels: channels, shown: place.Intersect(image.Rectangle{Max: input})}
	bits := 22
	s.afterAcross = rounding{add: 1 << 21, shift: 22, most: white}
	s.afterDown = s.afterAcross
	// For deeper pictures both libraries use floats, which 22 bits follow to within one level of 65,535.
	if f == OpenCVBilinear && white == math.MaxUint8 {
		bits = 11
		s.afterAcross = rounding{shift: 4, most: math.MaxInt32}
		s.productShift = 16
		s.afterDown = rounding{add: 2, shift: 2, most: white}
	}
	for x := s.shown.Min.X; x < s.shown.Max.X; x++ {
		t := f.taps(x-place.Min.X, from.X, place.Dx(), bits)
		if t.first < 0 || t.first+len(t.weights) > from.X {
			t = taps{max(0, t.first), []int32{1 << bits}}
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
	t, sums, shift := b.down[y-b.shown.Min.Y], b.sums, b.productShift&63
	clear(sums)
	for k, weight := range t.weights {
		levels := b.narrowed(min(max(0, t.first+k), b.from.Y-1))[:len(sums)]
		for i := range sums {
			sums[i] += int(weight) * int(levels[i]) >> shift
		}
	}
	round := b.afterDown
	for i, sum := range sums {
		row[i] = round.of(sum)
	}
}

func (b *band[T]) narrowed(y int) []int32 {
	row := &b.recent[y%len(b.recent)]
	if row.y == y {
		return row.levels
	}
	row.y = y
	if b.channels == 1 {
		grayAcross(row.levels, b.source(y), b.across, b.afterAcross)
	} else {
		colorsAcross(row.levels, b.source(y), b.across, b.afterAcross)
	}
	return row.levels
}

func grayAcross[T level](to []int32, from []T, across []taps, round rounding) {
	for x, t := range across {
		sum := 0
		for k, level := range from[t.first:][:len(t.weights)] {
			sum += int(t.weights[k]) * int(level)
		}
		to[x] = round.of(sum)
	}
}

func colorsAcross[T level](to []int32, from []T, across []taps, round rounding) {
	for x, t := range across {
		first, second, third := weigh(from[3*t.first:], t.weights)
		pixel := to[3*x : 3*x+3]
		pixel[0], pixel[1], pixel[2] = round.of(first), round.of(second), round.of(third)
	}
}

// weigh is where a resize spends its time. On its own, all of its variables fit in registers.
//
//go:noinline
func weigh[T level](levels []T, weights []int32) (first, second, third int) {
	for k, weight := range weights {
		pixel := levels[3*k : 3*k+3 : 3*k+3]
		first += int(weight) * int(pixel[0])
		second += int(weight) * int(pixel[1])
		third += int(weight) * int(pixel[2])
	}
	return first, second, third
}
