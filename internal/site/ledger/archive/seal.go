package archive

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"kestrel/internal/plant/part"
	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/platform/durable"
)

// Draft is a sealed file that is whole and on disk, but not yet part of the log. It needs a Commit or a Discard.
type Draft struct {
	file *file
	// copied says that it is from another log.
	copied bool
}

// draft makes a file with write. If that fails, it leaves none.
func (l *Log) draft(write func(*os.File) error) (*Draft, error) {
	to, err := os.CreateTemp(l.dir, draftPrefix)
	if err != nil {
		return nil, err
	}
	var f *file
	if err = errors.Join(write(to), to.Sync(), to.Close()); err == nil {
		f, err = openFile(to.Name())
	}
	if err == nil {
		// The files that it replaces are about to go.
		if err = f.verify(0, func(int) error { return nil }); err != nil {
			_ = f.handle.Close()
		}
	}
	if err != nil {
		return nil, errors.Join(err, os.Remove(to.Name()))
	}
	return &Draft{file: f}, nil
}

// File returns the file that a committed draft has become.
func (d *Draft) File() File { return d.file.public() }

// Discard removes the draft.
func (d *Draft) Discard() error { return errors.Join(os.Remove(d.file.path), d.file.handle.Close()) }

// Commit puts a draft in the place of the files that it was made from, or a copied one at the log's end. It changes the log.
func (l *Log) Commit(d *Draft) (err error) {
	f := d.file
	if d.copied {
		f.renumber(seglog.Position{Segment: l.End().Segment + 1, Tag: rand.Uint32()})
		err = l.tail.Skip(f.end().Segment)
	} else if !l.Has(f.Segments...) { // some of it has expired meanwhile
		return d.Discard()
	}
	path := l.pathFor(f)
	if err == nil {
		err = os.Rename(f.path, path)
	}
	if err != nil {
		return errors.Join(err, d.Discard())
	}
	f.path = path
	if err := durable.Sync(l.dir); err != nil {
		return err
	}
	files := append(slices.Clone(l.files), f)
	if i := slices.IndexFunc(l.files, func(worn *file) bool { return worn.path == path }); i >= 0 {
		defer files[i].handle.Close()
		files = slices.Delete(files, i, i+1)
	}
	err = errors.Join(l.setFiles(files), l.dropSealedTail())
	if d.copied { // the last file never expires
		_ = l.tail.Rotate() // Append tries again
	}
	return err
}

// pathFor returns that of the worn file which a new one is to replace, or else a free one.
func (l *Log) pathFor(f *file) string {
	for _, old := range l.files {
		if slices.Equal(old.Segments, f.Segments) || old.Blocks == nil && filepath.Base(old.path) == f.name() {
			return old.path
		}
	}
	return filepath.Join(l.dir, f.freeName(l))
}

// Seal returns a draft of the oldest segment that has ended and is not sealed, or nil.
func (l *Log) Seal(ctx context.Context) (*Draft, error) {
	last := l.tail.End()
	_, _, open := l.parts()
	if len(open) == 0 || compare(open[0].end, last) >= 0 {
		return nil, nil
	}
	end := open[0].end
	s := newSummary()
	s.Segments, s.Groups = []seglog.Position{end}, groupsIn(end)
	groups, times := make([][]seglog.Entry, s.Groups), slices.Repeat([]span{never}, s.Groups)
	var decoder part.Decoder
	var keys []key
	for entry, err := range l.tail.ReadSegment(seglog.Segment{End: end}) {
		if err != nil {
			return nil, err
		}
		group := groupsIn(entry.Next) - 1
		groups[group] = append(groups[group], entry)
		if h, records, err := decoder.Decode(entry.Data); err == nil {
			times[group] = times[group].with(s.addBlock(h, records))
			keys = appendKeys(keys, records, group)
		} else {
			l.noteHoles(entry)
		}
	}
	slices.Sort(keys)
	keys = slices.Compact(keys)
	s.Keys = len(keys)
	return l.draft(func(to *os.File) error {
		return writeFile(ctx, to, s, func(add func([]byte) error) error {
			for group, entries := range groups {
				if err := add(packGroup(entries, int64(group)*groupSize)); err != nil {
					return err
				}
			}
			return errors.Join(add(packTimes(times)), s.writeBuckets(keys, 0, s.buckets(), add))
		})
	})
}
