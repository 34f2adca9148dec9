package runtime

import (
	"sync/atomic"

	"kestrel/internal/fleet"
	"kestrel/internal/node/runtime/picture"
	"kestrel/internal/plant/linewatch"
	"kestrel/oip"
)

// Frame is what a station sent for one part: a tensor or a picture from each camera. Every version that judges the part is
// given the same Frame, so that a picture is decoded once, and resized once for versions that take the same input.
// Its methods may be called concurrently.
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

// From says what the cameras that took the frame are known to do. Call it before any Judge.
func (f *Frame) From(cameras fleet.Cameras) *Frame {
	for _, in := range f.inputs {
		in.Cameras = cameras
	}
	return f
}

// Doubt says why the frame may not show the part as it is, if a version has judged it all the same.
func (f *Frame) Doubt() error {
	for _, in := range f.inputs {
		if doubt := in.Doubt(); doubt != nil {
			return doubt
		}
	}
	return nil
}

// Looks returns what has been measured of each input. A model with one takes it under any name, so that one has none.
func (f *Frame) Looks() map[string]linewatch.Look {
	if len(f.inputs) == 1 {
		return map[string]linewatch.Look{"": f.inputs[0].Look()}
	}
	looks := map[string]linewatch.Look{}
	for _, in := range f.inputs {
		looks[in.Name] = in.Look()
	}
	return looks
}

// Close frees the decoded pictures and the inputs. Call it once, when every Judge that was given the frame has returned.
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
