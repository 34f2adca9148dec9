// Package picture turns a camera's frame into a model's input, with the pixels that Pillow or OpenCV gave in training.
//
// A published version must see the same pixels for ever. So a change that moves any pixel needs a new Decoder.
//
// Two versions share one decoding of a frame, and one tensor if their recipes agree. JPEGs go through kestrel-jpeg, which
// also reads their codes for signs of a broken transfer. Eight frames are decoded at once, and three more that need over
// 64 MiB each. Those share 256 MiB: twelve of the largest 16-bit PNGs, sent at once, took a node to 680 MB.
package picture

import (
	"context"
	"errors"
	"fmt"
	"image"
	"slices"
	"sync"
	"sync/atomic"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/linewatch"
	"kestrel/oip"
)

// The limits of a frame, which bound what a small file can decode to.
const (
	MaxPixels = 32 << 20
	MaxSide   = 1<<16 - 1
)

// Decoder names one way from a file to pixels.
type Decoder string

const (
	// Strict gives the pixels of Pillow and OpenCV, and refuses a file that leaves them in doubt. It reads JPEG in the helper
	// process, and all else in this one. Publishing records it.
	Strict Decoder = "strict"
	// Turbo is Strict, but judges a doubtful file, whose verdict is then marked. Versions that release 2 published have it.
	Turbo Decoder = "libjpeg-turbo"
	// Go reads PNG and JPEG with Go's own packages. It has no Filter, Crop, Letterbox, ResizeTo, Bits or Raw.
	// It treats a doubtful file as Turbo does. It keeps the pixels of a version that was gated on it, and is not the default because it is up to
	// 29 levels off at color edges, and slower. Name it only for such a version. See journal/recorded-decoder.md and camera-frames.md.
	Go Decoder = "go"
)

// ErrUnreadable marks a frame from which the recipe can make no input. Any other error is the node's fault.
var ErrUnreadable = errors.New("the model cannot judge this input")

func unreadable(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrUnreadable, fmt.Sprintf(format, args...))
}

// ErrDamaged comes with ErrUnreadable for a file that does not decode, so that the model never sees it.
var ErrDamaged = errors.New("the image is damaged")

// causeError marks an error with a cause, and keeps its words.
type causeError struct {
	error
	cause error
}

func (e *causeError) Unwrap() []error { return []error{e.error, e.cause} }

func damaged(format string, args ...any) error {
	return &causeError{unreadable(format, args...), ErrDamaged}
}

// The orders of a pixel's colors.
const (
	Gray = "gray"
	RGB  = "RGB"
	BGR  = "BGR"
)

// Recipe says how a frame becomes a model's input. The steps come in the order of the fields.
type Recipe struct {
	Decoder Decoder
	// Raw is the order of colors in a raw frame. If it is empty, only gray ones are taken.
	Raw string
	// Bits is how many of a 16-bit frame's bits the camera uses. Zero is all.
	Bits int
	// Frames are the sizes that a frame may have. If there are none, it may have any.
	Frames []image.Point
	// Crop is the part of the frame that the model sees. If it is empty, that is all of it.
	Crop   image.Rectangle
	Colors string
	// Filter is empty if the picture must have the model's size already.
	Filter Filter
	// Letterbox keeps the picture's proportions, and fills the rest of the input with the level Pad.
	Letterbox bool
	Pad       int
	// ResizeTo or ShorterSide gives a size larger than the model's, from which the middle is taken.
	ResizeTo    image.Point
	ShorterSide int
	// Size is that of the model's input.
	Size image.Point
	// Planar is NCHW, as opposed to NHWC.
	Planar bool
	// Float makes each level from 0 to 255 into (level/DivideBy - Mean)/Std. Otherwise levels are bytes.
	Float     bool
	DivideBy  float32
	Mean, Std []float32

	// unused holds inputs that the model has finished with. A new one of 5 MB costs more in page faults than filling it does.
	unused sync.Pool
	// last is how the last frame was converted. A camera's frames are all alike.
	last atomic.Pointer[conversion]
}

// equal reports whether two recipes make the same input of every frame, and refuse the same frames.
func (r *Recipe) equal(o *Recipe) bool {
	return r.Decoder == o.Decoder && r.Raw == o.Raw && r.Bits == o.Bits && slices.Equal(r.Frames, o.Frames) && r.Crop == o.Crop &&
		r.Colors == o.Colors && r.Filter == o.Filter && r.Letterbox == o.Letterbox && r.Pad == o.Pad && r.ResizeTo == o.ResizeTo &&
		r.ShorterSide == o.ShorterSide && r.Size == o.Size && r.Planar == o.Planar && r.Float == o.Float && r.DivideBy == o.DivideBy &&
		slices.Equal(r.Mean, o.Mean) && slices.Equal(r.Std, o.Std)
}

// Channels returns the number of colors in the model's input.
func (r *Recipe) Channels() int {
	if r.Colors == Gray {
		return 1
	}
	return 3
}

// Frame is one camera's picture: a file as BYTES, or a raw frame as a tensor. Recipes that are given the same Frame
// share its decoding, and equal ones their input.
type Frame struct {
	oip.Tensor
	Cameras fleet.Cameras

	doubt atomic.Pointer[error]
	size  atomic.Pointer[image.Point]
	look  atomic.Pointer[linewatch.Look]

	mu     sync.Mutex
	inputs []*sharedInput
}

// sharedInput is what equal recipes make of one frame. Its mutex is held while one of them does.
type sharedInput struct {
	sync.Mutex
	recipe *Recipe
	// data is nil until it has been made, and maker is the recipe whose memory it is.
	data  []byte
	maker *Recipe
}

func (f *Frame) inputFor(r *Recipe) *sharedInput {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, in := range f.inputs {
		if in.recipe.equal(r) {
			return in
		}
	}
	in := &sharedInput{recipe: r}
	f.inputs = append(f.inputs, in)
	return in
}

// Close frees the decoded picture, and the inputs that were made of it. No call of Input may be using the frame.
func (f *Frame) Close() {
	for _, in := range f.inputs {
		if data := in.data; data != nil {
			in.maker.unused.Put(&data)
		}
	}
	f.inputs = nil
	if f.Datatype == "BYTES" {
		for _, buffers := range allBuffers {
			buffers.forget(f)
		}
	}
}

// Input returns the bytes of the model's input, which last until the frame is closed and must not be changed.
// ctx bounds the wait for other frames that are being decoded.
func (r *Recipe) Input(ctx context.Context, frame *Frame) (_ []byte, err error) {
	in := frame.inputFor(r)
	in.Lock()
	defer in.Unlock()
	if in.data == nil {
		in.data, err = r.makeInput(ctx, frame)
		in.maker = r
	}
	return in.data, err
}

func (r *Recipe) makeInput(ctx context.Context, frame *Frame) ([]byte, error) {
	if frame.Datatype != "BYTES" {
		raw, err := r.rawPixels(frame.Tensor)
		if err != nil {
			return nil, err
		}
		return r.inputOf(frame, raw)
	}
	buffers := allBuffers[bufferKind{r.Decoder == Go, r.IsHuge(frame.Tensor)}]
	b, err := buffers.take(ctx, frame)
	if err != nil {
		return nil, err
	}
	defer buffers.giveBack(b)
	decoded, err := b.decoded()
	if err != nil {
		return nil, err
	}
	return r.inputOf(frame, decoded)
}

func (r *Recipe) inputOf(frame *Frame, p decoded) ([]byte, error) {
	if err := r.check(frame, p); err != nil {
		return nil, err
	}
	frame.measure(p.look)
	return p.input(r)
}

// decoded is a frame's pixels, in whichever form its decoder gives them.
type decoded interface {
	input(*Recipe) ([]byte, error)
	look() linewatch.Look
	dimensions() image.Point
}

func checkSize(width, height int) error {
	if min(width, height) < 1 || max(width, height) > MaxSide || width*height > MaxPixels {
		return unreadable("the image has %dx%d pixels; the limit is %d in all, and %d on a side", width, height, MaxPixels, MaxSide)
	}
	return nil
}

func (r *Recipe) wrongSize(size image.Point) error {
	return unreadable(`the image has %dx%d pixels; the model takes %dx%d, and its model.json has no "resize"`, size.X, size.Y, r.Size.X, r.Size.Y)
}
