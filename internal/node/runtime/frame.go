package runtime

import (
	"sync/atomic"

	"kestrel/internal/node/runtime/picture"
	"kestrel/oip"
)

// Frame is what a station sent for one part: a tensor or a picture from each camera. Every version that judges the part is
// given the same Frame, so that a picture is decoded once. Its methods may be called concurrently.
type Frame struct {
	inputs []*picture.Frame
}

// sentJPEG is set once any station has sent this process a JPEG. A model.json does not say which formats will come.
var sentJPEG atomic.Bool

// NewFrame makes a frame of at least one input. It does not copy them, so they must not change until Close.
func NewFrame(inputs ...oip.Tensor) *Frame {
	f := &Frame{}
	for _, in := range inputs {
		f.inputs = append(f.inputs, &picture.Frame{Tensor: in})
		if picture.IsJPEG(in) {
			sentJPEG.Store(true)
		}
	}
	return f
}

// Close frees the decoded pictures. Call it once, when every Judge that was given the frame has returned.
func (f *Frame) Close() {
	for _, in := range f.inputs {
		in.Close()
	}
}

func (f *Frame) named(name string) *picture.Frame {
	for _, in := range f.inputs {
		if in.Name == name {
			return in
		}
	}
	return nil
}
