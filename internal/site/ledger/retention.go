package ledger

import (
	"cmp"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/site/ledger/archive"
	"kestrel/internal/site/ledger/coverage"
)

// The names of what expires. A hold has its version's name after recallsName.
const (
	recordsName = "records"
	labelsName  = "labels"
	indexName   = "index"
	recallsName = "held/"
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

func fileKey(log string, f archive.File) string {
	return log + "/" + strconv.FormatUint(f.End.Segment, 10)
}

// ageOf returns for how long the agent has run since a file ended.
func (l *Ledger) ageOf(log string, f archive.File) time.Duration {
	ended, ok := l.state.Ended[fileKey(log, f)]
	if !ok {
		return 0
	}
	return l.state.Age - ended
}

// expire drops the oldest file of each log, and the oldest table of the index, if it is too old or there is no room.
func (l *Ledger) expire(limits limits) error {
	if limits.retention == 0 {
		return nil
	}
	if c := l.history.Cut; l.isRecent(c) {
		c.At = min(c.At, l.state.Age) // a new index begins its Age again
	} else if c != nil {
		l.history.Cut, l.history.revision = nil, rand.Uint64()
	}
	for _, line := range l.state.Lines {
		line.Disputes = slices.DeleteFunc(line.Disputes, func(d dispute) bool { return l.state.Age-d.Since > limits.retention })
		if line.reuses() && l.state.Age-line.ReusedAt > limits.retention {
			line.Streak, line.LastReused = 0, ""
		}
	}
	// A full disk fails a rotation, and only a drop can cure that.
	span := segmentTime(limits.retention)
	err := errors.Join(l.records.RotateAfter(span), l.labels.RotateAfter(span), l.expireIndex(limits), l.expireRecords(limits))
	if _, due := l.due(labelsName, l.labelFiles(), limits.retention); due {
		err = errors.Join(err, l.labels.Drop())
	}
	return errors.Join(err, l.expireRecalls())
}

// segmentTime is the longest that a log writes to one segment.
func segmentTime(retention time.Duration) time.Duration { return min(time.Hour, retention/10) }

// date notes the end of each of a log's files but the last.
func (l *Ledger) date(name string, files []archive.File) (ended []archive.File) {
	ended, keys := files[:max(0, len(files)-1)], map[string]bool{}
	for _, f := range ended {
		key := fileKey(name, f)
		keys[key] = true
		if _, ok := l.state.Ended[key]; !ok {
			l.state.Ended[key] = l.state.Age
		}
	}
	maps.DeleteFunc(l.state.Ended, func(key string, _ time.Duration) bool { return !keys[key] && strings.HasPrefix(key, name+"/") })
	return ended
}

// due returns a log's oldest file that has ended, if it has the age. That is the first, unless a sealed one has come from
// the other agent.
func (l *Ledger) due(name string, files []archive.File, age time.Duration) (oldest archive.File, due bool) {
	files = l.date(name, files)
	for i, f := range files {
		if i == 0 || f.Sealed() && l.ageOf(name, f) > l.ageOf(name, oldest) {
			oldest = f
		}
	}
	return oldest, len(files) > 0 && l.ageOf(name, oldest) >= age
}

func (l *Ledger) expireRecords(limits limits) error {
	keep := limits.retention
	if l.records.Size() > limits.log {
		keep = 0
	}
	oldest, due := l.due(recordsName, l.records.Files(), keep)
	if !due {
		return nil
	}
	if age := l.ageOf(recordsName, oldest); age < limits.retention {
		if l.state.Cut == nil || l.state.Age-l.state.Cut.At > day {
			slog.Warn("deleting the oldest before their time, for want of room", "what", recordsName, "kept", age.Round(time.Minute))
		}
		l.state.Cut = &cut{At: l.state.Age, Kept: age}
		l.history.Cut = new(*l.state.Cut) // dropRecords saves it
	}
	return l.dropRecords(oldest)
}

func (l *Ledger) expireIndex(limits limits) error {
	age, ok := l.index.Oldest()
	if limits.retention == 0 || !ok || age <= limits.retention && l.index.Size() <= limits.index {
		return nil
	}
	if age <= limits.retention {
		l.state.Forgotten, l.restored = max(l.state.Age-age, l.state.Forgotten, l.state.SeededAt)+1, nil
	}
	path, err := l.index.DropOldest()
	if path == "" {
		return err
	}
	// A full disk fails the save, and only the removal can cure that.
	return errors.Join(err, l.save(), os.RemoveAll(path))
}

// progress is how far a file has been read from its start.
type progress struct{ start, next seglog.Position }

// readOn returns the next blocks of a file that is to go, about a segment at a time. A hole is a block without bytes.
func (p progress) readOn(log *archive.Log, f archive.File) (blocks [][]byte, _ progress, _ error) {
	if p.start != f.Start {
		p = progress{f.Start, f.Start}
	}
	var bytes int64
	for entry, err := range log.Read(p.next) {
		if err != nil {
			return nil, p, err
		} else if f.End.Before(entry.Next) {
			break
		} else if bytes > segmentSize {
			return blocks, p, nil
		}
		blocks, p.next, bytes = append(blocks, entry.Data), entry.Next, bytes+entry.Size
	}
	return blocks, progress{f.Start, f.End}, nil
}

// dropRecords first moves the passes of withdrawn versions to their holds, and saves which traces will now have a gap.
// A large file takes many calls.
func (l *Ledger) dropRecords(oldest archive.File) error {
	blocks, read, err := l.expiring[recordsName].readOn(l.records, oldest)
	if err != nil {
		return err
	}
	if l.noteHoles(); l.lostRecords {
		// The file may be all that shows the loss, so it waits until that has been noted. A full disk cannot wait.
		if err := l.saveOrCondemn(); errors.Is(err, errRecordsLost) {
			return err
		}
		for v := range l.history.Versions {
			l.loseRecall(v)
		}
	}
	if err := l.retire(blocks); err != nil {
		return err
	}
	if from := l.state.Uncounted; from != nil && from.Before(oldest.End) {
		l.noteUncounted()
	}
	l.expiring[recordsName] = read
	if read.next != oldest.End {
		return nil
	}
	l.forgetOldBoots()
	l.saveSoon = true
	// A full disk fails the save, and only the drop can cure that. The next save has the gap, or else a start misses the file.
	return errors.Join(l.saveHistory(), l.records.Drop(oldest))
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
		if err := l.keepForRecall(v, blocks); err != nil {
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
