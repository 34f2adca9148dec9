package archive

import (
	"context"
	"errors"
	"os"
	"slices"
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
			return l.merge(ctx, inputs)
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
	s := newSummary()
	for _, f := range inputs {
		s.addFile(&f.summary)
	}
	return l.draft(func(to *os.File) error {
		return writeFile(ctx, to, s, func(add func([]byte) error) error {
			err := copyGroups(inputs, add)
			for first := 0; err == nil && first < s.buckets(); first += bucketsPerPass {
				err = s.mergeBuckets(inputs, first, min(first+bucketsPerPass, s.buckets()), add)
			}
			return err
		})
	})
}

// copyGroups adds the groups as they are, and then their times. A damaged one becomes empty, and so stays a hole.
func copyGroups(inputs []*file, add func([]byte) error) error {
	var all []span
	for _, f := range inputs {
		times, err := f.times()
		for group := 0; err == nil && group < f.Groups; group++ {
			var packed []byte
			if packed, err = f.extent(group); err == nil || isDamage(err) {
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
