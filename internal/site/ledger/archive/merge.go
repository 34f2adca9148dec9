package archive

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"

	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/site/ledger/coverage"
)

// A search for an id reads a little of every file, so files should be few. They also expire whole, so they should be small.
const (
	// maxFile bounds a merged file.
	maxFile = 4 << 30
	// fanIn new files become one while their period lasts.
	fanIn = 32
	// bucketsPerPass bounds a merge's memory.
	bucketsPerPass = 256
)

// Merge returns a draft that takes the place of several sealed files, or of a worn one, or nil if none is due. Only files of
// one period become one. room is how large the draft may be.
func (l *Log) Merge(ctx context.Context, period func(File) int64, room int64) (*Draft, error) {
	files, _, _ := l.parts()
	for len(files) > 0 {
		n, size := 1, files[0].size
		for ; n < len(files) && size+files[n].size <= min(maxFile, room) && mayFollow(files[n-1], files[n], period); n++ {
			size += files[n].size
		}
		inputs := files[:n]
		if n == len(files) { // more will come
			inputs = newest(inputs)
		}
		if i := slices.IndexFunc(files[:n], func(f *file) bool { return f.worn.Load() && f.Blocks != nil }); i >= 0 {
			inputs = files[i : i+1]
		} else if len(inputs) == 1 {
			inputs = nil
		}
		if len(inputs) > 0 && sizeOf(inputs) <= room {
			draft, err := l.merge(ctx, inputs)
			if isDamage(err) && slices.ContainsFunc(inputs, func(f *file) bool { return !l.Has(f.end()) }) {
				return nil, nil // one has expired meanwhile
			}
			return draft, err
		}
		files = files[n:]
	}
	return nil, nil
}

// mayFollow keeps apart a file without a summary, and those that overlap because one is from a backup.
func mayFollow(a, b *file, period func(File) int64) bool {
	return a.Blocks != nil && b.Blocks != nil && a.end().Segment < b.Segments[0].Segment && period(a.public()) == period(b.public())
}

// newest returns the last files that have never been merged, once there are enough of them.
func newest(files []*file) []*file {
	first := len(files)
	for first > 0 && len(files[first-1].Segments) == 1 {
		first--
	}
	if len(files)-first < fanIn {
		return nil
	}
	return files[first:]
}

func sizeOf(files []*file) (size int64) {
	for _, f := range files {
		size += f.size
	}
	return size
}

func (l *Log) merge(ctx context.Context, inputs []*file) (*Draft, error) {
	s, lost := newSummary(), map[*file]map[int]bool{}
	for _, f := range inputs {
		left, groups, err := l.remainsOf(ctx, f)
		if err != nil {
			return nil, err
		}
		s.addFile(&left)
		lost[f] = groups
	}
	return l.draft(func(to *os.File) error {
		return writeFile(ctx, to, s, func(add func([]byte) error) error {
			err := copyGroups(inputs, lost, add)
			for first := 0; err == nil && first < s.buckets(); first += bucketsPerPass {
				err = s.mergeBuckets(inputs, first, min(first+bucketsPerPass, s.buckets()), add)
			}
			return err
		})
	})
}

// remainsOf returns a file's summary with only the blocks that can still be read, and the groups that cannot. A file whose
// checksums are right is taken at its word, here and by the agent that copies it.
func (l *Log) remainsOf(ctx context.Context, f *file) (left summary, lost map[int]bool, _ error) {
	if err := f.verify(0, func(int) error { return ctx.Err() }); !isDamage(err) {
		return f.summary, nil, err
	}
	left, lost = f.summary, map[int]bool{}
	left.Blocks = coverage.Map{}
	for group := range stretches(f.segments(), seglog.Position{}) {
		entries, err := group.loadGroup()
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return left, nil, err
		}
		l.noteHoles(entries...)
		left.Blocks.Merge(blocksIn(entries))
		lost[group.groupInFile()] = len(entries) == 1 && entries[0].Damaged
	}
	return left, lost, nil
}

// copyGroups adds the groups as they are, and then their times. A lost one becomes empty, and so stays a hole.
func copyGroups(inputs []*file, lost map[*file]map[int]bool, add func([]byte) error) error {
	var all []span
	for _, f := range inputs {
		times, err := f.times()
		for group := 0; err == nil && group < f.Groups; group++ {
			var packed []byte
			if packed, err = f.extent(group); err == nil || isDamage(err) && lost[f][group] {
				err = add(packed)
			}
		}
		if err != nil {
			return err
		}
		all = append(all, times...)
	}
	return add(packTimes(all))
}

func (s *summary) mergeBuckets(inputs []*file, first, end int, add func([]byte) error) error {
	var keys []key
	groups, from, to := 0, s.firstHash(first), s.firstHash(end)
	for _, f := range inputs {
		more, err := f.keys(keys, from, to)
		if isDamage(err) {
			more, err = f.keysFromRecords(keys, from, to)
		}
		if err != nil {
			return err
		}
		for i := len(keys); i < len(more); i++ {
			more[i] += key(groups)
		}
		keys, groups = more, groups+f.Groups
	}
	slices.Sort(keys)
	return s.writeBuckets(slices.Compact(keys), first, end, add)
}

// Scrub checks what reading the entries would not: that each sealed file is still in its folder, and that what it says of
// its records is whole. Merge mends both. Scrub tells pace of the bytes that it reads.
func (l *Log) Scrub(pace func(bytes int) error) error {
	files, _, _ := l.parts()
	for _, f := range files {
		err := f.verify(f.Groups, pace)
		if err != nil && !isDamage(err) {
			return err
		}
		named, gone := os.Stat(f.path)
		opened, closed := f.handle.Stat()
		if errors.Join(err, gone, closed) != nil || !os.SameFile(named, opened) {
			f.worn.Store(true)
		}
	}
	return nil
}
