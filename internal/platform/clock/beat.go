package clock

import (
	"context"
	"math/rand/v2"
	"time"
)

// To wake an idle process costs several times what a small chore does. So the chores that repeat share one beat.

// Beat is the time between two of them.
const Beat = 500 * time.Millisecond

// phase keeps the processes of one machine from all waking together.
var phase = rand.N(time.Hour)

// UntilBeat returns the time from now to the next multiple of the period on the process's beat. Chores whose periods are
// multiples of Beat and of each other then run in the same waking.
func UntilBeat(now, period time.Duration) time.Duration { return period - (now+phase)%period }

// SleepToBeat is Sleep for a chore that repeats. It waits for at most the period.
func SleepToBeat(ctx context.Context, period time.Duration) bool {
	return Sleep(ctx, UntilBeat(Now(), period))
}
