package archive

import (
	"iter"
	"maps"
	"slices"

	"kestrel/internal/plant/part/seglog"
)

// maxHoles bounds the memory of a log whose holes nobody takes.
const maxHoles = 100_000

// stretch is a part of the log that is read at once: a group, or a segment that is not sealed.
type stretch struct {
	segment
	// from and to are offsets. It has the entries that end after from, and no later than to.
	from, to int64
}

// stretches yields those of the segments that come after the position.
func stretches(segments []segment, after seglog.Position) iter.Seq[stretch] {
	return func(yield func(stretch) bool) {
		for _, s := range segments {
			var from int64
			if compare(s.end, after) == 0 {
				from = max(after.Offset, 0)
			}
			for from < s.end.Offset {
				to := s.end.Offset
				if s.file != nil {
					to = min(to, (from/groupSize+1)*groupSize)
				}
				if !yield(stretch{s, from, to}) {
					return
				}
				from = to
			}
		}
	}
}

// groupInFile is for a sealed stretch.
func (s stretch) groupInFile() int { return s.group + int(s.from/groupSize) }

// load follows a stretch whose file has been replaced since the reader began.
func (l *Log) load(s stretch) ([]seglog.Entry, error) {
	entries, err := l.loadFromFile(s)
	if err != nil || !slices.ContainsFunc(entries, func(e seglog.Entry) bool { return e.Damaged }) {
		return entries, err
	}
	now, _ := l.segmentOf(s.end)
	if now.file == nil || now.file == s.file {
		l.noteHoles(entries...)
		return entries, nil
	}
	from := s.end
	entries, from.Offset, now.end.Offset = nil, s.from, s.to
	for group := range stretches([]segment{now}, from) {
		more, err := l.load(group)
		if err != nil {
			return nil, err
		}
		entries = append(entries, more...)
	}
	return entries, nil
}

func (l *Log) loadFromFile(s stretch) (entries []seglog.Entry, _ error) {
	if s.file != nil {
		return s.loadGroup()
	}
	for entry, err := range l.tail.ReadRest(seglog.Segment{End: s.end}, s.from) {
		if err != nil {
			return nil, err
		}
		if entry.Damaged && len(entries) == 0 && s.from > 0 { // a position from outside may lie within a sound entry
			all, err := l.loadFromFile(stretch{s.segment, 0, s.to})
			return slices.DeleteFunc(all, func(e seglog.Entry) bool { return e.Next.Offset <= s.from }), err
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

func (s stretch) loadGroup() ([]seglog.Entry, error) {
	packed, err := s.file.extent(s.groupInFile())
	if err != nil && !isDamage(err) {
		return nil, err
	}
	start, end := s.end, s.end
	start.Offset, end.Offset = s.from/groupSize*groupSize, s.to
	entries, whole := unpackGroup(packed, start)
	if !whole {
		entries = []seglog.Entry{{Damaged: true, Next: end, Size: end.Offset - start.Offset}}
	}
	return slices.DeleteFunc(entries, func(e seglog.Entry) bool { return e.Next.Offset <= s.from || e.Next.Offset > s.to }), nil
}

// Read yields the entries after the position, as far as the log went when it was called. If the log has no such position, it
// yields all that it has. It ends after an error.
func (l *Log) Read(from seglog.Position) iter.Seq2[seglog.Entry, error] {
	segments := l.segmentsFrom(from)
	return func(yield func(seglog.Entry, error) bool) {
		for s := range stretches(segments, from) {
			entries, err := l.load(s)
			if err != nil {
				yield(seglog.Entry{}, err)
				return
			}
			for _, entry := range entries {
				if !yield(entry, nil) {
					return
				}
			}
		}
	}
}

// Batch returns the blocks after the position, up to about size bytes, and the position after them.
func (l *Log) Batch(from seglog.Position, size int) (blocks [][]byte, next seglog.Position, err error) {
	return seglog.BatchOf(l, from, size)
}

func (l *Log) noteHoles(entries ...seglog.Entry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, e := range entries {
		if e.Damaged && len(l.holes) < maxHoles {
			l.holes[e.Hole()] = true
		}
	}
}

// TakeHoles returns the damage that any reader has met since the last call, in files that the log still has.
func (l *Log) TakeHoles() []seglog.Hole {
	l.mu.Lock()
	holes := slices.Collect(maps.Keys(l.holes))
	clear(l.holes)
	l.mu.Unlock()
	return slices.DeleteFunc(holes, func(h seglog.Hole) bool { return !l.Has(h.End) })
}
