// Package archive is a log of blocks of records whose ended segments are sealed: compressed into files that never change,
// and that say which versions, times and ids they hold. Small sealed files are merged into large ones.
//
// An entry keeps its position for life, whichever file has it. So sealing and merging are invisible to whoever keeps a
// position, and a crash can leave at worst a segment in two files, of which one is then ignored.
package archive

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"kestrel/internal/plant/part/seglog"
)

const (
	format = 1
	// nameLayout has the numbers of a file's first and last segment, the last one's tag, and the format.
	nameLayout  = "%010d-%010d-%08x.sealed.v%d"
	draftPrefix = "draft-"
)

// Log is a log. One goroutine at a time may change it, while any number read it or make drafts.
type Log struct {
	dir  string
	tail *seglog.Log

	// dropping is held by Drop.
	dropping sync.Mutex

	mu sync.Mutex // never held during I/O
	// files and sealed are in order. They are replaced, and never changed.
	files  []*file
	sealed []segment
	holes  map[seglog.Hole]bool
}

// segment is one of the log's. Its groups begin with the given one of its file, which is nil while it is not sealed.
type segment struct {
	end   seglog.Position
	file  *file
	group int
}

// compare orders the segments of two positions.
func compare(a, b seglog.Position) int {
	return cmp.Or(cmp.Compare(a.Segment, b.Segment), cmp.Compare(a.Tag, b.Tag))
}

func find(segments []segment, p seglog.Position) (int, bool) {
	return slices.BinarySearchFunc(segments, p, func(s segment, p seglog.Position) int { return compare(s.end, p) })
}

func (f *file) end() seglog.Position { return f.Segments[len(f.Segments)-1] }

func (f *file) segments() (all []segment) {
	group := 0
	for _, end := range f.Segments {
		all = append(all, segment{end, f, group})
		group += groupsIn(end)
	}
	return all
}

func (f *file) name() string {
	return fmt.Sprintf(nameLayout, f.Segments[0].Segment, f.end().Segment, f.end().Tag, format)
}

// freeName returns a name for the file that none of the logs has. After a restore, files with different segments can begin
// and end alike. No reader needs a name's first number, so that tells them apart.
func (f *file) freeName(logs ...*Log) string {
	name := f.name()
	for n := f.end().Segment + 1; slices.ContainsFunc(logs, func(l *Log) bool { return l.fileNamed(name) != nil }); n++ {
		name = fmt.Sprintf(nameLayout, n, f.end().Segment, f.end().Tag, format)
	}
	return name
}

func (l *Log) fileNamed(name string) *file {
	if i := slices.IndexFunc(l.files, func(f *file) bool { return filepath.Base(f.path) == name }); i >= 0 {
		return l.files[i]
	}
	return nil
}

// renumber makes one segment of a file from another log, or of one whose summary is lost.
func (f *file) renumber(end seglog.Position) {
	if f.Segments == nil {
		f.Groups = 1
	}
	end.Offset = int64(f.Groups) * groupSize
	f.Segments = []seglog.Position{end}
}

// Open opens the log in a folder. It works on a disk that takes no write.
func Open(dir string, segmentSize int64) (*Log, error) {
	tail, err := seglog.Open(dir, segmentSize)
	if err != nil {
		return nil, err
	}
	l := &Log{dir: dir, tail: tail, holes: map[seglog.Hole]bool{}}
	listed, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var files []*file
	for _, entry := range listed {
		if f, err := l.openListed(entry.Name()); err != nil {
			return nil, err
		} else if f != nil {
			files = append(files, f)
		}
	}
	_ = errors.Join(l.setFiles(files), l.dropSealedTail()) // on a read-only disk the spare ones stay, and do no harm
	return l, tail.Skip(l.End().Segment)
}

// openListed returns nil for what is no sealed file.
func (l *Log) openListed(name string) (*file, error) {
	path := filepath.Join(l.dir, name)
	if strings.HasPrefix(name, draftPrefix) {
		_ = os.Remove(path)
	}
	var end seglog.Position
	var first, version uint64
	_, _ = fmt.Sscanf(name, nameLayout, &first, &end.Segment, &end.Tag, &version)
	if name != fmt.Sprintf(nameLayout, first, end.Segment, end.Tag, version) {
		return nil, nil
	} else if version > format {
		return nil, fmt.Errorf("%s has format %d, and this release reads only %d: run a newer kestrel", path, version, format)
	}
	f, err := openFile(path)
	if err != nil {
		return nil, err
	}
	if f.Segments == nil || compare(f.end(), end) != 0 {
		f.renumber(end)
	}
	if f.Blocks == nil {
		l.holes[seglog.Hole{End: f.end(), Size: groupSize}] = true
	}
	return f, nil
}

// setFiles takes each segment from the file that has most of it, or else most segments. It removes the files that give none.
func (l *Log) setFiles(files []*file) (err error) {
	var sealed []segment
	for _, f := range files {
		sealed = append(sealed, f.segments()...)
	}
	slices.SortFunc(sealed, func(a, b segment) int {
		return cmp.Or(compare(a.end, b.end), cmp.Compare(b.end.Offset, a.end.Offset), len(b.file.Segments)-len(a.file.Segments))
	})
	sealed = slices.CompactFunc(sealed, func(a, b segment) bool { return compare(a.end, b.end) == 0 })
	used := map[*file]bool{}
	for _, s := range sealed {
		used[s.file] = true
	}
	l.mu.Lock()
	l.sealed, l.files = sealed, slices.SortedFunc(maps.Keys(used), func(a, b *file) int { return compare(a.end(), b.end()) })
	l.mu.Unlock()
	for _, f := range files {
		if !used[f] {
			err = errors.Join(err, os.RemoveAll(f.path), f.handle.Close())
		}
	}
	return err
}

// parts returns the files, their segments, and the segments of the tail that they lack.
func (l *Log) parts() (files []*file, sealed, open []segment) {
	tail := l.tail.Segments() // first, since a segment leaves the tail only once a file has it
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range tail {
		if i, ok := find(l.sealed, s.End); !ok || l.sealed[i].end.Offset < s.End.Offset {
			open = append(open, segment{end: s.End})
		}
	}
	return l.files, l.sealed, open
}

// segmentsFrom returns the position's segment and all later ones. If the log has no such segment, it returns all.
func (l *Log) segmentsFrom(p seglog.Position) []segment {
	_, sealed, open := l.parts()
	i, isSealed := find(sealed, p)
	j, isOpen := find(open, p)
	if isSealed || isOpen {
		sealed, open = sealed[i:], open[j:]
	}
	all := slices.Concat(sealed, open)
	slices.SortFunc(all, func(a, b segment) int { return cmp.Or(compare(a.end, b.end), cmp.Compare(b.end.Offset, a.end.Offset)) })
	return slices.CompactFunc(all, func(a, b segment) bool { return compare(a.end, b.end) == 0 })
}

// segmentOf returns the segment of a position, if the log has it.
func (l *Log) segmentOf(p seglog.Position) (segment, bool) {
	_, sealed, open := l.parts()
	return segmentIn(p, open, sealed)
}

func segmentIn(p seglog.Position, lists ...[]segment) (segment, bool) {
	for _, list := range lists {
		if i, ok := find(list, p); ok {
			return list[i], true
		}
	}
	return segment{}, false
}

// Has reports whether the log has each position's segment, at least as far as the position.
func (l *Log) Has(positions ...seglog.Position) bool {
	_, sealed, open := l.parts()
	return !slices.ContainsFunc(positions, func(p seglog.Position) bool {
		s, ok := segmentIn(p, open, sealed)
		return !ok || s.end.Offset < p.Offset
	})
}

// File is one of the log's files, sealed or not.
type File struct {
	// Start and End are the positions before its first entry and after its last.
	Start, End seglog.Position
	Size       int64
	sealed     *file
}

// Sealed reports whether the file is.
func (f File) Sealed() bool { return f.sealed != nil }

func startOf(p seglog.Position) seglog.Position {
	return seglog.Position{Segment: p.Segment, Tag: p.Tag}
}

func (f *file) public() File { return File{startOf(f.Segments[0]), f.end(), f.size, f} }

// Files returns the files, oldest first.
func (l *Log) Files() (list []File) {
	files, _, open := l.parts()
	for _, f := range files {
		list = append(list, f.public())
	}
	for _, s := range open {
		list = append(list, File{Start: startOf(s.end), End: s.end, Size: s.end.Offset})
	}
	slices.SortStableFunc(list, func(a, b File) int { return compare(a.End, b.End) })
	return list
}

// End returns the position after the last entry.
func (l *Log) End() seglog.Position {
	end := l.tail.End()
	l.mu.Lock()
	defer l.mu.Unlock()
	if n := len(l.sealed); n > 0 && end.Before(l.sealed[n-1].end) {
		return l.sealed[n-1].end
	}
	return end
}

// Size returns the bytes that the log takes on disk.
func (l *Log) Size() (size int64) {
	for _, f := range l.Files() {
		size += f.Size
	}
	return size
}

// Append adds a block. It does not sync it.
func (l *Log) Append(block []byte) error { return l.tail.Append(block) }

// Sync makes all entries durable.
func (l *Log) Sync() error { return l.tail.Sync() }

// Unsynced reports whether a power cut could cost any entry.
func (l *Log) Unsynced() bool { return l.tail.Unsynced() }

// RotateAfter ends the last segment if it has entries and is older than age, so that a quiet log is sealed and expires too.
func (l *Log) RotateAfter(age time.Duration) error { return l.tail.RotateAfter(age) }

// Drop removes a sealed file or the first one if that is not the last.
func (l *Log) Drop(f File) error {
	l.dropping.Lock()
	defer l.dropping.Unlock()
	if err := l.dropSealedTail(); err != nil {
		return err
	} else if !f.Sealed() {
		return l.tail.Drop()
	} else if err := os.RemoveAll(f.sealed.path); err != nil {
		return err
	}
	others := slices.DeleteFunc(slices.Clone(l.files), func(other *file) bool { return other == f.sealed })
	return errors.Join(l.setFiles(others), f.sealed.handle.Close())
}

// dropSealedTail removes the tail's first segments, as far as files have them.
func (l *Log) dropSealedTail() error {
	for {
		oldest, ok := l.tail.Oldest()
		if s, _ := l.segmentOf(oldest.End); !ok || s.file == nil {
			return nil
		}
		if err := l.tail.Drop(); err != nil {
			return err
		}
	}
}

// Close syncs the last segment. A later Append starts a new one. Sealed files close once nothing refers to them.
func (l *Log) Close() error { return l.tail.Close() }
