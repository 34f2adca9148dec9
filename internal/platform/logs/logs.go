// Package logs sets up a role's log so that no caller ever waits for it. A full pipe or a hung disk behind stderr costs
// log lines, never a verdict or a rollback.
package logs

import (
	"bytes"
	"io"
	"log/slog"
	"math"
	"os"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// maxWaiting bounds the bytes that wait to be written.
	maxWaiting = 256 << 10
	// flushTimeout bounds the wait for the last lines.
	flushTimeout = 2 * time.Second
)

var dropped atomic.Uint64

// Dropped returns how many lines this process has lost because its log did not take them.
func Dropped() uint64 { return dropped.Load() }

// Start makes out the default log, in key=value pairs or as JSON. stop writes what is still waiting.
func Start(out io.Writer, asJSON bool, level slog.Level) (stop func()) {
	// Unless it is caught, a write to a stderr whose reader has gone ends the process.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	q := &queue{out: out}
	options := &slog.HandlerOptions{Level: level, ReplaceAttr: readable}
	logTo := func(w io.Writer) *slog.Logger {
		if asJSON {
			return slog.New(slog.NewJSONHandler(w, options))
		}
		return slog.New(slog.NewTextHandler(w, options))
	}
	q.notices = logTo(unbounded{q})
	slog.SetDefault(logTo(q))
	return q.flush
}

// readable gives a duration the same form in both formats. JSON would have bare nanoseconds.
func readable(_ []string, a slog.Attr) slog.Attr {
	if a.Value.Kind() == slog.KindDuration {
		return slog.String(a.Key, a.Value.Duration().Round(time.Millisecond).String())
	}
	return a
}

// queue takes one line in each Write, and passes them on from a goroutine that lives while any is waiting.
type queue struct {
	out io.Writer
	// notices takes the count of lost lines, which must not be lost itself.
	notices *slog.Logger

	mu      sync.Mutex
	waiting []byte
	// lost counts the lines dropped since the log last said so.
	lost uint64
	// drained is closed when the goroutine ends, and nil while there is none.
	drained chan struct{}
}

// unbounded adds lines to a queue even if that is full.
type unbounded struct{ *queue }

func (u unbounded) Write(line []byte) (int, error) { return u.add(line, math.MaxInt) }

func (q *queue) Write(line []byte) (int, error) { return q.add(line, maxWaiting) }

func (q *queue) add(line []byte, limit int) (int, error) {
	remember(line)
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting) >= limit {
		q.lost++
		dropped.Add(1)
		return len(line), nil
	}
	q.waiting = append(q.waiting, line...)
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.drain()
	}
	return len(line), nil
}

func (q *queue) drain() {
	for {
		q.mu.Lock()
		lines, lost := q.waiting, q.lost
		q.waiting, q.lost = nil, 0
		if len(lines) == 0 {
			close(q.drained)
			q.drained = nil
			q.mu.Unlock()
			return
		}
		q.mu.Unlock()
		if _, err := q.out.Write(lines); err != nil {
			dropped.Add(uint64(bytes.Count(lines, []byte("\n"))))
		}
		if lost > 0 {
			q.notices.Error("log lines were dropped, because stderr did not take them", "lines", lost)
		}
	}
}

func (q *queue) flush() {
	q.mu.Lock()
	drained := q.drained
	q.mu.Unlock()
	if drained == nil {
		return
	}
	select {
	case <-drained:
	case <-time.After(flushTimeout):
	}
}
