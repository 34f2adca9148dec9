package ledger

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"math"
	"time"

	"kestrel/internal/platform/clock"
	"kestrel/internal/site/ledger/archive"
)

const (
	// A merged file spans at most one of so many periods of the retention, since it expires whole.
	periods = 32
	// sealRetry spares a disk that is full or read-only.
	sealRetry = time.Minute
)

// keepSealing seals and merges the files of the records and the holds until ctx ends.
func (l *Ledger) keepSealing(ctx context.Context) {
	everyTick(ctx, func() {
		if err := l.sealAll(ctx); err != nil && ctx.Err() == nil {
			slog.Warn("cannot seal the stored records; they stay as they are", "error", err)
			clock.Sleep(ctx, sealRetry)
		}
	})
}

func (l *Ledger) sealAll(ctx context.Context) error {
	l.sealing.Lock()
	defer l.sealing.Unlock()
	holds := map[string]*archive.Log{}
	var ended map[string]time.Duration
	var now time.Duration
	l.awaitTurn(ctx, func() {
		ended, now = maps.Clone(l.state.Ended), l.state.Age
		for v, hold := range l.recalls {
			holds[recallsName+string(v)] = hold.Log
		}
	})
	periodsOf := func(name string, retention time.Duration) func(archive.File) int64 {
		return func(f archive.File) int64 {
			at, known := ended[fileKey(name, f)]
			if !known {
				at = now
			}
			return int64(math.Floor(float64(at) / float64(max(retention/periods, 1))))
		}
	}
	err := l.seal(ctx, l.records, periodsOf(recordsName, l.retention()))
	for name, hold := range holds {
		err = errors.Join(err, l.seal(ctx, hold, periodsOf(name, recallFor)))
	}
	return err
}

// seal does all that is due in one log. It takes the turn only to put a finished file in place.
func (l *Ledger) seal(ctx context.Context, log *archive.Log, period func(archive.File) int64) error {
	for ctx.Err() == nil {
		merged, err := l.merge(ctx, log, period)
		if merged && err == nil {
			continue
		}
		draft, sealing := log.Seal(ctx)
		if draft == nil {
			return errors.Join(err, sealing)
		}
		if err := errors.Join(err, l.commit(ctx, draft, log.Commit)); err != nil {
			return err
		}
	}
	return nil
}

// merge borrows up to half of the free room, which it gives back when it ends.
func (l *Ledger) merge(ctx context.Context, log *archive.Log, period func(archive.File) int64) (merged bool, _ error) {
	free := l.free(l.Dir)
	l.freeBeforeMerge.Store(free)
	defer l.freeBeforeMerge.Store(0)
	if free < 0 {
		free = math.MaxInt64
	}
	draft, err := log.Merge(ctx, period, free/2)
	if draft == nil {
		return false, err
	}
	return true, l.commit(ctx, draft, log.Commit)
}

// commit gives a draft to put, with the turn, or else discards it.
func (l *Ledger) commit(ctx context.Context, draft *archive.Draft, put func(*archive.Draft) error) (err error) {
	taken := false
	l.awaitTurn(ctx, func() {
		if err = l.checkFolder(); err == nil {
			taken, err = true, put(draft)
		}
	})
	if !taken {
		return errors.Join(err, ctx.Err(), draft.Discard())
	}
	return err
}
