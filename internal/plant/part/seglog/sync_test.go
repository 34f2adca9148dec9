package seglog

import (
	"errors"
	"os"
	"testing"
	"time"
)

func TestWhatAFailedSyncHasLeftIsWrittenAgain(t *testing.T) {
	l, err := Open(t.TempDir(), 1<<20)
	if err := errors.Join(err, l.Append([]byte("a label"))); err != nil {
		t.Fatal(err)
	}
	path, sound, long := l.Path(l.End()), l.file, time.Unix(1e9, 0)
	l.file, _ = os.Open(path)
	if l.file.Close() != nil || l.Sync() == nil {
		t.Fatal("the sync of a closed file has not failed")
	}
	l.file = sound
	if err := errors.Join(os.Chtimes(path, long, long), l.Close()); err != nil {
		t.Fatal(err)
	}
	entries, _, _ := l.Batch(Position{}, 100)
	if info, err := os.Stat(path); err != nil || info.ModTime().Equal(long) || len(entries) != 1 {
		t.Errorf("the second sync wrote nothing, or left the entries %q: %v", entries, err)
	}
}
