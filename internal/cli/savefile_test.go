package cli

import (
	"os"
	"path/filepath"
	"testing"
)

func TestASavedFileReplacesNoneThatAppearsMeanwhile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "export")
	_, err := saveNewFile(path, func(*os.File) error { return os.WriteFile(path, []byte("another's"), 0o600) })
	left, _ := os.ReadDir(filepath.Dir(path))
	if content, _ := os.ReadFile(path); err == nil || string(content) != "another's" || len(left) != 1 {
		t.Errorf("got %v, the content %q and the files %v", err, content, left)
	}
}
