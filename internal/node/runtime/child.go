package runtime

import (
	"context"
	"errors"
	"fmt"
	goruntime "runtime"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/node/runtime/supervisor"
	"kestrel/oip"
	"kestrel/runner"
)

// warmUps covers the first run, which allocates, and the second, in which ONNX Runtime plans its memory anew.
const warmUps = 3

// child is a model that runs in a process of its own.
type child struct {
	exchange *exchange
	process  *supervisor.Process
	// decoding bounds the parts that are being made into tensors, and running gives the process one part at a time.
	decoding, running *turns
}

func (s *childSpec) load(ctx context.Context, dir string, node fleet.NodeID) (Model, error) {
	program, err := supervisor.Find(s.runtime)
	if err != nil {
		return nil, err
	}
	e := s.on(node)
	process, err := supervisor.Start(ctx, program, dir, e.order)
	if err != nil {
		return nil, err
	}
	sample := e.sample()
	fastest := maxBacklog
	for range warmUps {
		began := time.Now()
		reply, err := process.WarmUp(ctx, sample...)
		fastest = min(fastest, time.Since(began))
		if err == nil {
			err = e.warmedUp(reply)
		}
		if err != nil {
			return nil, errors.Join(fmt.Errorf("warm-up: %w", err), process.Close())
		}
	}
	return &child{exchange: e, process: process, decoding: newTurns(goruntime.GOMAXPROCS(0), 0), running: newTurns(1, fastest)}, nil
}

func (c *child) Judge(ctx context.Context, _ string, frame *Frame) (Result, error) {
	var request [][]byte
	err := c.decoding.take(ctx, func() (err error) {
		request, err = c.exchange.request(ctx, frame)
		return err
	})
	if err != nil {
		return Result{}, err
	}
	defer c.exchange.recycle(request, frame)
	var reply []byte
	err = c.running.take(ctx, func() (err error) {
		reply, err = c.process.Run(ctx, request...)
		if _, refused := errors.AsType[runner.Refusal](err); err != nil && !refused {
			return fmt.Errorf("%w: %w", ErrCrashed, err)
		}
		return err
	})
	if err != nil {
		return Result{}, err
	}
	return c.exchange.result(reply)
}

func (c *child) Tensors() (inputs, outputs []oip.Tensor) {
	return c.exchange.stationInputs(), c.exchange.described
}

func (c *child) Wait() error {
	if err := c.process.Wait(); !errors.Is(err, supervisor.ErrClosed) {
		return fmt.Errorf("%w: %w", ErrCrashed, err)
	}
	return nil
}

func (c *child) Close() error { return c.process.Close() }
