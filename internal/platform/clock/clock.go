// Package clock measures ages on one machine, with a clock that never steps and keeps running through suspend.
package clock

import (
	"context"
	"time"

	"golang.org/x/sys/unix"
)

var simulated func() time.Duration

// Simulate makes Now ask a test's clock from now on. Call it before anything reads the time.
func Simulate(now func() time.Duration) { simulated = now }

// Now returns the time since the machine booted. Go's own monotonic clock stops during suspend,
// which would make an old confirmation look fresh.
func Now() time.Duration {
	if simulated != nil {
		return simulated()
	}
	var ts unix.Timespec
	if err := read(&ts); err != nil {
		panic(err) // every supported kernel has this clock
	}
	return time.Duration(ts.Nano())
}

// Sleep waits for d, and reports false if ctx ended first.
func Sleep(ctx context.Context, d time.Duration) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
		return true
	case <-ctx.Done():
		return false
	}
}

// Until returns a context that also ends when the channel is closed.
func Until(ctx context.Context, closed <-chan struct{}) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		select {
		case <-closed:
			cancel()
		case <-ctx.Done():
		}
	}()
	return ctx, cancel
}
