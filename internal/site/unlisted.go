package site

import (
	"log/slog"
	"sync/atomic"
	"time"

	"kestrel/internal/pki"
)

// unlistedFor outlasts the time between two calls of a running agent, and a restart of it.
const unlistedFor = time.Minute

// unlisted notes the calls of an agent that this one's file lacks, and from which it therefore copies nothing.
type unlisted struct{ until atomic.Int64 }

func (u *unlisted) hear(now time.Duration, from pki.Name, agents []string) {
	if from.Number() > len(agents) && time.Duration(u.until.Swap(int64(now+unlistedFor))) <= now {
		slog.Warn("`agents` lacks an agent of this plant, so nothing is copied from it", "agent", from.ID)
	}
}

func (u *unlisted) calls(now time.Duration) bool { return now < time.Duration(u.until.Load()) }
