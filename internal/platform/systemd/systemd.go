// Package systemd tells systemd how a role is. It does nothing in a process that systemd has not asked to hear from.
package systemd

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"

	"kestrel/internal/platform/clock"
)

// feedsPerLimit leaves room for a process that is held up for most of the watchdog's limit.
const feedsPerLimit = 4

// Attend says that the role is ready, and then feeds the watchdog until ctx ends. It takes the role's main lock before each
// feed, so a role that is stuck under that lock is restarted like one that is frozen.
func Attend(ctx context.Context, main sync.Locker) {
	notify(daemon.SdNotifyReady)
	limit, err := daemon.SdWatchdogEnabled(false)
	if err != nil {
		slog.Warn("cannot feed systemd's watchdog", "error", err)
	}
	for limit > 0 && clock.Sleep(ctx, limit/feedsPerLimit) {
		main.Lock()
		main.Unlock() //nolint:staticcheck // getting the lock is the test
		notify(daemon.SdNotifyWatchdog)
	}
}

// Extend asks systemd to wait for at least this long from now before it kills a role that it has told to stop.
func Extend(by time.Duration) { notify(fmt.Sprint("EXTEND_TIMEOUT_USEC=", by.Microseconds())) }

func notify(state string) {
	if _, err := daemon.SdNotify(false, state); err != nil {
		slog.Warn("cannot reach systemd", "error", err)
	}
}
