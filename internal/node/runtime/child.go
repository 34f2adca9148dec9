package runtime

import (
	"context"
	"errors"
	"fmt"
	goruntime "runtime"

	"kestrel/internal/fleet"
	"kestrel/internal/node/runtime/supervisor"
	"kestrel/oip"
	"kestrel/runner"
)

// warmUps covers the first run, which allocates, and the second, in which ONNX Runtime plans its memory anew.
const warmUps = 3

// child is a model that runs in a process of its own.
type child struct {
	spec    *childSpec
	process *supervisor.Process
	// decoding bounds the memory in decoded pictures, and running gives the process one part at a time.
	decoding, running *turns
}

func (s *childSpec) load(ctx context.Context, dir string, _ fleet.NodeID) (Model, error) {
	program, err := supervisor.Find(s.runtime)
	if err != nil {
		return nil, err
	}
	process, err := supervisor.Start(ctx, program, dir, runner.Load{Protocol: runner.Protocol, File: s.file, Input: s.input.Input, Output: s.output.name, Options: s.options})
	if err != nil {
		return nil, err
	}
	sample := s.input.sample()
	for range warmUps {
		reply, err := process.WarmUp(ctx, sample)
		if err == nil {
			err = s.output.fits(len(reply) / 4)
		}
		if err != nil {
			return nil, errors.Join(fmt.Errorf("warm-up: %w", err), process.Close())
		}
	}
	return &child{spec: s, process: process, decoding: newTurns(goruntime.GOMAXPROCS(0)), running: newTurns(1)}, nil
}

func (c *child) Judge(ctx context.Context, _ string, frame *Frame) (Result, error) {
	var input []byte
	err := c.decoding.take(ctx, func() (err error) {
		if input, err = c.spec.input.prepare(frame.inputs[0]); err != nil {
			return fmt.Errorf("%w: %w", ErrBadInput, err)
		}
		return nil
	})
	if err != nil {
		return Result{}, err
	}
	var reply []byte
	err = c.running.take(ctx, func() (err error) {
		reply, err = c.process.Run(ctx, input)
		if _, refused := errors.AsType[runner.Refusal](err); err != nil && !refused {
			return fmt.Errorf("%w: %w", ErrCrashed, err)
		}
		return err
	})
	if err != nil {
		return Result{}, err
	}
	values, err := runner.Floats(reply)
	if err != nil {
		return Result{}, err
	}
	reject, err := c.spec.output.rejects(values)
	if err != nil {
		return Result{}, err
	}
	return Result{Reject: reject, Score: c.spec.output.score(values)}, nil
}

func (c *child) Tensors() (inputs, outputs []oip.Tensor) {
	in := c.spec.input
	if in.picture != nil {
		return []oip.Tensor{{Name: "image", Datatype: "BYTES", Shape: []int64{1}}}, nil
	}
	return []oip.Tensor{{Name: "image", Datatype: in.Datatype, Shape: in.Shape}}, nil
}

func (c *child) Wait() error {
	if err := c.process.Wait(); !errors.Is(err, supervisor.ErrClosed) {
		return fmt.Errorf("%w: %w", ErrCrashed, err)
	}
	return nil
}

func (c *child) Close() error { return c.process.Close() }
