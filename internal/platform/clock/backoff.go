package clock

import (
	"context"
	"math/rand/v2"
	"time"
)

// Backoff paces the retries of a call between machines. The zero value is ready.
//
// It never waits longer than a second, because a machine that returns must be found quickly, and the pauses vary so
// that those who wait for it do not all arrive at once.
type Backoff struct{ pause time.Duration }

// Wait pauses, and reports false if ctx ended first.
func (b *Backoff) Wait(ctx context.Context) bool {
	b.pause = min(max(2*b.pause, 50*time.Millisecond), time.Second)
	return Sleep(ctx, b.pause/2+rand.N(b.pause/2))
}

// Reset notes a success.
func (b *Backoff) Reset() { b.pause = 0 }
