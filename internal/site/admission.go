package site

import (
	"context"
	"time"

	"kestrel/internal/platform/clock"
	"kestrel/internal/site/relay"
)

// measureLag tells the rules how long the agent waits for a core and for its own lock, while they admit lines to a version.
func (s *site) measureLag(ctx context.Context, admitting bool) {
	for began := clock.Now(); admitting && clock.Sleep(ctx, relay.LagEvery); began = clock.Now() {
		s.update(func(now time.Duration) { s.rules.Lagged(now, now-began-relay.LagEvery) })
	}
}
