package ledger

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"kestrel/internal/plant/part"
	"kestrel/internal/plant/part/seglog"
)

// foundName is the folder for logs of labels that were acknowledged before the agent's disk was mounted.
const foundName = "found"

// rescueLabels copies the labels out of a folder that a disk has been mounted over. After a power cut both agents may
// have started too early, and then no other copy is left.
func (l *Ledger) rescueLabels() error {
	if _, err := os.Stat(filepath.Dir(l.Dir)); err != nil {
		return nil //nolint:nilerr // with the data folder gone there is nowhere to copy to
	}
	hidden, err := fs.Sub(l.opened.FS(), labelsName)
	if err == nil {
		err = os.CopyFS(filepath.Join(l.Dir, foundName, rand.Text()), hidden)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil // it was deleted, not hidden
	}
	return err
}

// adoptLabels takes in what rescueLabels has copied. It needs the turn.
func (l *Ledger) adoptLabels() error {
	found, _ := os.ReadDir(filepath.Join(l.Dir, foundName)) // there usually is no such folder
	for _, entry := range found {
		dir := filepath.Join(l.Dir, foundName, entry.Name())
		if err := l.adoptLog(dir); err != nil {
			return err
		}
		if err := os.RemoveAll(dir); err != nil {
			return err
		}
	}
	return nil
}

func (l *Ledger) adoptLog(dir string) error {
	log, err := seglog.Open(dir, segmentSize)
	if err != nil {
		return err
	}
	defer log.Close()
	for at := (seglog.Position{}); ; {
		labels, next, err := part.LoadLabels(log, at)
		if err != nil || len(labels) == 0 {
			return err
		}
		if err := l.addLabels(labels); err != nil {
			return err
		}
		at = next
	}
}
