package seglog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"iter"
	"os"

	"kestrel/internal/platform/durable"
)

// A frame is magic, the entry's checksum, its length and the entry. After damage a reader looks for the next magic.
const (
	magic      = "\xf5K"
	headerSize = len(magic) + 8
)

func appendFrame(buf, entry []byte) []byte {
	buf = append(buf, magic...)
	buf = binary.LittleEndian.AppendUint32(buf, crc32.ChecksumIEEE(entry))
	buf = binary.LittleEndian.AppendUint32(buf, uint32(len(entry)))
	return append(buf, entry...)
}

// cutFrame returns the entry at the start of buf, or nil. No entry is empty.
func cutFrame(buf []byte) []byte {
	if len(buf) <= headerSize || string(buf[:len(magic)]) != magic {
		return nil
	}
	sum, size := binary.LittleEndian.Uint32(buf[len(magic):]), binary.LittleEndian.Uint32(buf[len(magic)+4:])
	if buf = buf[headerSize:]; size == 0 || uint64(size) > uint64(len(buf)) || crc32.ChecksumIEEE(buf[:size]) != sum {
		return nil
	}
	return buf[:size:size]
}

// Entry is an entry, or a stretch of the log that cannot be read.
type Entry struct {
	// Data is the caller's to keep. It is nil if Damaged is set.
	Data    []byte
	Damaged bool
	// Unnumbered says that the damage is only that a segment's number does not follow the last one's.
	Unnumbered bool
	// Next is where to go on reading, and Size how many bytes before that the entry begins.
	Next Position
	Size int64
}

// Read yields the entries after the position, as far as the log went when it was called. If the log has no such
// position, it yields all that it has. It ends after an error.
func (l *Log) Read(from Position) iter.Seq2[Entry, error] {
	segments := l.Segments()
	if i := find(segments, from); i >= 0 {
		return l.read(segments[i:], from.Offset)
	}
	return l.read(segments, 0)
}

// ReadSegment yields the entries of one segment.
func (l *Log) ReadSegment(s Segment) iter.Seq2[Entry, error] { return l.read([]Segment{s}, 0) }

// ReadRest yields the entries of one segment from an offset on.
func (l *Log) ReadRest(s Segment, offset int64) iter.Seq2[Entry, error] {
	return l.read([]Segment{s}, offset)
}

// Copy returns a segment's bytes, or nil if it has none or has been dropped. Any damage in them goes to TakeHoles.
func (l *Log) Copy(s Segment) ([]byte, error) {
	start := Position{Segment: s.End.Segment, Tag: s.End.Tag}
	buf, _, err := l.load(start, s.End.Offset)
	if err != nil || find(l.Segments(), s.End) < 0 {
		return nil, err
	}
	split(buf, start, func(entry Entry, _ error) bool {
		if entry.Damaged {
			l.noteHole(entry.Hole())
		}
		return true
	})
	return buf, nil
}

// Encode returns the name and the bytes of a file that is a whole log of the entries.
func Encode(entries [][]byte) (name string, content []byte) {
	for _, entry := range entries {
		content = appendFrame(content, entry)
	}
	return Position{Segment: 1, Tag: crc32.ChecksumIEEE(content)}.name(), content
}

// Batch returns the entries after the position, up to about size bytes, and the position after them.
func (l *Log) Batch(from Position, size int) (entries [][]byte, next Position, err error) {
	return BatchOf(l, from, size)
}

// Reader is a Log, or something that keeps a Log's entries at their positions.
type Reader interface {
	End() Position
	Read(from Position) iter.Seq2[Entry, error]
}

// BatchOf is Batch for any Reader.
func BatchOf(l Reader, from Position, size int) (entries [][]byte, next Position, err error) {
	next = l.End()
	for entry, err := range l.Read(from) {
		if err != nil {
			return nil, from, err
		}
		if !entry.Damaged {
			entries = append(entries, entry.Data)
		}
		if size -= len(entry.Data); size <= 0 {
			return entries, entry.Next, nil
		}
	}
	return entries, next, nil
}

func (l *Log) read(segments []Segment, offset int64) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		for i, s := range segments {
			at := s.End
			if at.Offset = 0; i == 0 {
				at.Offset = offset
			} else if at.Segment != segments[i-1].End.Segment+1 && !yield(Entry{Damaged: true, Unnumbered: true, Next: at}, nil) {
				return
			}
			buf, _, err := l.load(at, s.End.Offset)
			if err != nil {
				yield(Entry{}, err)
				return
			}
			noting := func(entry Entry, err error) bool {
				if entry.Damaged {
					l.noteHole(entry.Hole())
				}
				return yield(entry, err)
			}
			if !split(buf, at, noting) {
				return
			}
		}
	}
}

// load returns the segment's bytes from the position to end. Those that are gone or cannot be read are zeros, and so
// damage. spoiled says that there are some of the latter.
func (l *Log) load(from Position, end int64) (_ []byte, spoiled bool, _ error) {
	if from.Offset < 0 || from.Offset >= end {
		return nil, false, nil
	}
	buf := make([]byte, end-from.Offset)
	file, err := os.Open(l.Path(from))
	if errors.Is(err, fs.ErrNotExist) || durable.BadSector(err) {
		return buf, durable.BadSector(err), nil
	} else if err != nil {
		return nil, false, err
	}
	defer file.Close()
	spoiled, err = durable.ReadAround(file, buf, from.Offset)
	return buf, spoiled, err
}

func split(buf []byte, at Position, yield func(Entry, error) bool) bool {
	for len(buf) > 0 {
		data := cutFrame(buf)
		size := headerSize + len(data)
		if data == nil {
			size = damagedBytes(buf)
		}
		buf = buf[size:]
		at.Offset += int64(size)
		if !yield(Entry{Data: data, Damaged: data == nil, Next: at, Size: int64(size)}, nil) {
			return false
		}
	}
	return true
}

// damagedBytes returns the distance to the next whole frame.
func damagedBytes(buf []byte) int {
	for at := 1; at < len(buf); at++ {
		i := bytes.Index(buf[at:], []byte(magic))
		if i < 0 {
			break
		}
		if at += i; cutFrame(buf[at:]) != nil {
			return at
		}
	}
	return len(buf)
}
