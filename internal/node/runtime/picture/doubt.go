package picture

import (
	"errors"
	"fmt"
	"image"
	"slices"
	"strings"

	"kestrel/internal/fleet"
)

// ErrDoubtful marks a frame that may not show the part as it is. It is not ErrDamaged, because it may be a camera's habit:
// a refusal must count against a candidate, or the version would become good on a line whose frames it refuses.
var ErrDoubtful = errors.New("the image may not show the part as it is")

var (
	errLeftOver = doubtful(`the JPEG has data left over after its last row, as when a transfer breaks off in the station's buffer; ` +
		`if the camera writes such data in whole frames, give its line "cameras: {spare_bytes: true}" in the fleet file`)
	errArithmetic = doubtful(`the JPEG has arithmetic coding, in which nothing shows that a transfer has broken off; ` +
		`use the usual Huffman coding, or to judge it all the same, give its line "cameras: {spare_bytes: true}" in the fleet file`)
	errDeepNegative = doubtful(`the TIFF has 16 bits and says that white is zero, which some libraries invert and others do not; ` +
		`if the models were trained on inverted levels, give its line "cameras: {white_is_zero: true}" in the fleet file`)
)

func doubtful(format string, args ...any) error {
	return &causeError{unreadable(format, args...), ErrDoubtful}
}

// doubted is a picture with a reason to doubt it. Versions share its decoding, whatever they make of that.
type doubted struct {
	decoded
	doubt error
}

func explains(cameras fleet.Cameras, doubt error) bool {
	return cameras.TrailingBytes && (errors.Is(doubt, errLeftOver) || errors.Is(doubt, errArithmetic)) || cameras.WhiteIsZero && errors.Is(doubt, errDeepNegative)
}

// check refuses a picture that the recipe must not judge. A version with an earlier decoder has always judged a doubtful
// one, and its line may send nothing else, so that is only noted in the frame.
func (r *Recipe) check(frame *Frame, p decoded) error {
	if d, ok := p.(doubted); ok && !explains(frame.Cameras, d.doubt) {
		if r.Decoder == Strict {
			return d.doubt
		}
		frame.doubt.Store(&d.doubt)
	}
	size := p.dimensions()
	frame.size.Store(&size)
	if len(r.Frames) > 0 && !slices.Contains(r.Frames, size) {
		var sizes []string
		for _, s := range r.Frames {
			sizes = append(sizes, fmt.Sprintf("%dx%d", s.X, s.Y))
		}
		return doubtful(`the image has %dx%d pixels, and the model's "frame" %s: the camera may have lost its region of interest`,
			size.X, size.Y, strings.Join(sizes, " or "))
	}
	return nil
}

// Doubt says why a frame that some version has judged may not show the part as it is, or returns nil.
func (f *Frame) Doubt() error {
	if doubt := f.doubt.Load(); doubt != nil {
		return *doubt
	}
	return nil
}

// Size returns the picture's size, once some version has read it.
func (f *Frame) Size() image.Point {
	if size := f.size.Load(); size != nil {
		return *size
	}
	return image.Point{}
}
