package archive

import (
	"context"
	"io"
	"os"
	"slices"

	"kestrel/internal/plant/part"
	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/platform/durable"
	"kestrel/internal/site/ledger/coverage"
)

// SealedAfter returns the file that has the first entry after the position, if that is sealed, and how far the log goes on
// in it. That is its end, unless a backup has brought another with the same numbers.
func (l *Log) SealedAfter(p seglog.Position) (_ File, through seglog.Position, sealed bool) {
	segments := l.segmentsFrom(p)
	for s := range stretches(segments, p) {
		if s.file == nil {
			break
		}
		for i, _ := find(segments, s.end); i < len(segments) && segments[i].file == s.file; i++ {
			through = segments[i].end
		}
		return s.file.public(), through, true
	}
	return File{}, p, false
}

// Blocks returns those that a sealed file was made with. The caller must not change them.
func (f File) Blocks() coverage.Map { return f.sealed.Blocks }

// Bytes returns a sealed file as it is on disk.
func (f File) Bytes() *io.SectionReader { return io.NewSectionReader(f.sealed.handle, 0, f.Size) }

// Copy makes a draft of the Bytes of another log's file. If any of them is wrong, its error matches durable.ErrDamaged.
func (l *Log) Copy(from io.Reader) (*Draft, error) {
	if err := durable.MkdirAll(l.dir); err != nil {
		return nil, err
	}
	d, err := l.draft(func(to *os.File) error {
		_, err := io.CopyBuffer(&syncing{file: to}, from, make([]byte, groupSize))
		return err
	})
	if err == nil {
		d.copied = true
	}
	return d, err
}

// Blocks returns those that the log can give, from the position's file on. It reads only the files that are not sealed, or
// have one of the holes.
func (l *Log) Blocks(ctx context.Context, from seglog.Position, holes []seglog.Hole) (coverage.Map, error) {
	all, snapshot := coverage.Map{}, l.Snapshot()
	for _, f := range l.Files() {
		if !from.Before(f.End) {
			continue
		}
		inFile := func(h seglog.Hole) bool { return f.Start.Before(h.End) && !f.End.Before(h.End) }
		if f.Sealed() && !slices.ContainsFunc(holes, inFile) {
			all.Merge(f.Blocks())
			continue
		}
		merge := func(blocks coverage.Map) error { all.Merge(blocks); return nil }
		if err := Search(ctx, snapshot.Between(f.Start, f.End), Query{}, blocksIn, merge); err != nil {
			return nil, err
		}
	}
	return all, nil
}

func blocksIn(entries []seglog.Entry) coverage.Map {
	var decoder part.Decoder
	blocks := coverage.Map{}
	for _, entry := range entries {
		if h, records, err := decoder.Decode(entry.Data); err == nil {
			blocks.Add(h, records)
		}
	}
	return blocks
}
