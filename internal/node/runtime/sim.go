package runtime

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/platform/clock"
	"kestrel/oip"
)

// simModel is a loaded simulated model. It never looks at its bytes; it holds them to cost what a real model does.
type simModel struct {
	behaviour
	memory resident
	closed atomic.Bool
}

func (Sim) needs(dir string) ([]string, error) {
	if info, err := os.Stat(filepath.Join(dir, simWeights)); err == nil && info.Mode().IsRegular() {
		return []string{simWeights}, nil
	}
	return nil, nil
}

func (s Sim) load(ctx context.Context, dir string, node fleet.NodeID) (Model, error) {
	m := &simModel{behaviour: s.on(node)}
	ready := time.Now().Add(time.Duration(m.LoadMS) * time.Millisecond)
	var err error
	if m.memory, err = readResident(ctx, dir); err != nil {
		return nil, err
	}
	switch {
	case !clock.Sleep(ctx, time.Until(ready)):
		err = ctx.Err()
	case m.loadKills:
		err = errors.Join(errors.New("the model kills its node, as its load_kills says"), syscall.Kill(os.Getpid(), syscall.SIGKILL))
	case m.loadFails:
		err = errors.New("the model fails to load, as its load_fails says")
	default:
		return m, nil
	}
	return nil, errors.Join(err, m.Close())
}

func (m *simModel) Judge(ctx context.Context, part string, frame *Frame) (Result, error) {
	image := frame.inputs[0]
	if m.closed.Load() || m.judgeCrashes {
		return Result{}, ErrCrashed
	}
	if len(image.Data) == 0 {
		return Result{}, fmt.Errorf("%w: the image is empty", ErrBadInput)
	}
	if m.JudgeMS > 0 && !clock.Sleep(ctx, time.Duration(m.JudgeMS)*time.Millisecond) {
		return Result{}, ctx.Err()
	}
	if m.rejects(part, image.Data[0] == 'D') {
		return Result{Reject: true, Score: 1}, nil
	}
	return Result{}, nil
}

func (m *simModel) Tensors() (inputs, outputs []oip.Tensor) {
	return []oip.Tensor{{Name: "image", Datatype: "BYTES", Shape: []int64{1}}}, nil
}

func (m *simModel) Wait() error { return nil }

func (m *simModel) Close() error {
	if m.closed.Swap(true) {
		return nil
	}
	return m.memory.release()
}
