package lab

import (
	"context"
	"sync"
	"time"

	"kestrel/internal/platform/clock"
)

// Throttle lets the processes run for only so long in each period, as on a machine that is starved of cores, until end is called.
func (l *Lab) Throttle(ctx context.Context, runs, period time.Duration, targets ...string) (end func() error) {
	ctx, cancel := context.WithCancel(ctx)
	whole := context.WithoutCancel(ctx)
	var err error
	var worker sync.WaitGroup
	worker.Go(func() {
		for err == nil && clock.Sleep(ctx, runs) {
			if err = l.Pause(whole, targets...); err == nil {
				clock.Sleep(ctx, period-runs)
				err = l.Resume(whole, targets...)
			}
		}
	})
	return func() error {
		cancel()
		worker.Wait()
		return err
	}
}
