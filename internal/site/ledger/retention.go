package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/platform/clock"
	"kestrel/internal/site/ledger/coverage"
	"kestrel/internal/site/ledger/index"
)

// The names of what expires. A hold has its version's name after holdsName.
const (
	recordsName = "records"
	labelsName  = "labels"
	indexName   = "index"
	holdsName   = "held/"
)

// cut is a deletion before the end of retention. At is a value of the state's Age, and Kept how far back the rest goes.
type cut struct {
	At   time.Duration `json:"at"`
	Kept time.Duration `json:"kept"`
}

// retention is zero while there is no plan.
func (l *Ledger) retention() time.Duration {
	if p := l.plan.Load(); p != nil {
		return cmp.Or(p.Site.Retention, fleet.DefaultRetention)
	}
	return 0
}

// age advances the running time. Only that makes anything expire, since a wall clock may be wrong by years.
func (l *Ledger) age() {
	now := clock.Now()
	l.state.Age += now - l.agedAt
	l.agedAt = now
	l.index.SetAge(l.state.Age, cmp.Or(l.retention(), fleet.DefaultRetention))
}

func segmentKey(log string, s seglog.Segment) string { return fmt.Sprintf("%s/%d", log, s.End.Segment) }

// ageOf returns for how long the agent has run since a segment ended.
func (l *Ledger) ageOf(log string, s seglog.Segment) time.Duration {
	ended, ok := l.state.Ended[segmentKey(log, s)]
	if !ok {
		return 0
	}
	return l.state.Age - ended
}

// expire drops the oldest segment of each log, and the oldest table of the index, if it is too old or there are too many.
func (l *Ledger) expire(limits limits) error {
	if limits.retention == 0 {
		return nil
	}
	for _, line := range l.state.Lines {
		line.Disputes = slices.DeleteFunc(line.Disputes, func(d dispute) bool { return l.state.Age-d.Since > limits.retention })
		if line.reuses() && l.state.Age-line.ReusedAt > limits.retention {
			line.Streak, line.LastReused = 0, ""
		}
	}
	return errors.Join(
		l.expireIndex(limits),
		l.expireLog(recordsName, l.records, limits.retention, l.records.Size() > limits.log, l.dropRecords),
		l.expireLog(labelsName, l.labels, limits.retention, false, func(seglog.Segment) error { return l.labels.Drop() }),
		l.expireHolds(),
	)
}

func (l *Ledger) expireLog(name string, log *seglog.Log, retention time.Duration, tooLarge bool, drop func(seglog.Segment) error) error {
	// A full disk fails this, and only a drop can cure that.
	rotated := log.RotateAfter(min(time.Hour, retention/10))
	segments := log.Segments()
	for _, segment := range segments[:max(0, len(segments)-1)] {
		if _, ok := l.state.Ended[segmentKey(name, segment)]; !ok {
			l.state.Ended[segmentKey(name, segment)] = l.state.Age
		}
	}
	oldest, ok := log.Oldest()
	age := l.ageOf(name, oldest)
	if !ok || age < retention && !tooLarge {
		return rotated
	}
	if age < retention {
		l.noteCut(name, age)
	}
	err := drop(oldest)
	// After a restore, two segments can have one number.
	if next, _ := log.Oldest(); next.End.Segment != oldest.End.Segment {
		delete(l.state.Ended, segmentKey(name, oldest))
	}
	return errors.Join(rotated, err)
}

func (l *Ledger) noteCut(name string, kept time.Duration) {
	maps.DeleteFunc(l.state.Cuts, func(_ string, c cut) bool { return l.state.Age-c.At > day })
	if _, known := l.state.Cuts[name]; !known {
		slog.Warn("deleting the oldest before their time, for want of room", "what", name, "kept", kept.Round(time.Minute))
	}
	l.state.Cuts[name] = cut{At: l.state.Age, Kept: kept}
}

func (l *Ledger) expireIndex(limits limits) error {
	age, ok := l.index.Oldest()
	if limits.retention == 0 || !ok || age <= limits.retention && l.index.Size() <= limits.index {
		return nil
	}
	if age <= limits.retention {
		l.noteCut(indexName, age)
	}
	path, err := l.index.DropOldest()
	if path == "" {
		return err
	}
	// A full disk fails the save, and only the removal can cure that.
	return errors.Join(err, l.save(), os.RemoveAll(path))
}

// dropRecords first moves the passes of withdrawn versions to their holds, and saves which traces will now have a gap.
func (l *Ledger) dropRecords(oldest seglog.Segment) error {
	var blocks [][]byte
	for entry, err := range l.records.ReadSegment(oldest) {
		if err != nil {
			return err
		}
		blocks = append(blocks, entry.Data)
	}
	if l.noteHoles(); l.lostRecords {
		// The segment may be all that shows the loss, so it waits for the new index. A full disk cannot wait.
		if err := l.saveOrCondemn(); errors.Is(err, index.ErrDamaged) {
			return err
		}
		for v := range l.history.Versions {
			l.loseHeld(v)
		}
	}
	if err := l.retire(blocks); err != nil {
		return err
	}
	l.forgetOldBoots()
	l.history.DroppedTo, l.history.revision = oldest.End.Segment, rand.Uint64()
	// A full disk fails the save, and only the drop can cure that. The next save has the gap, or else a start misses the segment.
	return errors.Join(l.saveHistory(), l.records.Drop())
}

// retire takes blocks that are not to be in the log of records. Each pass in them ends up in a hold or in a gap.
// If a hold fails, the blocks must stay where they are.
func (l *Ledger) retire(blocks [][]byte) error {
	var decoder part.Decoder
	withdrawn, retired := l.withdrawn(), coverage.Map{}
	toHold, toGiveUp := map[plan.Version][][]byte{}, map[plan.Version][]part.Gap{}
	for _, block := range blocks {
		h, records, err := decoder.Decode(block)
		if err != nil {
			continue // the index does not vouch for it
		}
		retired.Add(h, records)
		for v, passes := range l.passesIn(h, records) {
			if withdrawn[v] && !l.history.isReleased(v) {
				toHold[v] = append(toHold[v], block)
			} else {
				toGiveUp[v] = append(toGiveUp[v], passes)
			}
		}
	}
	for v, blocks := range toHold {
		if err := l.hold(v, blocks); err != nil {
			return err
		}
	}
	for v, spans := range toGiveUp {
		for _, passes := range spans {
			l.history.noteExpired(v, passes.From, passes.To)
		}
	}
	l.history.Dropped.Merge(retired)
	l.state.Stored.Merge(retired)
	l.history.revision = rand.Uint64()
	return nil
}
