package picture

import "math"

// Filter is a library's way to resize.
type Filter string

// Pillow's filters average over all the pixels that a smaller picture stands for. OpenCV's looks at the nearest four,
// so it keeps a thin scratch at its full depth, or misses it.
const (
	PillowBilinear Filter = "pillow-bilinear"
	PillowBicubic  Filter = "pillow-bicubic"
	PillowLanczos  Filter = "pillow-lanczos"
	OpenCVBilinear Filter = "bilinear"
)

// taps says which neighbouring pixels make one pixel of the resized picture, along one axis.
type taps struct {
	first   int
	weights []int32
}

// taps returns those of pixel i, when an axis goes from one length to another. Their weights add up to about 1<<bits.
// OpenCV's may name a pixel just outside the picture, which stands for the one at the edge.
func (f Filter) taps(i, from, to, bits int) taps {
	one := float64(int(1) << bits)
	// Each product is converted before it is added to, so that no processor fuses the two and rounds otherwise.
	if f == OpenCVBilinear {
		scale := 1 / (float64(to) / float64(from))
		at := float32(float64((float64(i)+0.5)*scale) - 0.5)
		first := math.Floor(float64(at))
		share := at - float32(first)
		return taps{int(first), []int32{int32(math.RoundToEven(float64(1-share) * one)), int32(math.RoundToEven(float64(share) * one))}}
	}
	kernel, radius := f.kernel()
	scale := float64(from) / float64(to)
	stretch, middle := max(1, scale), float64((float64(i)+0.5)*scale)
	reach := float64(radius * stretch)
	first, end := max(0, int(middle-reach+0.5)), min(from, int(middle+reach+0.5))
	exact, sum := make([]float64, end-first), 0.0
	for k := range exact {
		exact[k] = kernel(math.Abs((float64(first+k) - middle + 0.5) * (1 / stretch)))
		sum += exact[k]
	}
	t := taps{first, make([]int32, len(exact))}
	for k, weight := range exact {
		t.weights[k] = int32(math.Round(weight / sum * one))
	}
	return t
}

// kernel returns the weight of a pixel by its distance, and the distance from which that is zero.
func (f Filter) kernel() (weight func(float64) float64, radius float64) {
	switch f {
	case PillowBicubic:
		return catmullRom, 2
	case PillowLanczos:
		return lanczos3, 3
	}
	return func(x float64) float64 { return max(0, 1-x) }, 1
}

func catmullRom(x float64) float64 {
	switch {
	case x < 1:
		return (1.5*x-2.5)*x*x + 1
	case x < 2:
		return -0.5 * (((x-5)*x+8)*x - 4)
	}
	return 0
}

func lanczos3(x float64) float64 {
	sinc := func(x float64) float64 { return math.Sin(math.Pi*x) / (math.Pi * x) }
	switch {
	case x == 0:
		return 1
	case x < 3:
		return sinc(x) * sinc(x/3)
	}
	return 0
}
