// Package seglog is an append-only log of checksummed entries in a folder of segment files. Old segments can be
// dropped whole, and a damaged entry costs only itself.
package seglog

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/internal/platform/durable"
)

const (
	format     = 1
	nameLayout = "%010d-%08x.v%d"
)

// Position is a place between two entries. The zero Position is the start.
type Position struct {
	// Segment counts from 1. Tag is random, so that a position from a lost or rewound disk matches nothing.
	Segment uint64 `json:"segment"`
	Tag     uint32 `json:"tag"`
	Offset  int64  `json:"offset"`
}

// Before reports whether the position comes earlier than another of the same log.
func (p Position) Before(other Position) bool {
	return p.Segment < other.Segment || p.Segment == other.Segment && (p.Tag < other.Tag || p.Tag == other.Tag && p.Offset < other.Offset)
}

func (p Position) name() string { return fmt.Sprintf(nameLayout, p.Segment, p.Tag, format) }

// Segment is one file of the log.
type Segment struct {
	// End is the position after its last entry.
	End      Position
	Modified time.Time
}

// Log is a log. One goroutine at a time may change it, while any number read.
type Log struct {
	dir         string
	segmentSize int64
	file        *os.File // the last segment, once this process has written to it
	started     time.Time
	listed      bool // the folder has been synced since file was made
	unsynced    atomic.Bool
	// synced is how much of file is durable, and failed says that a sync of more has failed.
	synced  int64
	failed  bool
	skipped uint64 // no new segment gets this number or a lower one

	mu       sync.Mutex // never held during I/O
	segments []Segment
	// holes is the damage that readers have met since the last call of TakeHoles.
	holes map[Hole]bool
}

// Open reads the list of segments, and forgets an entry that a crash cut short. It works on a disk that takes no write.
func Open(dir string, segmentSize int64) (*Log, error) {
	l := &Log{dir: dir, segmentSize: segmentSize}
	files, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, file := range files {
		var end Position
		var version int
		if _, err := fmt.Sscanf(file.Name(), nameLayout, &end.Segment, &end.Tag, &version); err != nil {
			continue
		}
		if version > format {
			return nil, fmt.Errorf("%s has format %d, and this release reads only %d: run a newer kestrel", filepath.Join(dir, file.Name()), version, format)
		}
		info, err := file.Info()
		if err != nil {
			return nil, err
		}
		if end.Offset = info.Size(); end.name() == file.Name() {
			l.segments = append(l.segments, Segment{End: end, Modified: info.ModTime()})
		}
	}
	return l, l.cutTornTail()
}

// cutTornTail also syncs what the last process left unsynced, so that only the last segment can ever be torn.
func (l *Log) cutTornTail() error {
	if len(l.segments) == 0 {
		return nil
	}
	last := &l.segments[len(l.segments)-1]
	start := Position{Segment: last.End.Segment, Tag: last.End.Tag}
	buf, spoiled, err := l.load(start, last.End.Offset)
	if err != nil {
		return err
	}
	size := last.End.Offset
	if !spoiled { // what cannot be read may be whole
		last.End.Offset = 0
		split(buf, start, func(entry Entry, _ error) bool {
			if !entry.Damaged {
				last.End.Offset = entry.Next.Offset
			}
			return true
		})
	}
	// A disk that takes no write can still be read. A tail that stays on it shows as damage after a later start.
	if file, err := os.OpenFile(l.Path(last.End), os.O_WRONLY, 0); err == nil {
		defer file.Close()
		if last.End.Offset < size {
			_ = file.Truncate(last.End.Offset)
		}
		_ = file.Sync()
	}
	return nil
}

// Path returns that of the position's segment.
func (l *Log) Path(p Position) string { return filepath.Join(l.dir, p.name()) }

// Segments returns the segments, oldest first.
func (l *Log) Segments() []Segment {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.segments)
}

// End returns the position after the last entry.
func (l *Log) End() Position {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.segments) == 0 {
		return Position{}
	}
	return l.segments[len(l.segments)-1].End
}

// Size returns the bytes that the log takes on disk, counting whole pages.
func (l *Log) Size() (size int64) {
	const page = 4096
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.segments {
		size += s.End.Offset/page*page + page
	}
	return size
}

// Reaches reports whether the log has, or had and dropped, everything before each of the positions.
func (l *Log) Reaches(positions ...Position) bool {
	segments := l.Segments()
	return !slices.ContainsFunc(positions, func(p Position) bool {
		if i := find(segments, p); i >= 0 {
			return p.Offset > segments[i].End.Offset
		}
		return p.Segment != 0 && (len(segments) == 0 || p.Segment >= segments[0].End.Segment)
	})
}

func find(segments []Segment, p Position) int {
	return slices.IndexFunc(segments, func(s Segment) bool { return s.End.Segment == p.Segment && s.End.Tag == p.Tag })
}

// Append adds all of the entries or none. It does not sync them.
func (l *Log) Append(entries ...[]byte) error {
	if len(entries) == 0 {
		return nil
	}
	if l.file == nil || l.End().Offset >= l.segmentSize {
		if err := l.Rotate(); err != nil {
			return err
		}
	}
	var frames []byte
	for _, entry := range entries {
		frames = appendFrame(frames, entry)
	}
	end := l.End()
	l.unsynced.Store(true)
	if _, err := l.file.WriteAt(frames, end.Offset); err != nil {
		return errors.Join(err, l.file.Truncate(end.Offset))
	}
	end.Offset += int64(len(frames))
	l.mu.Lock()
	defer l.mu.Unlock()
	l.segments[len(l.segments)-1] = Segment{End: end, Modified: time.Now()}
	return nil
}

// Rotate starts a new segment. Every process starts one of its own, so an offset is never used twice.
func (l *Log) Rotate() error {
	if err := errors.Join(l.Close(), durable.MkdirAll(filepath.Dir(l.dir)), os.MkdirAll(l.dir, 0o700)); err != nil {
		return err
	}
	end := Position{Segment: max(l.End().Segment, l.skipped) + 1, Tag: rand.Uint32()}
	file, err := os.OpenFile(l.Path(end), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	l.file, l.started, l.listed, l.synced, l.failed = file, time.Now(), false, 0, false
	l.mu.Lock()
	defer l.mu.Unlock()
	l.segments = append(l.segments, Segment{End: end, Modified: l.started})
	return nil
}

// Skip ends the last segment, and keeps the numbers up to the given one for segments that are stored elsewhere.
func (l *Log) Skip(number uint64) error {
	l.skipped = number
	return l.Close()
}

// RotateAfter starts a new segment if the last has entries and is older than age, so that a quiet log can expire too.
func (l *Log) RotateAfter(age time.Duration) error {
	if l.End().Offset == 0 || time.Since(l.started) < age {
		return nil
	}
	return l.Rotate()
}

// Unsynced reports whether a power cut could cost any entry.
func (l *Log) Unsynced() bool { return l.unsynced.Load() }

// Sync makes all entries durable.
func (l *Log) Sync() error {
	err := l.sync()
	l.unsynced.Store(err != nil)
	return err
}

func (l *Log) sync() error {
	if l.file == nil {
		return nil
	}
	if err := l.syncFile(); err != nil || l.listed {
		return err
	}
	for _, path := range []string{l.dir, filepath.Dir(l.dir)} {
		dir, err := os.Open(path)
		if err != nil {
			return err
		}
		if err := errors.Join(dir.Sync(), dir.Close()); err != nil {
			return err
		}
	}
	l.listed = true
	return nil
}

// syncFile first writes again what a failed sync has left. Linux takes those pages for clean, so a second sync proves nothing.
func (l *Log) syncFile() error {
	end := l.End()
	if l.failed {
		buf, _, err := l.load(Position{end.Segment, end.Tag, l.synced}, end.Offset)
		if err == nil {
			_, err = l.file.WriteAt(buf, l.synced)
		}
		if err != nil {
			return err
		}
	}
	err := l.file.Sync()
	l.failed = err != nil
	if err == nil {
		l.synced = end.Offset
	}
	return err
}

// Oldest returns the segment that Drop would remove. The last segment is never removed.
func (l *Log) Oldest() (Segment, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.segments) < 2 {
		return Segment{}, false
	}
	return l.segments[0], true
}

// Drop removes the oldest segment.
func (l *Log) Drop() error {
	oldest, ok := l.Oldest()
	if !ok {
		return nil
	}
	if err := os.Remove(l.Path(oldest.End)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.segments = l.segments[1:]
	return nil
}

// Trim drops old segments until the log fits in size bytes and that many segments.
func (l *Log) Trim(size int64, segments int) error {
	for {
		if oldest, ok := l.Oldest(); !ok || l.Size() <= size && l.End().Segment-oldest.End.Segment < uint64(segments) {
			return nil
		}
		if err := l.Drop(); err != nil {
			return err
		}
	}
}

// Close syncs and closes the last segment. A later Append starts a new one.
func (l *Log) Close() error {
	if l.file == nil {
		return nil
	}
	err := errors.Join(l.Sync(), l.file.Close())
	l.file = nil
	return err
}
