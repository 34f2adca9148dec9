package references

import (
	"cmp"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"

	"kestrel/internal/site/backup"
)

// Backup adds the catalog and the images under a folder's name.
func (lib *Library) Backup(w *backup.Writer, folder string) error {
	catalog, err := lib.catalogFiles()
	for name, content := range catalog {
		err = cmp.Or(err, w.AddBytes(path.Join(folder, "catalog", name), content))
	}
	lib.mu.Lock()
	images := slices.Collect(maps.Keys(lib.catalog.stored))
	lib.mu.Unlock()
	for i := 0; err == nil && i < len(images); i++ {
		err = w.AddFile(path.Join(folder, "images", images[i].String()), lib.imagePath(images[i]))
	}
	return err
}

// catalogFiles reads them all at once, since a save may replace them.
func (lib *Library) catalogFiles() (map[string][]byte, error) {
	lib.saving.Lock()
	defer lib.saving.Unlock()
	files := map[string][]byte{}
	for _, segment := range lib.log.Segments() {
		path := lib.log.Path(segment.End)
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		files[filepath.Base(path)] = content
	}
	return files, nil
}

// Restore adds an extracted backup to a library that is not open. The catalog goes first, since images without it are swept away.
func Restore(from, to string) error {
	if err := backup.MoveIn(filepath.Join(from, "catalog"), filepath.Join(to, "catalog")); err != nil {
		return err
	}
	return backup.MoveIn(filepath.Join(from, "images"), filepath.Join(to, "images"))
}
