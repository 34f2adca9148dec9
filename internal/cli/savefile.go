package cli

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"kestrel/internal/platform/durable"
)

// saveNewFile is saveFile for a name that nothing has.
func saveNewFile(path string, write func(*os.File) error) (size int64, _ error) {
	if _, err := os.Lstat(path); err == nil || path == "-" {
		return 0, badInput(fmt.Errorf("%s is not the name of a new file: choose another", path))
	}
	return saveFile(path, func(fs.FileInfo) bool { return false }, write)
}

// saveFile has write fill a file, which gets its name only once it is whole and synced. mayReplace is asked about a file
// that has the name by then.
func saveFile(path string, mayReplace func(fs.FileInfo) bool, write func(*os.File) error) (size int64, _ error) {
	file, err := createPartial(path)
	if err != nil {
		return 0, badInput(err)
	}
	defer file.Close()
	defer os.Remove(file.Name()) // a finished file has another name
	if err := write(file); err != nil {
		return 0, err
	}
	info, err := file.Stat()
	if err := cmp.Or(err, file.Sync()); err != nil {
		return 0, err
	}
	// A link never replaces a file. It also fails on a file system that has no links, as on most USB drives.
	if os.Link(file.Name(), path) != nil {
		if other, err := os.Lstat(path); err == nil && !mayReplace(other) {
			return 0, badInput(fmt.Errorf("nothing was saved, since another file has taken the name %s meanwhile", path))
		}
		if err := os.Rename(file.Name(), path); err != nil {
			return 0, err
		}
	}
	return info.Size(), durable.Sync(filepath.Dir(path))
}
