package durable

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestAFileWithABadSectorIsDamaged(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	// Nothing is mapped at address 0, so reading there gives an I/O error.
	if err := os.Symlink("/proc/self/mem", path); err != nil {
		t.Fatal(err)
	}
	if err := Load(path, 1, new(int)); !errors.Is(err, ErrDamaged) {
		t.Errorf("a file: got %v", err)
	}
	if err := (&Register{Path: path, Format: 1}).Load(new(int)); !errors.Is(err, ErrDamaged) {
		t.Errorf("a register: got %v", err)
	}
}
