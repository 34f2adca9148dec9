package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"time"

	"kestrel/internal/lab/keeper"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/wire"
	"kestrel/internal/rpc"
)

const (
	pollInterval = 20 * time.Millisecond
	// stepLimit is generous, since the machine may be loaded and the fleet large. A process that dies ends a wait at once.
	stepLimit = 3 * time.Minute
)

// fatal marks the error of a check that can never pass.
type fatal struct{ error }

// Await polls check until it passes. After limit it gives up, with the last reason that check gave. If another
// reason came more often, it names that too, since the last may have stood for only a moment.
func Await(ctx context.Context, limit time.Duration, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeoutCause(ctx, limit, fmt.Errorf("gave up after %v", limit.Round(time.Second)))
	defer cancel()
	var last error
	var commonest string
	given := map[string]int{}
	for {
		began := time.Now()
		err := check(ctx)
		if _, hopeless := errors.AsType[fatal](err); err == nil || hopeless {
			return err
		}
		if ctx.Err() == nil || last == nil {
			last = err
			if given[err.Error()]++; given[err.Error()] > given[commonest] {
				commonest = err.Error()
			}
		}
		// A costly check runs seldom, so that it does not slow what it waits for.
		if !clock.Sleep(ctx, min(max(pollInterval, 3*time.Since(began)), time.Second)) {
			if n := given[last.Error()]; n < given[commonest] {
				last = fmt.Errorf("%w (at %d checks, and at %d the reason was: %s)", last, n, given[commonest], commonest)
			}
			return fmt.Errorf("%w: %w", context.Cause(ctx), last)
		}
	}
}

// awaitProcess is Await for a check of one process. It gives up at once if that or any of the others has ended.
func (l *Lab) awaitProcess(ctx context.Context, name string, others []string, limit time.Duration, check func(context.Context) error) error {
	err := Await(ctx, limit, func(ctx context.Context) error {
		err := check(ctx)
		if err == nil {
			return nil
		}
		return cmp.Or(l.checkAlive(ctx, append([]string{name}, others...)), err)
	})
	if _, explained := errors.AsType[fatal](err); err != nil && !explained && ctx.Err() == nil {
		return fmt.Errorf("wait for %s: %w%s", name, err, l.logTail(name))
	}
	return err
}

// checkAlive explains the end of the first of the processes that has ended.
func (l *Lab) checkAlive(ctx context.Context, names []string) error {
	all, err := l.keeper().Status(ctx)
	if err != nil && !l.running() {
		return fatal{fmt.Errorf("the lab has gone down%s", l.logTail(keeperName))}
	}
	for _, name := range names {
		if ended := all[name].Ended; ended != "" {
			return fatal{fmt.Errorf("%s has ended (%s)%s", name, ended, l.logTail(name))}
		}
	}
	return nil
}

// launch starts the processes, and waits until each listens at its address.
func (l *Lab) launch(ctx context.Context, names, addrs []string) error {
	if err := l.keeper().Do(ctx, keeper.Order{Action: keeper.Start, Names: names}); err != nil {
		return err
	}
	for i, name := range names {
		err := l.awaitProcess(ctx, name, nil, stepLimit, func(ctx context.Context) error {
			conn, err := wire.Dial(ctx, "tcp", addrs[i])
			if err != nil {
				return err
			}
			return conn.Close()
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// judges asks a node's camera port whether it can judge.
func (l *Lab) judges(ctx context.Context, m machine) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, m.url()+"/v2/health/ready", nil)
	if err != nil {
		return err
	}
	resp, err := (&http.Transport{DialContext: wire.Dial, DisableKeepAlives: true}).RoundTrip(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return cmp.Or(l.failsToLoad(ctx, m), rpc.ReadError(resp))
	}
	return nil
}

// logTail returns the end of a process's log, to follow an error message.
func (l *Lab) logTail(name string) string {
	const maxBytes, maxLines = 4 << 10, 12
	file, err := os.Open(l.logFile(name))
	if err != nil {
		return ""
	}
	defer file.Close()
	_, _ = file.Seek(-maxBytes, io.SeekEnd) // a shorter log is read from its start
	text, err := io.ReadAll(io.LimitReader(file, maxBytes))
	if err != nil || len(text) == 0 {
		return ""
	}
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	return fmt.Sprintf("\n%s ends:\n  %s", file.Name(), strings.Join(lines[max(0, len(lines)-maxLines):], "\n  "))
}
