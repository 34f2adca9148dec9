package backup

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func backupOf(t *testing.T, name string) []byte {
	var file bytes.Buffer
	w, err := NewWriter(&file, Header{Plant: "p01", Time: time.Now()})
	if err := errors.Join(err, w.AddBytes(name, []byte("content")), w.Close()); err != nil {
		t.Fatal(err)
	}
	return bytes.TrimRight(file.Bytes(), "\x00")
}

func extract(file []byte, dir string) error {
	r, err := NewReader(bytes.NewReader(file))
	if err != nil {
		return err
	}
	return r.Extract(dir)
}

func TestABackupThatIsCutShortOrHasAWrongByteIsRefused(t *testing.T) {
	file, dir := backupOf(t, "ledger/history"), t.TempDir()
	if err := extract(file, dir); err != nil {
		t.Fatal(err)
	}
	if got, _ := os.ReadFile(filepath.Join(dir, "ledger/history")); string(got) != "content" {
		t.Errorf("the file has %q", got)
	}
	for at := 0; at < len(file); at += 29 {
		wrong := bytes.Clone(file)
		wrong[at] ^= 1
		if extract(wrong, dir) == nil || extract(file[:at], dir) == nil {
			t.Fatalf("a fault at byte %d of %d passes", at, len(file))
		}
	}
}

func TestABackupWritesNothingOutsideItsFolder(t *testing.T) {
	dir := t.TempDir()
	if err := extract(backupOf(t, "../beside"), filepath.Join(dir, "inner")); err == nil || sizeOf(filepath.Join(dir, "beside")) >= 0 {
		t.Errorf("got %v", err)
	}
}
