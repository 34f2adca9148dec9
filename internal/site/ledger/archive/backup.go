package archive

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/platform/durable"
)

// EachFile calls visit with files that together have all entries so far, but for those that expire meanwhile. One that has
// been merged meanwhile may repeat earlier ones, which Open then removes. Any damage to their entries goes to TakeHoles.
func (l *Log) EachFile(visit func(name string, content *io.SectionReader) error) error {
	// given has how much of each segment the files so far have. After a restore, a merged file may have only a part of one.
	given := map[seglog.Position]int64{}
	for _, s := range l.segmentsFrom(seglog.Position{}) {
		if size, ok := given[startOf(s.end)]; ok && size >= s.end.Offset {
			continue
		}
		now, handle, err := l.openSegment(s.end)
		if err != nil {
			return err
		} else if handle == nil {
			continue
		}
		size := now.end.Offset
		if now.file != nil {
			size, _ = handle.Seek(0, io.SeekEnd) // a plain file can seek
			for _, end := range now.file.Segments {
				given[startOf(end)] = max(given[startOf(end)], end.Offset)
			}
		}
		err = visit(filepath.Base(handle.Name()), io.NewSectionReader(around{handle}, 0, size))
		if err == nil {
			err = l.checkCopied(now, handle, size)
		}
		if err := errors.Join(err, handle.Close()); err != nil {
			return err
		}
	}
	return nil
}

// checkCopied looks for damage in the file that has a segment. It fails if a copy of it lacks entries that the log can still give.
func (l *Log) checkCopied(s segment, handle *os.File, size int64) error {
	segments := []segment{s}
	if s.file != nil {
		copied := &file{summary: s.file.summary, handle: handle, size: size, table: s.file.table}
		if err := copied.verify(0, func(int) error { return nil }); !isDamage(err) {
			return err
		}
		if summaries, _ := copied.summaries(); len(summaries) == 0 && s.file.Blocks != nil {
			s.file.worn.Store(true)
			return fmt.Errorf("%s: %w", handle.Name(), durable.ErrDamaged)
		}
		segments = s.file.segments()
	}
	for part := range stretches(segments, seglog.Position{}) {
		if _, err := l.load(part); err != nil {
			return err
		}
	}
	return nil
}

// openSegment opens the file that has the position's segment, for a caller that must outlast a merge. It gives no handle if
// the segment has expired.
func (l *Log) openSegment(p seglog.Position) (segment, *os.File, error) {
	s, ok := l.segmentOf(p)
	if !ok {
		return s, nil, nil
	}
	path := l.tail.Path(p)
	if s.file != nil {
		path = s.file.path
	}
	handle, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		l.dropping.Lock() // a drop removes the file before it forgets it
		now, ok := l.segmentOf(p)
		l.dropping.Unlock()
		if !ok || now.file != s.file {
			return l.openSegment(p)
		}
	}
	return s, handle, err
}

// around reads a bad sector as zeros, so that it costs a copy no more than it costs the log.
type around struct{ file *os.File }

func (a around) ReadAt(buf []byte, offset int64) (int, error) {
	clear(buf)
	if _, err := durable.ReadAround(a.file, buf, offset); err != nil {
		return 0, err
	}
	return len(buf), nil
}

// Mend appends to the log in a folder what it has lost to damage, and a copy of it in another folder still has.
// It returns the damage. The copy's files can then be moved into the log's folder.
func Mend(dir, copyDir string, segmentSize int64) ([]seglog.Hole, error) {
	l, err := Open(dir, segmentSize)
	if err != nil {
		return nil, err
	}
	saved, err := Open(copyDir, segmentSize)
	for _, f := range l.files {
		if err == nil && f.Blocks == nil && saved.Has(startOf(f.end())) { // it would keep the copy's out
			err = l.Drop(f.public())
		}
	}
	if err == nil {
		err = saved.renameApartFrom(l)
	}
	if err != nil {
		return nil, err
	}
	for entry, err := range l.Read(seglog.Position{}) {
		if err == nil && entry.Damaged {
			start := entry.Next
			start.Offset -= entry.Size
			err = l.appendFrom(saved, start, entry.Next)
		}
		if err != nil {
			return nil, errors.Join(err, l.Close())
		}
	}
	return l.TakeHoles(), l.Close()
}

// renameApartFrom renames each sealed file whose name the other log has for a file with other segments.
func (l *Log) renameApartFrom(other *Log) error {
	for _, f := range l.files {
		if twin := other.fileNamed(filepath.Base(f.path)); twin == nil || f.Blocks == nil || slices.Equal(twin.Segments, f.Segments) {
			continue
		}
		path := filepath.Join(l.dir, f.freeName(l, other))
		if err := os.Rename(f.path, path); err != nil {
			return err
		}
		f.path = path
	}
	return nil
}

// appendFrom appends the sound entries that a log has between two positions.
func (l *Log) appendFrom(source *Log, start, end seglog.Position) error {
	if !source.Has(start) {
		return nil
	}
	for entry, err := range source.Read(start) {
		if err != nil || end.Before(entry.Next) {
			return err
		} else if entry.Damaged {
			continue
		}
		if err := l.Append(entry.Data); err != nil {
			return err
		}
	}
	return nil
}
