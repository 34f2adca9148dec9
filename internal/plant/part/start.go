package part

import (
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"

	"kestrel/internal/platform/durable"
)

const (
	lastStartFile   = "last-start.json"
	lastStartFormat = 1
	// UnknownStart stands for a start whose number cannot be read. No start has it, since their numbers are odd.
	UnknownStart = 2
)

// NoteStart writes the number of a node's start into its identity folder, and returns the one before, or zero.
//
// A data folder cannot show by itself that it is new, has been put back or is not mounted. It then lacks that start.
func NoteStart(identityDir string, start uint64) (previous uint64, saved bool, _ error) {
	path := filepath.Join(identityDir, lastStartFile)
	if err := durable.Load(path, lastStartFormat, &previous); errors.Is(err, durable.ErrNewerFormat) {
		return 0, false, err
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		previous = UnknownStart
	}
	if err := durable.Save(path, lastStartFormat, start); err != nil {
		slog.Warn("cannot note this start in the identity folder, so a data folder that is put back may go unnoticed", "error", err)
		return previous, false, nil
	}
	return previous, true, nil
}
