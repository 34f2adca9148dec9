package references

import (
	"os"
	"path/filepath"

	"kestrel/internal/platform/durable"
)

// wholeMark is the file that tells a library with no references from one that has lost them. Without it, an agent on a new
// disk would say that its lines have none, and let a version serve unscored.
func (lib *Library) wholeMark() string { return filepath.Join(lib.Dir, "whole.v1") }

func (lib *Library) markedWhole() bool {
	_, err := os.Stat(lib.wholeMark())
	return err == nil
}

// noteWhole ends a library's being partial once it has every image that the others have. The catalog must be saved first.
func (lib *Library) noteWhole() error {
	lib.mu.Lock()
	copied := lib.partial
	for name := range lib.catalog.lines {
		copied = copied && !lib.peerHasMore(name)
	}
	lib.mu.Unlock()
	if !copied {
		return nil
	}
	if err := durable.WriteFile(lib.wholeMark(), nil); err != nil {
		return err
	}
	lib.mu.Lock()
	defer lib.mu.Unlock()
	lib.partial = false
	return nil
}
