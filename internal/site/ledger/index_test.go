package ledger

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"
)

const week = 7 * 24 * time.Hour

// shelf is an index with a clock of its own.
type shelf struct {
	*index
	p     *plant
	now   time.Time
	limit int64
}

func newShelf(t *testing.T) *shelf {
	s := &shelf{index: must(newIndex(t.TempDir())), p: &plant{TB: t}, now: time.Now(), limit: maxIndex}
	must(s.open())
	t.Cleanup(func() { s.p.check(s.close()) })
	return s
}

// add saves the parts from..to-1 with a mark, and lets time pass and the merges end.
func (s *shelf) add(from, to int, mark int64, pause time.Duration) {
	for n := from; n < to; n++ {
		s.unsaved[id(n)] = entry{seen: true, millis: mark}
	}
	for s.p.check(s.save([]byte("1"))); s.merge != nil; s.p.check(s.save([]byte("1"))) {
		<-s.merge.done
	}
	for s.now = s.now.Add(pause); ; {
		path := must(s.expire(s.now, week, s.limit))
		if path == "" {
			return
		}
		s.p.check(errors.Join(s.save([]byte("1")), os.Remove(path)))
	}
}

func (s *shelf) mark(n int) (mark int64) {
	s.p.check(s.view(func(f *finder) { mark = f.find(id(n)).millis }))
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
	must(s.open())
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
	if s.add(0, 0, 0, 52*week); s.mark(hours-kept/2) == 0 {
		t.Error("a clock that jumped ahead has emptied the index")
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
		err := s.view(func(f *finder) {
			for n := range parts {
				f.find(id(n))
			}
		})
		if !errors.Is(err, errDamaged) {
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
	s.p.check(os.Truncate(s.path(1), 0))
	s.unsaved["last"] = entry{seen: true}
	s.p.check(s.save([]byte("1")))
	<-s.merge.done
	if err := s.save([]byte("1")); !errors.Is(err, errDamaged) {
		t.Errorf("got %v", err)
	}
}

// Such a save would cover labels that were never counted, and a restart would trust it.
func TestAReplayThatMeetsDamageSavesNothing(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	p.judge(0, 10)
	p.settle(a)
	a.stop()
	l := must(Open(a.ledger.Options))
	defer func() { p.check(l.close()) }()
	p.check(l.labels.Append(must(json.Marshal(append(truth(10, 10+maxUnsaved), truth(0, 10)...)))))
	for _, path := range must(filepath.Glob(filepath.Join(l.index.dir, "*")))[1:] {
		data := must(os.ReadFile(path))
		data[len(data)-1]++
		p.check(os.WriteFile(path, data, 0o600))
	}
	before := must(os.ReadFile(l.index.path(0)))
	if err := l.load(t.Context()); !errors.Is(err, errDamaged) {
		t.Fatalf("got %v", err)
	}
	if !bytes.Equal(before, must(os.ReadFile(l.index.path(0)))) {
		t.Error("the catalogue has changed")
	}
}

// The last save ends a merge and adds a table. Its new files come first, then the catalogue, and then the removals.
func TestACrashWithinASaveKeepsAllOfItOrNone(t *testing.T) {
	t.Parallel()
	s := newShelf(t)
	for i := range fanIn - 1 {
		s.add(i, i+1, 1, 0)
	}
	s.unsaved[id(fanIn-1)] = entry{seen: true, millis: 1}
	s.p.check(s.save([]byte("1")))
	<-s.merge.done
	before := t.TempDir()
	s.p.check(os.CopyFS(before, os.DirFS(s.dir)))
	s.unsaved[id(0)] = entry{seen: true, millis: 2}
	s.p.check(s.save([]byte("2")))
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
		s.p.check(os.CopyFS(crashed.dir, os.DirFS(before)))
		for _, table := range s.Tables {
			s.p.check(os.WriteFile(crashed.path(table.Number), c.written(must(os.ReadFile(s.path(table.Number)))), 0o600))
		}
		if c.save == 2 {
			s.p.check(os.WriteFile(crashed.path(0), must(os.ReadFile(s.path(0))), 0o600))
		}
		checkpoint := string(must(crashed.open()))
		if files, _ := crashed.onDisk(); checkpoint != fmt.Sprint(c.save) || crashed.mark(0) != c.save || crashed.mark(fanIn-1) != 1 || files != c.files {
			t.Errorf("%s: got the checkpoint %s, the marks %d and %d, and %d files", name, checkpoint, crashed.mark(0), crashed.mark(fanIn-1), files)
		}
	}
}
