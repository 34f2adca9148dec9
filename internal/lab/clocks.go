package lab

import (
	"context"
	"time"

	"kestrel/internal/lab/keeper"
)

// SetClock steps the processes' wall clocks so that they are this far ahead of the machine's. Zero sets them right,
// and so does a restart.
func (l *Lab) SetClock(ctx context.Context, ahead time.Duration, targets ...string) error {
	const century = 100 * 365 * 24 * time.Hour
	if time.Now().Add(ahead).Unix() < 0 || ahead > century {
		return BadInput("a clock can be set from 1970 to a century from now")
	}
	return l.signal(ctx, keeper.Order{Action: keeper.SetClock, Ahead: ahead}, targets)
}

// Suspend is Pause with the processes' timers and wall clocks standing still until Resume.
// As in a machine's suspend, the clock that counts from the boot runs on.
func (l *Lab) Suspend(ctx context.Context, targets ...string) error {
	return l.signal(ctx, keeper.Order{Action: keeper.Suspend}, targets)
}
