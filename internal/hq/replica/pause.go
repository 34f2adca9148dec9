package replica

import (
	"context"
	"errors"
	"sync"

	"kestrel/internal/platform/clock"
)

// keepPaused prolongs the override's pause on each of the replicas until stop is called. Reading and sending a large state can
// take longer than any pause that is short enough to wait out when an override has died.
func (r *Replica) keepPaused(ctx context.Context, id uint64, paused []report) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var calls sync.WaitGroup
	p := pause{id, r.tuning.pause}
	for _, guest := range paused {
		calls.Go(func() {
			for clock.Sleep(ctx, p.For/8) {
				// A pause that is not prolonged runs out, and the replica then refuses the invitation.
				if guest.Number == r.self {
					_, _ = r.serveProlong(ctx, r.self, p)
				} else {
					_, _ = call[bool](ctx, r, guest.Number, prolongPath, p, silenceLimit)
				}
			}
		})
	}
	return func() {
		cancel()
		calls.Wait()
	}
}

// serveProlong never begins a pause, since the log may have grown once one has run out.
func (r *Replica) serveProlong(_ context.Context, _ int, p pause) (bool, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if p.ID != r.pausedBy || !r.paused() {
		return false, errors.New("the replica has gone on, or has taken a later override")
	}
	r.takePause(p)
	return true, nil
}
