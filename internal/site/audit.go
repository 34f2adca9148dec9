package site

import (
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"sync"

	"kestrel/internal/durable"
	"kestrel/internal/wire"
)

const auditFormat = 1

// auditLog records the plant's local decisions, with the reasons that may not leave it. The agents copy each other's.
type auditLog struct {
	path string
	// saving orders the writes, so that readers need not wait for the disk.
	saving  sync.Mutex
	mu      sync.Mutex
	entries []wire.Audit
}

func openAuditLog(path string) (*auditLog, error) {
	l := &auditLog{path: path}
	err := durable.Load(path, auditFormat, &l.entries)
	if errors.Is(err, durable.ErrDamaged) {
		slog.Warn("the audit log will be copied from the other agent", "error", err)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return l, nil
}

// add appends the entries that the log lacks, and saves it. A disk that fails holds up no decision:
// the entry is still logged, served and copied.
func (l *auditLog) add(entries ...wire.Audit) {
	l.mu.Lock()
	before := len(l.entries)
	for _, e := range entries {
		if !slices.ContainsFunc(l.entries, func(o wire.Audit) bool { return o.Order == e.Order && o.By == e.By && o.Time.Equal(e.Time) }) {
			l.entries = append(l.entries, e)
		}
	}
	grew := len(l.entries) > before
	l.mu.Unlock()
	if !grew {
		return
	}
	l.saving.Lock()
	defer l.saving.Unlock()
	if err := durable.Save(l.path, auditFormat, l.from(0)); err != nil {
		slog.Error("cannot save the audit log", "error", err, "entries", entries)
	}
}

// from returns the entries after the first n, in the order in which this agent learned them.
func (l *auditLog) from(n int) []wire.Audit {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.entries[min(max(n, 0), len(l.entries)):])
}
