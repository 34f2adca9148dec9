// Package runtime loads a model's folder and judges parts with it. The folder's model.json names the runtime:
// the simulated one, or a runner in a child process.
package runtime

import (
	"context"
	"errors"
	"path/filepath"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/node/runtime/picture"
	"kestrel/oip"
)

// SpecFile is the file in a model's folder that says how to run it.
const SpecFile = "model.json"

var (
	// ErrBadInput means that this version cannot read the frame. The model is fine, and another version may be able to.
	ErrBadInput = picture.ErrUnreadable
	// ErrDamagedFrame comes with ErrBadInput for a file that does not decode. Another version's decoder may read it.
	ErrDamagedFrame = picture.ErrDamaged
	// ErrDoubtfulFrame comes with ErrBadInput for a file that may be damaged, and that an earlier version's decoder reads.
	ErrDoubtfulFrame = picture.ErrDoubtful
	// ErrCrashed means that the model is gone, and will judge nothing more.
	ErrCrashed = errors.New("the model has crashed")
)

// Result is what a model made of one part.
type Result struct {
	Reject bool
	// Score is the finite number that was compared with the threshold. For a detector that found nothing it is 0.
	Score float32
	// Class names the defect that the score belongs to. It is empty if the model names none, or has found nothing.
	Class string
	// Outputs are the tensors that the model.json names for stations, such as boxes. None is called reject, reinspect,
	// score or class. One may have a dimension of 0, and no data.
	Outputs []oip.Tensor
}

// Model is a loaded model. Its methods may be called concurrently.
type Model interface {
	// Judge scores a part. It does not keep the frame. An error that is neither ErrBadInput nor ErrCrashed means that the
	// model failed on this part, and still works.
	Judge(ctx context.Context, part string, frame *Frame) (Result, error)
	// Tensors describes, without data, the inputs that a station sends and the Outputs of every Result.
	// A dimension that varies is -1.
	Tensors() (inputs, outputs []oip.Tensor)
	// Wait returns ErrCrashed as soon as the model dies, even between parts, and nil once it is closed or if it cannot die.
	Wait() error
	// Close gives the model's memory back. Judge then returns ErrCrashed.
	Close() error
}

// spec is a checked model.json. Each runtime has its own kind.
type spec interface {
	load(ctx context.Context, dir string, node fleet.NodeID, c checks) (Model, error)
	// files checks the model's other files in dir, and returns their paths within it.
	files(dir string) ([]string, error)
	needs() api.ModelNeeds
}

// checks says what a load may refuse a model for, beyond not running.
type checks int

const (
	noChecks checks = iota
	// strictChecks are those that nodes and runners have made since release 3.
	strictChecks
	// allChecks include any that a later runner adds.
	allChecks
)

// Load loads the model in dir, whose bytes the caller has verified, for the node.
// It returns as soon as ctx ends, even if the load hangs.
func Load(ctx context.Context, dir string, node fleet.NodeID) (Model, error) {
	return loadAs(ctx, dir, node, noChecks)
}

// LoadCandidate is Load for a version on trial. It also refuses a model whose load shows that it would be misread, or
// is not fit for inference. A good version from before these checks is spared them, since its line may have nothing else to run.
func LoadCandidate(ctx context.Context, dir string, node fleet.NodeID) (Model, error) {
	return loadAs(ctx, dir, node, allChecks)
}

// LoadChecked is LoadCandidate for a version that is newer than those checks, and comes without a trial.
func LoadChecked(ctx context.Context, dir string, node fleet.NodeID) (Model, error) {
	return loadAs(ctx, dir, node, strictChecks)
}

func loadAs(ctx context.Context, dir string, node fleet.NodeID, c checks) (Model, error) {
	type result struct {
		model Model
		err   error
	}
	done := make(chan result)
	// Nothing can interrupt a read from a hung disk, so the load cleans up after itself if its caller has left.
	go func() {
		var r result
		var s spec
		if s, r.err = readSpec(filepath.Join(dir, SpecFile)); r.err == nil {
			r.model, r.err = s.load(ctx, dir, node, c)
		}
		select {
		case done <- r:
		case <-ctx.Done():
			if r.err == nil {
				_ = r.model.Close()
			}
		}
	}()
	select {
	case r := <-done:
		return r.model, r.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
