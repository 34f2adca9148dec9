package mappings

import (
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"path/filepath"
	"slices"
	"strings"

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
	return own.merge(slices.Concat(saved.get(), own.get().restated(saved.get())))
}

// restated writes each edit again that was made after the backup's for its header, on a disk that had lost those.
func (h history) restated(backup history) (again history) {
	byHeader := map[string]history{}
	for _, e := range backup.unreplaced() {
		byHeader[e.Header.Key()] = append(byHeader[e.Header.Key()], e)
	}
	for _, e := range h.unreplaced() {
		var lost []string
		newer := !backup.has(e.ID)
		for _, old := range byHeader[e.Header.Key()] {
			if !h.has(old.ID) {
				lost, newer = append(lost, old.ID), newer && !e.Time.Before(old.Time)
			}
		}
		if newer && lost != nil {
			// Both agents may be restored, and must write the same edit.
			e.Replaces = append(lost, e.ID)
			sum := sha256.Sum256([]byte(strings.Join(e.Replaces, " ")))
			e.ID = strings.ToLower(base32.StdEncoding.EncodeToString(sum[:])[:idLength])
			again = append(again, e)
		}
	}
	return again
}

func (h history) has(id string) bool {
	return slices.ContainsFunc(h, func(e Edit) bool { return e.ID == id })
}
