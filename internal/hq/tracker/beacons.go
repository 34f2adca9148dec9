package tracker

import (
	"math"
	"math/rand/v2"
	"time"

	"kestrel/internal/health"
)

// Dates are readings of the leader's own clock. These two lie before and after all of them.
const (
	never   time.Duration = math.MinInt64
	forever time.Duration = math.MaxInt64
)

// beaconLife is how long one beacon is handed out. Sharing it bounds their number, and can only make reports look older.
const beaconLife = 50 * time.Millisecond

// beacons issues random numbers, and remembers when.
type beacons struct {
	random *rand.ChaCha8
	issued map[health.Beacon]time.Duration
	// order lists the keys of issued, oldest first.
	order []health.Beacon
}

// issue returns a beacon, and forgets those that are too old to make anything fresh.
func (b *beacons) issue(now, maxAge time.Duration) health.Beacon {
	for len(b.order) > 0 && now-b.issued[b.order[0]] > maxAge {
		delete(b.issued, b.order[0])
		b.order = b.order[1:]
	}
	if n := len(b.order); n == 0 || now-b.issued[b.order[n-1]] >= beaconLife {
		beacon := health.Beacon(b.random.Uint64() | 1)
		b.issued[beacon], b.order = now, append(b.order, beacon)
	}
	return b.order[len(b.order)-1]
}

// date returns when a beacon was first issued, or never.
func (b *beacons) date(beacon health.Beacon) time.Duration {
	if at, ok := b.issued[beacon]; ok {
		return at
	}
	return never
}
