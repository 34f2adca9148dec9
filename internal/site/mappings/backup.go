package mappings

import (
	"errors"
	"path/filepath"

	"kestrel/internal/platform/durable"
	"kestrel/internal/site/backup"
)

// Backup adds the mappings' file.
func (s *Service) Backup(w *backup.Writer) error {
	content, err := durable.Encode(format, s.get())
	if err != nil {
		return err
	}
	return w.AddBytes(File, content)
}

// Restore adds the mappings of an extracted backup to those in a stopped agent's data folder.
func Restore(from, data string) error {
	saved, own := store{path: filepath.Join(from, File)}, store{path: filepath.Join(data, File)}
	if err := errors.Join(saved.load(), own.load()); err != nil {
		return err
	}
	return own.merge(saved.get())
}
