// Package linewatch is each track's own watch. It compares the track with its own past, so it sees what blinds every
// version at once, and needs no HQ. It only marks parts and raises alarms.
//
// A node measures each frame, marks those that cannot show a defect, and sends Counts to its site agents. Each agent keeps
// a Track, which learns what is usual, raises the alarms and gives the nodes their Limits. The package does no I/O.
package linewatch

import (
	"image"
	"math"
)

// Feature is one thing that is measured of a frame.
type Feature int

// The features. All are positive, so that a change is a factor.
const (
	// Brightness is the mean level, and Headroom what that lacks of white.
	Brightness Feature = iota
	Headroom
	// Contrast is the levels' standard deviation.
	Contrast
	// SharpAcross and SharpDown are the strength of fine detail over the contrast. Motion blurs only one direction.
	SharpAcross
	SharpDown
	features
)

// Look is what has been measured of one frame. The zero value is a frame that was not measured.
type Look struct {
	// Values is zero for a feature that the frame does not have.
	Values [features]float64
	// Digest is the same for frames with the same pixels, whatever else their files hold.
	Digest uint64
	// Prepared says that the station has made the frame into the model's input itself.
	Prepared bool
}

// Scale says what a frame's levels mean.
type Scale struct {
	// White is zero for a tensor that a station has normalised, whose mean then says nothing.
	White float64
	// Grain is the least difference that matters. It is added to each level, so that noise near black is no large factor.
	Grain float64
}

// The scales of frames. Those of pictures agree, so that a camera can change its depth.
var (
	Shallow    = Scale{White: 255, Grain: 1}
	Deep       = Scale{White: 255, Grain: 1.0 / 16} // many cameras use only the low 12 of 16 bits
	Normalised = Scale{Grain: 1.0 / 1024}
	Whole      = Scale{Grain: 1} // signed numbers, such as a height map's
)

const (
	// gridSide squared points are read, each with four neighbours, whatever the frame's size. The cost is their cache misses.
	gridSide = 20
	// detailSide is about the size to which models shrink a frame. Finer detail is mostly the sensor's noise.
	detailSide = 400
	minSide    = 8
)

// Measure samples a frame. level gives the gray level of a pixel, counted from the top left.
func Measure(size image.Point, scale Scale, level func(x, y int) float64) (look Look) {
	short := min(size.X, size.Y)
	if short < minSide {
		return look
	}
	reach := max(1, min(max(size.X, size.Y)/detailSide, short/minSide))
	inner := size.Sub(image.Pt(2*reach, 2*reach))
	const points = gridSide * gridSide
	var sum, squares, across, down float64
	for row := range gridSide {
		for column := range gridSide {
			// The grid is sheared, so that no two points share a row or a column, and stripes cannot hide between them.
			x := reach + (column*gridSide+row)*inner.X/points
			y := reach + (row*gridSide+column)*inner.Y/points
			middle := level(x, y)
			bendAcross := level(x-reach, y) + level(x+reach, y) - 2*middle
			bendDown := level(x, y-reach) + level(x, y+reach) - 2*middle
			sum += middle
			squares += middle * middle
			across += bendAcross * bendAcross
			down += bendDown * bendDown
			look.Digest = mix(mix(mix(look.Digest, middle), bendAcross), bendDown)
		}
	}
	mean := sum / points
	contrast := math.Sqrt(max(0, squares/points-mean*mean)) + scale.Grain
	if math.IsNaN(contrast+across+down) || math.IsInf(contrast+across+down, 0) {
		return Look{}
	}
	look.Values[Contrast] = contrast
	look.Values[SharpAcross] = (math.Sqrt(across/points) + scale.Grain) / contrast
	look.Values[SharpDown] = (math.Sqrt(down/points) + scale.Grain) / contrast
	if scale.White > 0 {
		look.Values[Brightness] = max(0, mean) + scale.Grain
		look.Values[Headroom] = max(0, scale.White-mean) + scale.Grain
	}
	return look
}

// mix is a multiplicative hash. The shift brings down a float's high bits, which are all that a whole number sets.
func mix(digest uint64, level float64) uint64 {
	digest = (digest ^ math.Float64bits(level)) * 0x9e3779b97f4a7c15
	return digest ^ digest>>32
}

func (l Look) measured() bool { return l.Values[Contrast] > 0 }
