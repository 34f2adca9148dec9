package node

import (
	"fmt"
	"image"
	"slices"
	"time"
)

const (
	// learningFrames is how many frames show which sizes a line's cameras send.
	learningFrames = 100
	// A line with up to maxCropSizes always counts as sending fixed sizes to a crop, and none with over maxFixedSizes does.
	maxCropSizes  = 4
	maxFixedSizes = 16
	// acceptanceLasts lets a slow camera's node learn too. It ends, or a standby would learn a region that is lost months later.
	acceptanceLasts = 5 * time.Minute
)

// frameSize is written as 640x480.
type frameSize image.Point

func (s frameSize) String() string { return fmt.Sprintf("%dx%d", s.X, s.Y) }

func (s frameSize) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

func (s *frameSize) UnmarshalText(text []byte) error {
	_, err := fmt.Sscanf(string(text), "%dx%d", &s.X, &s.Y)
	return err
}

// isNear reports whether two sizes differ, but by under an eighth, as two cuts of one product do.
func (s frameSize) isNear(other frameSize) bool {
	near := func(a, b int) bool { return 8*max(a-b, b-a) < max(a, b) }
	return s != other && near(s.X, other.X) && near(s.Y, other.Y)
}

// usualSizes is what a node has learned of the frames for one input.
type usualSizes struct {
	Frames int         `json:"frames"`
	Sizes  []frameSize `json:"sizes"`
	// Accepted is the last acceptance of the line before those frames.
	Accepted time.Time `json:"accepted,omitzero"`
	// Adopted says that line mates had settled the sizes first.
	Adopted bool `json:"adopted,omitempty"`
	// Cropped says that the model cuts a region out of them.
	Cropped bool `json:"cropped,omitempty"`

	// openUntil is when an acceptance stops covering the sizes that only this node gets. It is zero if it has covered no frame.
	openUntil time.Duration
}

func (u usualSizes) learning() bool { return u.Frames < learningFrames }

// settled reports whether the line's first frames are over, here or at a line mate.
func (u usualSizes) settled() bool { return u.Adopted || !u.learning() }

// after begins to learn again if the acceptance is a new one.
func (u usualSizes) after(accepted time.Time) usualSizes {
	if accepted.After(u.Accepted) {
		u.Frames, u.Adopted, u.Accepted, u.openUntil = 0, false, accepted, 0
	}
	return u
}

// takesAnySize reports whether the node's next frame counts as right. Once a line mate has settled the sizes, a new one may
// be a further camera or a lost region. Nothing in the frames tells which, so it takes a person's acceptance.
func (u usualSizes) takesAnySize(now time.Duration) bool {
	return u.learning() && (!u.Adopted || now < u.openUntil)
}

func (u usualSizes) includes(other usualSizes) bool {
	return !slices.ContainsFunc(other.Sizes, func(size frameSize) bool { return !slices.Contains(u.Sizes, size) })
}

// with adds sizes, and keeps as many of the latest as one period of learning can give.
func (u usualSizes) with(sizes ...frameSize) usualSizes {
	for _, size := range sizes {
		if !slices.Contains(u.Sizes, size) {
			u.Sizes = append(slices.Clip(u.Sizes), size)
		}
	}
	u.Sizes = u.Sizes[max(0, len(u.Sizes)-learningFrames):]
	return u
}

// admits reports whether a size is usual. Where a station cuts each part out, new sizes keep coming. If there have been many,
// only one that is far larger than all is unusual. A few that are near each other may also be fixed cameras', and vouch for less.
func (u usualSizes) admits(size frameSize, crops bool) bool {
	if slices.Contains(u.Sizes, size) {
		return true
	}
	if crops && len(u.Sizes) <= maxCropSizes {
		return false
	}
	isNearOne := func(s frameSize) bool { return slices.ContainsFunc(u.Sizes, s.isNear) }
	if len(u.Sizes) <= maxFixedSizes {
		return isNearOne(size) && slices.ContainsFunc(u.Sizes, isNearOne)
	}
	return slices.ContainsFunc(u.Sizes, func(usual frameSize) bool { return max(size.X, size.Y) <= 2*max(usual.X, usual.Y) })
}
