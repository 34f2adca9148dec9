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

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/node/runtime/supervisor"
	"kestrel/internal/platform/clock"
	"kestrel/oip"
)

// simModel is a loaded simulated model. It never looks at its bytes; it holds them to cost what a real model does.
type simModel struct {
	behaviour
	memory resident
	closed atomic.Bool
	// crashed is set by a poisonous frame.
	crashed atomic.Bool
	// leaks and partsLeft are set by the frames that make it slow down and grow.
	leaks     atomic.Bool
	partsLeft atomic.Int64
	// running gives it one part at a time, as a runner gets them.
	running *queue
}

const (
	// LabVariable is set in the environment of a lab's nodes. Only there may a simulated model kill or crash anything.
	LabVariable = "KESTREL_LAB_NODE"
	// SlowFrame is how long a model with odd_frames takes over an image that starts with S.
	SlowFrame = 1500 * time.Millisecond
	// HeavyFrame is how much longer it takes over one that starts with H.
	HeavyFrame = 40 * time.Millisecond
	// LeakyFrame is how much longer it takes over every image, once it has had one that is L and its seed.
	LeakyFrame = 400 * time.Millisecond
	// GrowsFor is after how many more images it dies, as for want of memory, once it has had one that is M and its seed.
	GrowsFor = 20
)

var errOutsideLab = errors.New("load_kills, judge_crashes and odd_frames are for trying out faults, and only a lab's nodes take them")

func (s Sim) needs() api.ModelNeeds { return api.ModelNeeds{Tags: s.Tags} }

func (Sim) files(dir string) ([]string, error) {
	if info, err := os.Stat(filepath.Join(dir, simWeights)); err == nil && info.Mode().IsRegular() {
		return []string{simWeights}, nil
	}
	return nil, nil
}

func (s Sim) load(ctx context.Context, dir string, node fleet.NodeID, _ Loading) (Model, error) {
	m := &simModel{behaviour: s.on(node)}
	m.running = newQueue(1, time.Duration(m.JudgeMS)*time.Millisecond)
	if (m.loadKills || m.judgeCrashes || m.oddFrames) && os.Getenv(LabVariable) == "" {
		return nil, errOutsideLab
	}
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
	if len(image.Data) == 0 {
		return Result{}, fmt.Errorf("%w: the image is empty", ErrBadInput)
	}
	if m.oddFrames && string(image.Data[1:]) == m.Seed {
		switch image.Data[0] {
		case 'U':
			return Result{}, fmt.Errorf("%w: the model cannot read this image, as its odd_frames says", ErrBadInput)
		case 'L':
			m.leaks.Store(true)
		case 'M':
			m.partsLeft.Store(GrowsFor)
		}
	}
	if err := m.running.take(ctx, dueOf(ctx), func() error { return m.work(ctx, image.Data[0]) }); err != nil {
		return Result{}, err
	}
	if m.rejects(part, image.Data[0] == 'D') {
		return Result{Reject: true, Score: 1}, nil
	}
	return Result{}, nil
}

// work takes as long as a runner would over an image that starts with this byte, and fails as it would.
func (m *simModel) work(ctx context.Context, first byte) error {
	takes := time.Duration(m.JudgeMS) * time.Millisecond
	if m.leaks.Load() {
		takes += LeakyFrame
	}
	if m.partsLeft.Load() > 0 && m.partsLeft.Add(-1) == 0 {
		m.crashed.Store(true)
	}
	switch {
	case m.closed.Load() || m.crashed.Load() || m.judgeCrashes:
		return ErrCrashed
	case m.oddFrames && first == 'P':
		m.crashed.Store(true)
		return fmt.Errorf("%w %w", ErrCrashed, ErrMidPart)
	case m.oddFrames && first == 'H':
		takes += HeavyFrame
	case m.oddFrames && first == 'S':
		alarm := supervisor.AlarmOf(ctx)
		if clock.Sleep(ctx, min(alarm.After, SlowFrame)) && alarm.After < SlowFrame {
			alarm.Stuck(true)
			takes += SlowFrame - alarm.After
		}
	}
	if takes > 0 && !clock.Sleep(ctx, min(takes, supervisor.MinHang)) {
		return ctx.Err()
	}
	if takes > supervisor.MinHang {
		return fmt.Errorf("%w: no answer in %s", ErrCrashed, supervisor.MinHang)
	}
	return nil
}

func (m *simModel) Tensors() (inputs, outputs []oip.Tensor) {
	return []oip.Tensor{{Name: "image", Datatype: "BYTES", Shape: []int64{1}}}, nil
}

func (m *simModel) Objection() error { return nil }

func (m *simModel) SampleScores() (SampleScores, bool) { return SampleScores{}, false }

func (m *simModel) Runner() Runner { return Runner{} }

func (m *simModel) SetServing(bool) {}

func (m *simModel) Workload() Workload { return m.running.workload() }

func (m *simModel) Wait() error { return nil }

func (m *simModel) Close() error {
	if m.closed.Swap(true) {
		return nil
	}
	return m.memory.release()
}
