// Package runtime loads a model's folder and judges parts with it. The folder's model.json names the runtime:
// the simulated one, or a runner in a child process.
//
// A runner loads ten steps of niceness below the node, and infers at the node's priority. It is killed, with its workers,
// when it is unloaded, gives a reply too many, or fails a part and then the warm-up's input too. It is taken for hung after
// 5 s plus ten times its usual time, after 1 s stopped by a signal, or after a minute in all. On Linux, waiting for a
// processor or a disk does not count towards the first of these, nor does a pause of the whole machine.
package runtime

import (
	"context"
	"errors"
	"image"
	"math"
	"os"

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
	// ErrDoubtfulFrame comes with ErrBadInput for a frame that may not show the part as it is, and that another version may judge.
	ErrDoubtfulFrame = picture.ErrDoubtful
	// ErrCrashed means that the model is gone, and will judge nothing more.
	ErrCrashed = errors.New("the model has crashed")
)

// Result is what a model made of one part.
type Result struct {
	Reject bool
	// Score is the finite number that was compared with the threshold. For a detector that found nothing it is 0.
	Score float32
	// Below says that low scores reject.
	Below bool
	// Class names the defect that the score belongs to. It is empty if the model names none, or has found nothing.
	Class string
	// Outputs are the tensors that the model.json names for stations, such as boxes. None is called reject, reinspect,
	// score or class. One may have a dimension of 0, and no data.
	Outputs []oip.Tensor
	// OutputDoubt says why the model.json may misread the model's outputs, if those so far suggest that.
	OutputDoubt error
	// Views are the pictures that the model has read, and whose size its model.json leaves open.
	Views []View
}

// View is a picture as one input of a model takes it.
type View struct {
	// Input is empty if the model has only one, and Crop if it takes the whole picture.
	Input string
	Crop  image.Rectangle
	// Tags are those of the lines that the model is for.
	Tags  fleet.TagFilter
	Frame image.Point
	// Stated says that the model takes only the sizes that it names, so this one is right.
	Stated bool
}

// SampleScores are a model's scores on the inputs of its warm-up.
type SampleScores [3]float32

// unscored stands for an input that the model refused. JSON has no NaN.
const unscored = -math.MaxFloat32

// scoreTolerance is both absolute and relative. It is ten times the step of the 16-bit floats in which a GPU may compute.
const scoreTolerance = 0.01

// Differ reports whether rounding does not explain the difference on an input that both have scored.
func (s SampleScores) Differ(other SampleScores) bool {
	for i := range s {
		if s[i] == unscored || other[i] == unscored {
			continue
		}
		if a, b := float64(s[i]), float64(other[i]); math.Abs(a-b) > scoreTolerance*(1+max(math.Abs(a), math.Abs(b))) {
			return true
		}
	}
	return false
}

// Model is a loaded model. Its methods may be called concurrently.
type Model interface {
	// Judge scores a part. It does not keep the frame. An error that is neither ErrBadInput nor ErrCrashed means that the
	// model failed on this part, and still works.
	Judge(ctx context.Context, part string, frame *Frame) (Result, error)
	// Tensors describes, without data, the inputs that a station sends and the Outputs of every Result.
	// A dimension that varies is -1.
	Tensors() (inputs, outputs []oip.Tensor)
	// Objection says why the model's verdicts cannot be trusted, if its load has shown that.
	Objection() error
	// SampleScores returns false for a model whose scores need not be the same on every machine.
	SampleScores() (SampleScores, bool)
	// Runner returns the identity of the software that runs the model.
	Runner() Runner
	// SetServing says whether the model gives verdicts. One that does not is the first to be killed when memory runs out.
	SetServing(serving bool)
	// Workload says how busy the latest parts keep the model.
	Workload() Workload
	// Wait returns ErrCrashed as soon as the model dies, even between parts, and nil once it is closed or if it cannot die.
	Wait() error
	// Close gives the model's memory back. Judge then returns ErrCrashed.
	Close() error
}

// spec is a checked model.json. Each runtime has its own kind.
type spec interface {
	load(ctx context.Context, dir string, node fleet.NodeID, how Loading) (Model, error)
	// files checks the model's other files in dir, and returns their paths within it.
	files(dir string) ([]string, error)
	needs() api.ModelNeeds
	// variants returns none if all nodes run the model alike. Otherwise only those can be loaded.
	variants() []variant
}

// Load loads the model in dir, whose bytes the caller has verified, for the node.
// It returns as soon as ctx ends, even if the load hangs.
func Load(ctx context.Context, dir string, node fleet.NodeID) (Model, error) {
	return Loading{}.Load(ctx, dir, node)
}

// LoadCandidate is Load for a version on trial. It refuses a model to which there is an objection.
func LoadCandidate(ctx context.Context, dir string, node fleet.NodeID) (Model, error) {
	return Loading{Candidate: true}.Load(ctx, dir, node)
}

// Loading says how to load a model.
type Loading struct {
	Candidate bool
	// Cache is a folder for what the runner compiles, or empty.
	Cache string
}

// Load is as the function Load or LoadCandidate.
func (how Loading) Load(ctx context.Context, dir string, node fleet.NodeID) (Model, error) {
	model, err := loadAs(ctx, dir, node, how)
	if err == nil && how.Candidate && model.Objection() != nil {
		return nil, errors.Join(model.Objection(), model.Close())
	}
	return model, err
}

func loadAs(ctx context.Context, dir string, node fleet.NodeID, how Loading) (Model, error) {
	type result struct {
		model Model
		err   error
	}
	done := make(chan result)
	// Nothing can interrupt a read from a hung disk, so the load cleans up after itself if its caller has left.
	go func() {
		var r result
		var s spec
		if how.Cache != "" && os.MkdirAll(how.Cache, 0o700) != nil {
			how.Cache = "" // a full disk must not stop a rollback
		}
		if s, r.err = readToRun(dir); r.err == nil {
			r.model, r.err = s.load(ctx, dir, node, how)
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
