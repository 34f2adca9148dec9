// Package plate draws the example's parts: brushed metal plates under uneven light, some with a scratch or a pit.
package plate

import (
	"bytes"
	"image"
	"image/png"
	"math"
	"math/rand/v2"
)

// Size is the width and height of a picture.
const Size = 48

// Defect is what is wrong with a plate.
type Defect int

// The kinds of plate.
const (
	None    Defect = iota
	Scratch        // a thin bright line
	Pit            // a small dark spot
)

// Draw returns a new plate.
func Draw(r *rand.Rand, defect Defect) *image.Gray {
	between := func(low, high float64) float64 { return low + (high-low)*r.Float64() }
	light, tiltX, tiltY := between(100, 150), between(-0.4, 0.4), between(-0.4, 0.4)
	centerX, centerY := between(6, Size-6), between(6, Size-6)
	dy, dx := math.Sincos(between(0, math.Pi))
	var depth, halfLength, width float64
	switch defect {
	case Scratch:
		depth, halfLength, width = between(30, 80), between(4, 12), between(0.6, 1)
	case Pit:
		depth, width = -between(30, 80), between(1.2, 2.2)
	case None:
		width = 1
	}
	img := image.NewGray(image.Rect(0, 0, Size, Size))
	for y := range Size {
		brush := 3 * r.NormFloat64()
		for x := range Size {
			px, py := float64(x)-centerX, float64(y)-centerY
			along := max(-halfLength, min(halfLength, px*dx+py*dy))
			distance := math.Hypot(px-along*dx, py-along*dy) / width
			level := light + tiltX*float64(x-Size/2) + tiltY*float64(y-Size/2) + brush + 7*r.NormFloat64() + depth*math.Exp(-distance*distance/2)
			img.Pix[y*Size+x] = byte(max(0, min(255, level)))
		}
	}
	return img
}

// PNG returns a new plate as a camera would send it. A defective one has either kind of defect.
func PNG(defective bool) []byte {
	r, defect := rand.New(rand.NewPCG(rand.Uint64(), 0)), None
	if defective {
		defect = Scratch + Defect(r.IntN(2))
	}
	var file bytes.Buffer
	_ = (&png.Encoder{CompressionLevel: png.NoCompression}).Encode(&file, Draw(r, defect)) // a buffer never fails, and noise does not compress
	return file.Bytes()
}
