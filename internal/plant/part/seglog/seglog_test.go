package seglog

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// open opens a log whose segments take three entries of one byte.
func open(t *testing.T, dir, add string) *Log {
	l, err := Open(dir, 3*int64(headerSize+1))
	check(t, err)
	for _, entry := range strings.Split(add, "") {
		check(t, l.Append([]byte(entry)))
	}
	check(t, l.Close())
	return l
}

// expect takes "?" for damage.
func expect(t *testing.T, l *Log, from Position, want string) {
	t.Helper()
	got := ""
	for entry, err := range l.Read(from) {
		check(t, err)
		if got += string(entry.Data); entry.Damaged {
			got += "?"
		}
	}
	if got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestReadsOnFromAPosition(t *testing.T) {
	l := open(t, t.TempDir(), "abcdefg")
	_, next, err := l.Batch(Position{}, 4)
	check(t, err)
	expect(t, l, next, "efg")
	expect(t, l, l.End(), "")
	expect(t, l, open(t, t.TempDir(), "wxyz").End(), "abcdefg")
	check(t, l.Trim(1<<20, 1))
	expect(t, open(t, l.dir, "h"), next, "gh")
	if !l.Reaches(next) || l.Reaches(Position{Segment: 9}) {
		t.Error("a dropped position was reached, and a later one is not")
	}
}

func TestDamageCostsOnlyItself(t *testing.T) {
	for at := range headerSize + 1 {
		l := open(t, t.TempDir(), "abcdefg")
		path := l.Path(l.Segments()[0].End)
		data, err := os.ReadFile(path)
		check(t, err)
		data[headerSize+1+at] ^= 0x10
		check(t, os.WriteFile(path, data, 0o600))
		expect(t, l, Position{}, "a?cdefg")
		check(t, os.Remove(l.Path(l.Segments()[1].End)))
		expect(t, l, Position{}, "a?c?g")
		expect(t, open(t, l.dir, ""), Position{}, "a?c?g")
	}
}

func TestTornTailIsNoDamage(t *testing.T) {
	l := open(t, t.TempDir(), "abcde")
	end := l.End()
	check(t, os.Truncate(l.Path(end), end.Offset-1))
	open(t, l.dir, "f")
	l = open(t, l.dir, "")
	if expect(t, l, Position{}, "abcdf"); l.Reaches(end) {
		t.Error("the log claims the torn entry")
	}
}

func TestNewerFormatIsRefused(t *testing.T) {
	dir := t.TempDir()
	check(t, os.WriteFile(filepath.Join(dir, fmt.Sprintf(nameLayout, 1, 1, format+1)), nil, 0o600))
	if _, err := Open(dir, 1); err == nil || !strings.Contains(err.Error(), "newer kestrel") {
		t.Errorf("got %v", err)
	}
}

func FuzzSplit(f *testing.F) {
	f.Add(appendFrame([]byte(magic), []byte("entry")))
	f.Fuzz(func(t *testing.T, data []byte) {
		var at int64
		split(data, Position{}, func(e Entry, _ error) bool {
			if !e.Damaged && string(appendFrame(nil, e.Data)) != string(data[at:e.Next.Offset]) {
				t.Fatalf("%q is not at %d", e.Data, at)
			}
			at = e.Next.Offset
			return true
		})
		if at != int64(len(data)) {
			t.Fatalf("read %d of %d bytes", at, len(data))
		}
	})
}
