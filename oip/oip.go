// Package oip speaks the part of the Open Inference Protocol (KServe v2, over gRPC and over HTTP with binary tensors)
// that a camera station and an inspection node need: a part's images in, one verdict out.
package oip

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"
)

// ModelName is the name under which a line serves its model, unless the fleet file gives it others.
const ModelName = "inspect"

// The limits of one request.
const (
	// MaxBody is the most bytes in a request, images included.
	MaxBody = 64 << 20
	// MaxPartID is the most bytes in a part's id.
	MaxPartID = 1024
	// MaxImages is the most images of one part.
	MaxImages = 16
)

// ErrBadInput marks a request that no node could judge, so that trying a line mate is pointless.
var ErrBadInput = errors.New("bad input")

// ErrUnknownModel marks a request for a model name that the node's line does not have.
var ErrUnknownModel = errors.New("there is no model")

// The causes of a 503 from a node that is well, and so should get the next part too.
var (
	// ErrBusy means that it has no time for this part.
	ErrBusy = errors.New("the model has more parts than it can judge")
	// ErrLineMateMayRead means that its versions cannot read this frame.
	ErrLineMateMayRead = errors.New("a line mate may have another version")
)

// causes has their names in an error's body.
var causes = map[string]error{"busy": ErrBusy, "frame": ErrLineMateMayRead, "model": ErrUnknownModel}

// Tensor is one image, or one output of a model.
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
	// Via is the node that was asked, if that has passed the part on to Node. A station does better to ask another for a while.
	Via string
	// Reinspect asks the station to set a passed part aside for a second look.
	Reject, Reinspect bool
	// Score is the number that the model compared with its threshold, and Class the kind of defect that it belongs to,
	// if the model names one. Scored is false if the node gave neither.
	Score  float32
	Class  string
	Scored bool
	// A pointer keeps verdicts comparable.
	outputs *[]Tensor
}

// WithOutputs returns the verdict with the further outputs of its model.
func (v Verdict) WithOutputs(outputs ...Tensor) Verdict {
	v.outputs = nil
	if len(outputs) > 0 {
		v.outputs = &outputs
	}
	return v
}

// Outputs returns the further outputs that the version's model.json names, such as boxes or a heat map.
// Another version may have others, so any rollout or rollback can change the list.
func (v Verdict) Outputs() []Tensor {
	if v.outputs == nil {
		return nil
	}
	return *v.outputs
}

// Line returns the line of the node that gave the verdict, such as "p01/l01", or "" if Node is no node's name.
func (v Verdict) Line() string { return lineOf(v.Node) }

func lineOf(node string) string {
	names := strings.Split(node, "/")
	if len(names) != 3 || slices.Contains(names, "") {
		return ""
	}
	return names[0] + "/" + names[1]
}

// SameLine reports whether a station's name for its line, "p01/l01" or just "l01", means the line with this full name.
func SameLine(full, named string) bool { return full == named || strings.HasSuffix(full, "/"+named) }

// Part is what a station has sent.
type Part struct {
	ID     string
	Images []Tensor
	// Upload is how long the request took to arrive, which the station counts towards the deadline.
	Upload time.Duration
	// Keep keeps the images' memory from being used again when Inspect returns, until release is called.
	Keep func() (release func())
}

// Description is what a node tells stations of itself.
type Description struct {
	// Node is its name, such as "p01/l01/n1".
	Node string
	// Build is the version of its program.
	Build string
	// Inputs and Outputs describe, without data, what the version in service takes, and gives besides its verdict.
	Inputs, Outputs []Tensor
}

// Inspector is the node behind a camera port.
type Inspector interface {
	// Inspect gives the verdict on a part. An error that wraps ErrBadInput becomes a 400, and any other a 503.
	Inspect(ctx context.Context, part Part) (Verdict, error)
	// Refused is told of each of the line's parts that the port turned away without calling Inspect, and of the status.
	Refused(status int)
	// Serving returns the version that would stamp a verdict now, and false if the node would answer 503.
	Serving() (version string, ok bool)
	Describe() Description
}

// Repository is an Inspector with several model names. Its own methods then concern the node as a whole, and get no parts.
type Repository interface {
	Inspector
	// Names lists the names of the node's line.
	Names() []string
	// Model returns the node under one name, and false if its line lacks that.
	Model(name string) (Inspector, bool)
	// Load announces parts under a name that the line has, and returns once the node can judge them.
	Load(ctx context.Context, name string) error
}

// Judge is the least that can stand behind a camera port, as in a station's tests. It takes one image a part.
type Judge interface {
	// Judge gives the verdict on a part. An error that wraps ErrBadInput becomes a 400, and any other a 503.
	// The image's memory is reused once Judge returns: work that outlives the call needs a copy of image.Data.
	Judge(ctx context.Context, part string, image Tensor) (Verdict, error)
	// Serving returns the version that would stamp a verdict now, and false if the node would answer 503.
	Serving() (version string, ok bool)
}

// oneImage makes an Inspector of a Judge.
type oneImage struct{ Judge }

func (j oneImage) Inspect(ctx context.Context, part Part) (Verdict, error) {
	if len(part.Images) != 1 {
		return Verdict{}, badInput("inputs must hold exactly one tensor, the image")
	}
	return j.Judge.Judge(ctx, part.ID, part.Images[0])
}

func (oneImage) Refused(int) {}

func (oneImage) Describe() Description { return Description{Inputs: []Tensor{Bytes(nil)}} }
