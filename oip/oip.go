// Package oip speaks the part of the Open Inference Protocol (KServe v2 over HTTP, with the binary tensor extension)
// that a camera station and an inspection node need: one image in, one verdict out.
package oip

import (
	"context"
	"errors"
)

// ModelName is the name under which every node serves its model.
const ModelName = "inspect"

// The limits of one request.
const (
	// MaxBody is the most bytes in a request, image included.
	MaxBody = 64 << 20
	// MaxPartID is the most bytes in a part's id.
	MaxPartID = 1024
)

// ErrBadInput marks a request that no node could judge, so that trying a line mate is pointless.
var ErrBadInput = errors.New("bad input")

// Tensor is one image.
type Tensor struct {
	Name string
	// Datatype is one of the protocol's names, such as BYTES, UINT8 or FP32.
	Datatype string
	Shape    []int64
	// Data holds the elements, little-endian and row-major. For BYTES it is the one element, without a length prefix.
	Data []byte
}

// Verdict is a node's answer about one part.
type Verdict struct {
	Part, Version string
	Epoch         uint64
	Node          string
	// Reinspect asks the station to set a passed part aside for a second look.
	Reject, Reinspect bool
}

// Judge is the node behind a camera port.
type Judge interface {
	// Judge gives the verdict on a part. An error that wraps ErrBadInput becomes a 400, and any other a 503.
	// The image's memory is reused once Judge returns: work that outlives the call needs a copy of image.Data.
	Judge(ctx context.Context, part string, image Tensor) (Verdict, error)
	// Serving returns the version that would stamp a verdict now, and false if the node would answer 503.
	Serving() (version string, ok bool)
}
