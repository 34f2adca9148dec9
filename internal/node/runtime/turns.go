package runtime

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"kestrel/internal/node/runtime/supervisor"
)

// maxBacklog is the most work that may wait for a model: half of what a station waits for. With all of that, an
// overloaded model would finish each part just after its station had left, and the line would judge none.
const maxBacklog = time.Second

var (
	// ErrBusy refuses a part because too many are waiting. The model is fine.
	ErrBusy = errors.New("the model has more parts than it can judge; try another node of the line")
	// ErrMidPart comes with ErrCrashed for the one part that the model was working on, and so may have died of.
	ErrMidPart = supervisor.ErrMidPart
)

// turns lets as many callers work at once as it has room for, in their order of arrival.
//
// It limits the work that waits, and not how long: behind one slow frame, or a pause of the machine, parts are late and
// not lost.
type turns struct {
	room    chan struct{}
	waiting atomic.Int64
	// usual is a moving average of the time that a turn takes, in nanoseconds.
	usual atomic.Int64
}

func newTurns(room int, usual time.Duration) *turns {
	t := &turns{room: make(chan struct{}, room)}
	t.usual.Store(int64(usual))
	return t
}

func (t *turns) take(ctx context.Context, work func() error) error {
	ahead := t.waiting.Add(1) - 1
	defer t.waiting.Add(-1)
	if time.Duration(ahead/int64(cap(t.room))*t.usual.Load()) > maxBacklog {
		return ErrBusy
	}
	select {
	case t.room <- struct{}{}:
		defer func() { <-t.room }()
	case <-ctx.Done():
		return ctx.Err()
	}
	began := time.Now()
	err := work()
	// The cap keeps one slow turn from closing the queue.
	usual := time.Duration(t.usual.Load())
	took := min(time.Since(began), 2*usual+20*time.Millisecond)
	t.usual.Store(int64(usual + (took-usual)/8))
	return err
}
