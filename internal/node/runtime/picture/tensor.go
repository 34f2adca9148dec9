package picture

import (
	"encoding/binary"
	"math"
)

// tensor is a model's input while it is being filled.
type tensor struct {
	data []byte
	// pixelStep and colorStep are the bytes from one pixel to the next, and from one of its colors to the next.
	pixelStep, colorStep int
}

// newTensor may return an earlier part's bytes, so the caller must write every element.
func (r *Recipe) newTensor() tensor {
	element, count := 1, r.Size.X*r.Size.Y
	if r.Float {
		element = 4
	}
	var data []byte
	if spare, ok := r.unused.Get().(*[]byte); ok {
		data = *spare
	} else {
		data = make([]byte, count*r.Channels()*element)
	}
	if r.Planar {
		return tensor{data: data, pixelStep: element, colorStep: count * element}
	}
	return tensor{data: data, pixelStep: r.Channels() * element, colorStep: element}
}

// Scaled returns the model's value for a level from 0 to 255 of one of its colors.
func (r *Recipe) Scaled(level float32, color int) float32 {
	return (level/r.DivideBy - r.Mean[color]) / r.Std[color]
}

// writer fills a tensor from rows of a picture's levels.
type writer struct {
	float bool
	// channels is the number of levels for each pixel of a row.
	channels int
	// low is the lowest level that a row may have.
	low    int32
	colors []colorSource
}

// colorSource says how to get one of the model's colors.
type colorSource struct {
	channel int
	// values has the bits of the model's value for each level, from the lowest.
	values []uint32
}

// newWriter prepares for rows with levels within the bounds, of which white stands for 255.
func (r *Recipe) newWriter(channels int, bgr bool, white int, within bounds) *writer {
	w := &writer{float: r.Float, channels: channels, low: int32(within.low)}
	for color := range r.Channels() {
		source := colorSource{channel: color, values: make([]uint32, within.high-within.low+1)}
		if channels == 1 {
			source.channel = 0
		} else if bgr != (r.Colors == BGR) {
			source.channel = 2 - color
		}
		for i := range source.values {
			level := float32(float64(within.low+i) * 255 / float64(white))
			if r.Float {
				source.values[i] = math.Float32bits(r.Scaled(level, color))
			} else {
				source.values[i] = uint32(level + 0.5)
			}
		}
		w.colors = append(w.colors, source)
	}
	return w
}

// writeRow may be called for different rows at once.
func (w *writer) writeRow(t tensor, y int, row []int32) {
	width := len(row) / w.channels
	for color, source := range w.colors {
		to := t.data[y*width*t.pixelStep+color*t.colorStep:]
		if w.float {
			writeFloats(to, t.pixelStep, row[source.channel:], w.channels, source.values, w.low)
			continue
		}
		for x := range width {
			to[x*t.pixelStep] = byte(source.values[row[x*w.channels+source.channel]-w.low])
		}
	}
}

//go:noinline
func writeFloats(to []byte, toStep int, levels []int32, step int, values []uint32, low int32) {
	for i, at := 0, 0; i < len(levels); i, at = i+step, at+toStep {
		binary.LittleEndian.PutUint32(to[at:at+4:at+4], values[levels[i]-low])
	}
}
