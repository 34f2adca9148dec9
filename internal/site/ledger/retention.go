package ledger

import (
	"cmp"
	"errors"
	"maps"
	"time"

	"golang.org/x/sys/unix"

	"kestrel/internal/clock"
	"kestrel/internal/fleet"
	"kestrel/internal/part"
	"kestrel/internal/part/seglog"
)

const (
	// Whatever the retention, each log is cut to maxLog. While the disk has less than minFree left for plans and
	// models, each is cut to minLog.
	maxLog  = 64 << 30
	minLog  = 256 << 20
	minFree = 2 << 30
)

// expire drops the oldest records, labels and index entries once they are too old or too many.
func (l *Ledger) expire() error {
	p := l.plan.Load()
	if p == nil {
		return nil
	}
	retention := cmp.Or(p.Site.Retention, fleet.DefaultRetention)
	limit := int64(maxLog)
	if disk := (unix.Statfs_t{}); unix.Statfs(l.Dir, &disk) == nil && disk.Bavail*uint64(disk.Bsize) < minFree {
		limit = minLog
		// The index is the larger, and only late labels need its old files.
		if err := l.index.keep(2); err != nil {
			return err
		}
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
	aged, err := l.index.age(retention)
	if aged && err == nil {
		err = l.save()
	}
	age := min(time.Hour, retention/10)
	return errors.Join(err, l.records.RotateAfter(age), l.labels.RotateAfter(age))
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
