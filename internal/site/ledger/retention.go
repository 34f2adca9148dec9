package ledger

import (
	"cmp"
	"errors"
	"maps"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/platform/clock"
)

const (
	// Whatever the retention, each log is cut to maxLog and the index to maxIndex, a twentieth of which wants to be in
	// memory. While the disk has less than minFree left for plans and models, each is cut to minLog.
	maxLog   = 64 << 30
	maxIndex = 20 << 30
	minLog   = 256 << 20
	minFree  = 2 << 30
)

// limits returns what may be kept. The retention is zero while there is no plan.
func (l *Ledger) limits() (retention time.Duration, log, index int64) {
	if p := l.plan.Load(); p != nil {
		retention = cmp.Or(p.Site.Retention, fleet.DefaultRetention)
	}
	if disk := (unix.Statfs_t{}); unix.Statfs(l.Dir, &disk) == nil && disk.Bavail*uint64(disk.Bsize) < minFree {
		return retention, minLog, minLog
	}
	return retention, maxLog, maxIndex
}

// expire drops the oldest records, labels and index entries once they are too old or too many.
func (l *Ledger) expire() error {
	retention, limit, _ := l.limits()
	if retention == 0 {
		return nil
	}
	if err := l.expireIndex(); err != nil {
		return err
	}
	// Age drops little at a time, so that a clock that jumps ahead for a while cannot empty the ledger.
	byAge := clock.Now()-l.expiredAt > min(time.Minute, retention/100)
	if byAge {
		l.expiredAt = clock.Now()
	}
	due := func(log *seglog.Log) (seglog.Segment, bool) {
		oldest, ok := log.Oldest()
		return oldest, ok && (log.Size() > limit || byAge && time.Since(oldest.Modified) > retention)
	}
	var err error
	if oldest, ok := due(l.records); ok {
		err = l.dropRecords(oldest)
	}
	if _, ok := due(l.labels); ok {
		err = errors.Join(err, l.labels.Drop())
	}
	if err != nil || !byAge {
		return err
	}
	maps.DeleteFunc(l.state.Reused, func(_ fleet.LineID, r *reuse) bool { return time.Since(r.At) > retention })
	age := min(time.Hour, retention/10)
	return errors.Join(l.index.check(), l.records.RotateAfter(age), l.labels.RotateAfter(age))
}

func (l *Ledger) expireIndex() error {
	retention, _, limit := l.limits()
	if retention == 0 {
		return nil
	}
	path, err := l.index.expire(time.Now(), retention, limit)
	if path == "" {
		return err
	}
	// A full disk fails the save, and only the removal can cure that.
	return errors.Join(err, l.save(), os.RemoveAll(path))
}

// dropRecords first saves which traces will now have a gap.
func (l *Ledger) dropRecords(oldest seglog.Segment) error {
	var decoder part.Decoder
	for entry, err := range l.records.ReadSegment(oldest) {
		if err != nil {
			return err
		}
		_, records, _ := decoder.Decode(entry.Data) // a damaged block lies among others of its time
		for i := range records {
			r := &records[i]
			gap, ok := l.state.Expired[r.Version]
			if !ok || r.Time.Before(gap.From) {
				gap.From = r.Time
			}
			if !ok || r.Time.After(gap.To) {
				gap.To = r.Time
			}
			gap.Cause = part.Expired
			l.state.Expired[r.Version] = gap
		}
	}
	l.state.Dropped = oldest.End.Segment
	// A full disk fails the save, and only the drop can cure that. The next save has the gap, or else a start misses the segment.
	return errors.Join(l.save(), l.records.Drop())
}
