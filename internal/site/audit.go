package site

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"sync"

	"kestrel/internal/api"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/durable"
	"kestrel/internal/platform/watch"
)

const auditFormat = 1

// auditLog records the plant's local decisions, with the reasons that may not leave it. The agents copy each other's.
// Only keep touches the disk, so one that hangs holds up nothing else.
type auditLog struct {
	path string
	// length is that of entries, and changes counts every change to what follows.
	length, changes watch.Value[int]

	mu      sync.Mutex
	entries []api.Audit
	// saved is how many of the entries are on this agent's disk, and savedByPeer those on the other's.
	saved       int
	savedByPeer []api.Audit
}

func openAuditLog(path string) (*auditLog, error) {
	l := &auditLog{path: path}
	err := durable.Load(path, auditFormat, &l.entries)
	if errors.Is(err, durable.ErrDamaged) {
		slog.Warn("the audit log will be copied from the other agent", "error", err)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	l.saved = len(l.entries)
	return l, nil
}

func (l *auditLog) change(edit func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	edit()
	l.length.Set(len(l.entries))
	n, _ := l.changes.Get()
	l.changes.Set(n + 1)
}

// add appends the entries that the log lacks.
func (l *auditLog) add(entries ...api.Audit) {
	l.change(func() {
		for _, e := range entries {
			if !holds(l.entries, e) {
				l.entries = append(l.entries, e)
			}
		}
	})
}

func holds(entries []api.Audit, e api.Audit) bool {
	return slices.ContainsFunc(entries, func(o api.Audit) bool { return o.Order == e.Order && o.By == e.By && o.Time.Equal(e.Time) })
}

// hearPeer takes the other agent's whole log, of which the last few may not be on its disk yet.
func (l *auditLog) hearPeer(entries []api.Audit, unsaved int) {
	l.add(entries...)
	l.change(func() { l.savedByPeer = entries[:len(entries)-min(max(unsaved, 0), len(entries))] })
}

// keep saves the log whenever it has grown, until ctx ends.
func (l *auditLog) keep(ctx context.Context) {
	l.length.Follow(ctx, func(ctx context.Context, _ int) {
		var backoff clock.Backoff
		for first := true; ; first = false {
			entries, unsaved := l.from(0)
			if unsaved == 0 {
				return
			}
			err := durable.Save(l.path, auditFormat, entries)
			if err == nil {
				l.change(func() { l.saved = len(entries) })
				return
			}
			if first {
				slog.Error("cannot save the audit log", "error", err)
			}
			if !backoff.Wait(ctx) {
				return
			}
		}
	})
}

// from returns the entries after the first n, in the order in which this agent learned them, and how many at the end of
// the log are not saved yet.
func (l *auditLog) from(n int) (entries []api.Audit, unsaved int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.entries[min(max(n, 0), len(l.entries)):]), len(l.entries) - l.saved
}

// disks counts those that hold the newest entry for an order. A repeated order has no entry of its own.
func (l *auditLog) disks(o api.Order) (n int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i, e := range slices.Backward(l.entries) {
		if o.Reason = e.Reason; o != e.Order {
			continue
		}
		if i < l.saved {
			n++
		}
		if holds(l.savedByPeer, e) {
			n++
		}
		break
	}
	return n
}
