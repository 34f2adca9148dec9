package runtime

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	goruntime "runtime"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/node/runtime/picture"
	"kestrel/internal/node/runtime/supervisor"
	"kestrel/oip"
	"kestrel/runner"
)

// warmUps cover the first run, which allocates, and the second, in which ONNX Runtime plans its memory anew. They differ,
// so that line mates have three scores to compare: of a bright frame, in which 8-bit sums overflow first, of one that runs
// from white to black, and of plain noise.
var warmUps = [len(SampleScores{})]texture{
	func(noise, _ float32) float32 { return (noise + 3.5) / 5 },
	func(noise, place float32) float32 { return (noise + 3*(1-place)) / 4 },
	nil,
}

// child is a model that runs in a process of its own.
type child struct {
	exchange *exchange
	process  *supervisor.Process
	// decoding bounds the parts that are being made into tensors, but for those with a huge picture, which have a queue
	// of their own. running gives the process one part at a time.
	decoding, decodingHuge, running *queue
	// sampleReply is the answer to the warm-up's last input.
	sampleReply  []byte
	sampleScores SampleScores
	objection    error
	runner       Runner
}

func (s *childSpec) load(ctx context.Context, dir string, node fleet.NodeID, how Loading) (Model, error) {
	command, err := s.command(dir)
	if err != nil {
		return nil, err
	}
	e, candidate := s.on(node), how.Candidate
	if cache, err := filepath.Abs(how.Cache); how.Cache != "" && err == nil {
		command.Env = append(command.Env, runner.EnvCache+"="+cache)
	}
	if candidate {
		command.Env = append(command.Env, runner.EnvCandidate+"=1")
	}
	c, err := startChild(ctx, command, e)
	if err != nil && e.order.Protocol != runner.Protocol && s.fitsFirstProtocol() && ctx.Err() == nil {
		c, err = startShapeless(ctx, command, e, err, candidate)
	}
	if err != nil && s.runtime != onnx {
		return nil, foreignError{err}
	} else if err != nil {
		return nil, err
	}
	c.runner = identify(s.kind(), command, c.process)
	if candidate && !c.process.Loaded.Numbered {
		c.objection = cmp.Or(c.objection, errUnnumbered)
	}
	if s.runtime == onnx && c.objection == nil {
		c.objection = e.objectToONNX(dir)
	} else if s.runtime != onnx && c.objection != nil {
		c.objection = foreignError{c.objection}
	}
	return c, nil
}

// A warm-up can miss that a runner reads ahead, or that a small map of scores is taken for a row of classes. A version that
// has served keeps the benefit of that doubt, and a candidate does not.
var (
	errUnnumbered = errors.New("the runner does not number its replies, so one part could get the verdict of another: a new version needs one that does")
	errShapeless  = errors.New(`a new version with "index" or "classes" needs a runner of protocol 2, since only the output's shape shows that it is read rightly`)
)

// startShapeless loads a model whose runner has not given a shape that fits, for that reason.
func startShapeless(ctx context.Context, command supervisor.Command, e *exchange, reason error, candidate bool) (*child, error) {
	e.useFirstProtocol()
	c, err := startChild(ctx, command, e)
	if err != nil {
		return nil, err
	}
	misread := e.output.misreads(e.sampleShape)
	// A single value cannot be read in the wrong place.
	if candidate && e.sampleShape[0] != 1 {
		misread = cmp.Or(misread, errShapeless)
	}
	if misread != nil {
		c.objection = fmt.Errorf("%w; its shape takes protocol %d: %w", misread, runner.TensorProtocol, reason)
	}
	return c, nil
}

func startChild(ctx context.Context, command supervisor.Command, e *exchange) (*child, error) {
	process, err := supervisor.Start(ctx, command, e.order)
	if err != nil {
		return nil, err
	}
	c := &child{exchange: e, process: process, decoding: newQueue(goruntime.GOMAXPROCS(0), 0)}
	c.decodingHuge = newQueue(min(goruntime.GOMAXPROCS(0), picture.HugeAtOnce), 0)
	if objection := process.Loaded.Objection; objection != "" {
		c.objection = objection
	}
	if err := c.warmUp(ctx); err != nil {
		return nil, errors.Join(fmt.Errorf("warm-up: %w", err), process.Close())
	}
	c.objection = cmp.Or(c.objection, process.CheckFence(), e.output.misreads(e.sampleShape),
		e.output.checkReach(statedRange(process.Loaded), e.sampleShape, e.thresholds))
	return c, nil
}

// warmUp lets the model refuse any sample but the last, which later shows whether it still works.
func (c *child) warmUp(ctx context.Context) (err error) {
	fastest := maxBacklog
	for i, level := range warmUps {
		sample := c.exchange.sample(level)
		began := time.Now()
		if c.sampleReply, err = c.process.WarmUp(ctx, sample...); isFatal(err) {
			return err
		}
		c.sampleScores[i] = unscored
		if err == nil {
			fastest = min(fastest, time.Since(began))
			c.sampleScores[i] = c.exchange.topScore(c.sampleReply)
			err = c.exchange.warmedUp(c.sampleReply)
		}
	}
	c.running = newQueue(1, fastest)
	return err
}

func (c *child) Judge(ctx context.Context, _ string, frame *Frame) (Result, error) {
	decoding := c.decoding
	if c.exchange.isHuge(frame) {
		decoding = c.decodingHuge
	}
	// The model's turn is booked first, so that a part which it has no time for is not decoded in vain.
	due := dueOf(ctx)
	turn, err := c.running.join(due, decoding.usualTime())
	if err != nil {
		return Result{}, err
	}
	defer turn.leave()
	var request [][]byte
	err = decoding.take(ctx, due.Add(-c.running.usualTime()), func() (err error) {
		request, err = c.exchange.request(ctx, frame)
		return err
	})
	if err != nil {
		return Result{}, err
	}
	var result Result
	err = turn.take(ctx, func() (err error) {
		result, err = c.run(ctx, request)
		return err
	})
	result.Views = c.exchange.views(frame)
	return result, err
}

// run needs a turn of c.running.
func (c *child) run(ctx context.Context, request [][]byte) (result Result, _ error) {
	reply, err := c.process.Run(ctx, request...)
	if isFatal(err) {
		return Result{}, fmt.Errorf("%w: %w", ErrCrashed, err)
	}
	if err == nil {
		result, err = c.exchange.result(reply)
	}
	if err == nil {
		return result, nil
	}
	if death := c.checkWorks(ctx); death != nil {
		return Result{}, fmt.Errorf("%w: %w", ErrCrashed, death)
	}
	return Result{}, err
}

// checkWorks gives the warm-up's input to a runner that has just failed a part, and kills one that has died of the part
// in all but name. After a fault on a GPU, for one, a process lives on and fails every input.
func (c *child) checkWorks(ctx context.Context) error {
	reply, err := c.process.Run(ctx, c.exchange.sample(nil)...)
	if errors.Is(err, runner.ErrOutOfStep) && !errors.Is(err, ErrMidPart) {
		return fmt.Errorf("%w, %w", err, ErrMidPart)
	}
	if isFatal(err) {
		return err
	}
	// Noise need not give a score, even in a sound runner.
	if _, warmUpErr := c.exchange.result(c.sampleReply); err == nil && warmUpErr == nil {
		_, err = c.exchange.result(reply)
	}
	if err != nil {
		return fmt.Errorf("%w, %w", c.process.Kill(fmt.Errorf("now fails even the warm-up's input: %w", err)), ErrMidPart)
	}
	return nil
}

// isFatal reports whether an error of Run means that the process is gone.
func isFatal(err error) bool {
	_, refused := errors.AsType[runner.Refusal](err)
	return err != nil && !refused
}

func (c *child) Tensors() (inputs, outputs []oip.Tensor) {
	return c.exchange.stationInputs(), c.exchange.described
}

func (c *child) Objection() error { return c.objection }

func (c *child) SampleScores() (SampleScores, bool) { return c.sampleScores, !c.exchange.random }

func (c *child) SetServing(serving bool) { c.process.SetExpendable(!serving) }

func (c *child) Runner() Runner { return c.runner }

// Workload is that of the slowest stage.
func (c *child) Workload() Workload {
	w := c.running.workload()
	for _, stage := range []Workload{c.decoding.workload(), c.decodingHuge.workload()} {
		w.PerPart, w.SteadyPerPart = max(w.PerPart, stage.PerPart), max(w.SteadyPerPart, stage.SteadyPerPart)
		w.MeanPerPart = max(w.MeanPerPart, stage.MeanPerPart)
	}
	return w
}

func (c *child) Wait() error {
	if err := c.process.Wait(); !errors.Is(err, supervisor.ErrClosed) {
		return fmt.Errorf("%w: %w", ErrCrashed, err)
	}
	return nil
}

func (c *child) Close() error { return c.process.Close() }
