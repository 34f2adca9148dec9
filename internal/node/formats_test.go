package node

import (
	"errors"
	"path/filepath"
	"testing"

	"kestrel/internal/plant/host"
	"kestrel/internal/platform/durable"
)

func TestANodeDoesNotStartOnAFileOfALaterRelease(t *testing.T) {
	for _, name := range []string{marksFile, "reference-stamp.json", scoresFile} {
		var m host.Machine
		m.Config.Data = t.TempDir()
		m.Config.Identity = m.Config.Data
		if err := durable.Save(filepath.Join(m.Config.Data, name), 99, 0); err != nil {
			t.Fatal(err)
		}
		if _, err := newNode(&m); !errors.Is(err, durable.ErrNewerFormat) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
