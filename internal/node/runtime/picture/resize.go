package picture

import (
	"image"
	"math"
	"slices"
	"unsafe"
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
	// sparse says that the filter skips most rows of a large frame.
	sparse bool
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
	s.sparse = f == OpenCVBilinear
	s.openCV = s.sparse && white == math.MaxUint8 && from.X > 1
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

// band resizes neighbouring rows, from the top down.
type band[T level] struct {
	*scaling
	// sources give the frame's rows. Each may overwrite the last that it gave.
	sources []func(y int) []T
	// recent has the last rows that were resized across, each at its number modulo their count.
	recent []narrowRow
	sums   []int
	// wide holds one color of a stack of rows before the pass across, and narrow all of them after it.
	wide, narrow []column
}

type narrowRow struct {
	y      int
	levels []int32
}

// column has the levels at one place of several rows. A word holds one of 16 bits, or two of 8, whose sums fit in its halves.
// So one multiplication weighs two, and the loop over a pixel's weights is run once for the whole stack.
type column [4]uint64

func newBand[T level](s *scaling) *band[T] {
	b := &band[T]{scaling: s, sums: make([]int, len(s.across)*s.channels)}
	stack := 1
	if !s.sparse {
		stack = len(column{}) * levelsPerWord[T]()
		b.wide, b.narrow = make([]column, s.from.X), make([]column, len(b.sums))
	}
	b.sources = make([]func(int) []T, stack)
	longest := slices.MaxFunc(s.down, func(a, b taps) int { return len(a.weights) - len(b.weights) })
	for range len(longest.weights) + stack {
		b.recent = append(b.recent, narrowRow{levels: make([]int32, len(b.sums))})
	}
	return b
}

func levelsPerWord[T level]() int { return 2 / int(unsafe.Sizeof(T(0))) }

// start turns the band to a frame.
func (b *band[T]) start(newSource func() func(int) []T) {
	for i := range b.sources {
		b.sources[i] = newSource()
	}
	for i := range b.recent {
		b.recent[i].y = -1
	}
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
	for k := 0; k < len(t.weights); k += 4 {
		var rows [4][]int32
		var weights [4]int32
		count := copy(weights[:], t.weights[k:])
		for i := range rows {
			rows[i] = b.narrowed(t.first + k + min(i, count-1))
		}
		addRows(sums, &rows, &weights)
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
	switch {
	case b.openCV:
		openCVAcross(row.levels, b.sources[0](y), b.across, b.channels)
	case b.sparse:
		sparseAcross(row.levels, b.sources[0](y), b.across, b.channels, b.between)
	default:
		b.narrowStack(y)
	}
	row.y = y
	return row.levels
}

// narrowStack resizes a row across, and those below it that fit in a column.
func (b *band[T]) narrowStack(top int) {
	var rows [8][]T
	for i, source := range b.sources {
		rows[i] = source(min(top+i, b.from.Y-1))
	}
	for c := range b.channels {
		if levelsPerWord[T]() == 1 {
			stackWords(b.wide, b.channels, rows[0][c:], rows[1][c:], rows[2][c:], rows[3][c:])
		} else {
			stackHalves(b.wide, 0, b.channels, rows[0][c:], rows[1][c:], rows[2][c:], rows[3][c:])
			stackHalves(b.wide, 2, b.channels, rows[4][c:], rows[5][c:], rows[6][c:], rows[7][c:])
		}
		for x, t := range b.across {
			sums := &b.narrow[x*b.channels+c]
			sums[0], sums[1], sums[2], sums[3] = weigh(b.wide[t.first:], t.weights)
		}
	}
	for i := range b.sources {
		row := &b.recent[(top+i)%len(b.recent)]
		row.y = top + i
		unstack[T](row.levels, b.narrow, i, b.between)
	}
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
func sparseAcross[T level](to []int32, from []T, across []taps, channels int, within bounds) {
	for c := range channels {
		for x, t := range across {
			sum := 0
			for k, weight := range t.weights {
				sum += int(weight) * int(from[(t.first+k)*channels+c])
			}
			to[x*channels+c] = rounded(sum, within)
		}
	}
}

//go:noinline
func stackWords[T level](to []column, step int, a, b, c, d []T) {
	b, c, d = b[:len(a)], c[:len(a)], d[:len(a)]
	for x, i := 0, 0; x < len(to); x, i = x+1, i+step {
		words := &to[x]
		words[0] = uint64(a[i])
		words[1] = uint64(b[i])
		words[2] = uint64(c[i])
		words[3] = uint64(d[i])
	}
}

// stackHalves fills two words of each column, from word 0 or 2.
//
//go:noinline
func stackHalves[T level](to []column, word, step int, a, b, c, d []T) {
	b, c, d = b[:len(a)], c[:len(a)], d[:len(a)]
	word &= 2
	for x, i := 0, 0; x < len(to); x, i = x+1, i+step {
		words := (*[2]uint64)(to[x][word:])
		words[0] = uint64(a[i]) | uint64(b[i])<<32
		words[1] = uint64(c[i]) | uint64(d[i])<<32
	}
}

//go:noinline
func weigh(columns []column, weights []int32) (a, b, c, d uint64) {
	columns = columns[:len(weights)]
	for k, weight := range weights {
		w, words := uint64(weight), &columns[k]
		a, b, c, d = a+w*words[0], b+w*words[1], c+w*words[2], d+w*words[3]
	}
	return a, b, c, d
}

// unstack rounds the sums of one row of a stack.
//
//go:noinline
func unstack[T level](to []int32, sums []column, row int, within bounds) {
	word := row / levelsPerWord[T]()
	for i := range sums[:len(to)] {
		switch sum := int(sums[i][word]); {
		case levelsPerWord[T]() == 1:
			to[i] = rounded(sum, within)
		case row%2 == 0:
			to[i] = rounded(int(int32(sum)), within)
		default:
			// A negative sum in the low half has borrowed from this one.
			to[i] = rounded((sum+1<<31)>>32, within)
		}
	}
}

//go:noinline
func addRows(sums []int, rows *[4][]int32, weights *[4]int32) {
	a, b, c, d := rows[0][:len(sums)], rows[1][:len(sums)], rows[2][:len(sums)], rows[3][:len(sums)]
	wa, wb, wc, wd := int(weights[0]), int(weights[1]), int(weights[2]), int(weights[3])
	for i := range sums {
		sums[i] += wa*int(a[i]) + wb*int(b[i]) + wc*int(c[i]) + wd*int(d[i])
	}
}
