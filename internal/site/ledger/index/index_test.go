package index

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"
)

const week = 7 * 24 * time.Hour

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// shelf is an index of parts' marks, with a limit on its size.
type shelf struct {
	*Index
	limit int64
}

func newShelf(t *testing.T) *shelf {
	s := &shelf{Index: must(New(t.TempDir())), limit: 1 << 30}
	must(s.Load())
	s.SetAge(0, week)
	t.Cleanup(func() { check(s.Close()) })
	return s
}

func (s *shelf) put(n int, mark int64) { s.Put(strconv.Itoa(n), strconv.AppendInt(nil, mark, 10)) }

// add saves the parts from..to-1 with a mark, and lets time pass and the merges end.
func (s *shelf) add(from, to int, mark int64, pause time.Duration) {
	for n := from; n < to; n++ {
		s.put(n, mark)
	}
	for check(s.Save([]byte("1"))); s.merge != nil; check(s.Save([]byte("1"))) {
		<-s.merge.done
	}
	s.SetAge(s.age+pause, week)
	for age, ok := s.Oldest(); ok && (age > week || s.Size() > s.limit); age, ok = s.Oldest() {
		path := must(s.DropOldest())
		check(errors.Join(s.Save([]byte("1")), os.Remove(path)))
	}
}

// mark returns zero for a part that the index lacks.
func (s *shelf) mark(n int) int64 {
	mark, _ := strconv.ParseInt(string(must(s.Get(strconv.Itoa(n)))), 10, 64)
	return mark
}

func (s *shelf) onDisk() (files int, size int64) {
	for _, path := range must(filepath.Glob(filepath.Join(s.dir, "*"))) {
		files, size = files+1, size+must(os.Stat(path)).Size()
	}
	return files, size
}

// Each save has 50 new parts, and changes those of the save before.
func TestMergesKeepEachPartsLastEntry(t *testing.T) {
	t.Parallel()
	const saves = fanIn*fanIn + fanIn + 1
	s := newShelf(t)
	for i := range saves {
		s.add(50*i, 50*i+100, int64(i+1), time.Minute)
	}
	must(s.Load())
	if files, _ := s.onDisk(); files != 4 {
		t.Errorf("the index has %d files, want a catalogue and a table of each tier", files)
	}
	for n := range 50 * (saves + 1) {
		if got, want := s.mark(n), int64(min(n/50+1, saves)); got != want || s.mark(-n-1) != 0 {
			t.Fatalf("part %d has the mark %d, want %d; one that was never added has %d", n, got, want, s.mark(-n-1))
		}
	}
}

func TestRetentionBoundsTheIndex(t *testing.T) {
	t.Parallel()
	const hours, kept = 24 * 15, int(week / time.Hour)
	s := newShelf(t)
	for hour := range hours {
		s.add(hour, hour+1, 1, time.Hour)
	}
	for age := 1; age <= hours; age++ {
		if has := s.mark(hours-age) != 0; age < kept && !has || age > kept+kept/ageShares && has {
			t.Fatalf("a part of %d hours is in the index: %v", age, has)
		}
	}
	if files, _ := s.onDisk(); files > kept/fanIn+fanIn+2 {
		t.Errorf("the index has %d files", files)
	}
}

func TestSizeBoundsTheIndex(t *testing.T) {
	t.Parallel()
	s := newShelf(t)
	s.limit = 1 << 20
	for i := range 100 {
		s.add(1000*i, 1000*i+1000, 1, time.Minute)
		if _, size := s.onDisk(); size > s.limit+4096 || s.mark(1000*i) == 0 {
			t.Fatalf("after %d saves the index has %d bytes, and its last part the mark %d", i+1, size, s.mark(1000*i))
		}
	}
}

func TestAnyDamagedByteOfATableIsNoticed(t *testing.T) {
	t.Parallel()
	const parts = 2 * perCard
	s := newShelf(t)
	s.add(0, parts, 1, 0)
	file := must(os.OpenFile(s.path(1), os.O_WRONLY, 0))
	defer file.Close()
	for i, b := range must(os.ReadFile(file.Name())) {
		must(file.WriteAt([]byte{b ^ 4}, int64(i)))
		var err error
		for n := 0; n < parts && err == nil; n++ {
			_, err = s.Get(strconv.Itoa(n))
		}
		if !errors.Is(err, ErrDamaged) {
			t.Fatalf("byte %d: got %v", i, err)
		}
		must(file.WriteAt([]byte{b}, int64(i)))
	}
}

func TestAMergeNoticesDamage(t *testing.T) {
	t.Parallel()
	s := newShelf(t)
	for i := range fanIn - 1 {
		s.add(i, i+1, 1, 0)
	}
	check(os.Truncate(s.path(1), 0))
	s.put(-1, 1)
	check(s.Save([]byte("1")))
	<-s.merge.done
	if err := s.Save([]byte("1")); !errors.Is(err, ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

func TestAFileThatIsCutShortWhileOpenIsDamageAndNoCrash(t *testing.T) {
	t.Parallel()
	s := newShelf(t)
	s.add(0, 10, 1, 0)
	check(os.Truncate(s.path(1), 0))
	if _, err := s.Get("1"); !errors.Is(err, ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

// The last save ends a merge and adds a table. Its new files come first, then the catalogue, and then the removals.
func TestACrashWithinASaveKeepsAllOfItOrNone(t *testing.T) {
	t.Parallel()
	s := newShelf(t)
	for i := range fanIn - 1 {
		s.add(i, i+1, 1, 0)
	}
	s.put(fanIn-1, 1)
	check(s.Save([]byte("1")))
	<-s.merge.done
	before := t.TempDir()
	check(os.CopyFS(before, os.DirFS(s.dir)))
	s.put(0, 2)
	check(s.Save([]byte("2")))
	for name, c := range map[string]struct {
		written func([]byte) []byte
		save    int64
		files   int
	}{
		"within the tables":    {func(data []byte) []byte { return data[:len(data)/2] }, 1, 1 + fanIn},
		"before the catalogue": {bytes.Clone, 1, 1 + fanIn},
		"before the removals":  {bytes.Clone, 2, 3},
	} {
		crashed := newShelf(t)
		check(os.CopyFS(crashed.dir, os.DirFS(before)))
		for _, table := range s.Tables {
			check(os.WriteFile(crashed.path(table.Number), c.written(must(os.ReadFile(s.path(table.Number)))), 0o600))
		}
		if c.save == 2 {
			check(os.WriteFile(crashed.path(0), must(os.ReadFile(s.path(0))), 0o600))
		}
		checkpoint := string(must(crashed.Load()))
		if files, _ := crashed.onDisk(); checkpoint != fmt.Sprint(c.save) || crashed.mark(0) != c.save || crashed.mark(fanIn-1) != 1 || files != c.files {
			t.Errorf("%s: got the checkpoint %s, the marks %d and %d, and %d files", name, checkpoint, crashed.mark(0), crashed.mark(fanIn-1), files)
		}
	}
}

func TestKeptValuesOutlastAllOthersButNotTheRetention(t *testing.T) {
	x := must(New(t.TempDir()))
	must(x.Load())
	defer x.Close()
	dropAll := func(age time.Duration) {
		x.SetAge(age, 100)
		for _, ok := x.Oldest(); ok; _, ok = x.Oldest() {
			must(x.DropOldest())
		}
	}
	for n := range 3 * fanIn { // enough for merges of both kinds
		x.SetAge(1, 100)
		x.Put(fmt.Sprint(n+1), []byte("put"))
		x.Keep(fmt.Sprint(n), []byte("kept"))
		check(errors.Join(x.Save([]byte("0")), x.awaitMerge()))
	}
	for _, cut := range []bool{false, true} {
		if cut {
			dropAll(100)
		}
		for n := range 3 * fanIn {
			if got := string(must(x.Get(fmt.Sprint(n)))); got != "kept" {
				t.Fatalf("cut: %t: key %d has %q", cut, n, got)
			}
		}
	}
	if got := must(x.Get(fmt.Sprint(3 * fanIn))); got != nil || x.Size() != 0 {
		t.Errorf("a value that was only put is still %q", got)
	}
	if dropAll(102); must(x.Get("0")) != nil {
		t.Error("a kept value has outlasted the retention")
	}
}

func (x *Index) awaitMerge() error {
	if x.merge != nil {
		<-x.merge.done
	}
	return x.endMerge()
}
