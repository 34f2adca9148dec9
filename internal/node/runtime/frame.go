package runtime

import "kestrel/oip"

// Frame is what a station sent for one part: a tensor or a picture from each camera. Every version that judges the part is
// given the same Frame, so that a picture is decoded once. Its methods may be called concurrently.
type Frame struct {
	inputs []oip.Tensor
}

// NewFrame makes a frame of at least one input. It does not copy them, so they must not change until Close.
func NewFrame(inputs ...oip.Tensor) *Frame { return &Frame{inputs: inputs} }

// Close frees the decoded pictures. Call it once, when every Judge that was given the frame has returned.
func (f *Frame) Close() {}
