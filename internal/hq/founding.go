package hq

import (
	"os"
	"path/filepath"
	"time"

	"kestrel/internal/hq/catchup"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/durable"
)

const (
	// foundingTime is how long after `hq init` an empty HQ may take itself for a new one.
	foundingTime = 7 * 24 * time.Hour
	// newFile, in a data folder, says that no replica of the cluster has ever run. The first start removes it.
	newFile = "new-cluster"
)

// MarkNew is for whoever makes a replica's data folder together with its cluster, as a lab does. At its first start,
// that replica need not listen for the plants of an earlier life.
func MarkNew(data string) error {
	if err := durable.MkdirAll(data); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(data, newFile), nil, 0o600)
}

// takeNewMark reports whether the data folder had the mark.
func takeNewMark(data string) bool { return os.Remove(filepath.Join(data, newFile)) == nil }

// seemsNew reports whether HQ is blank, and has no sign of a past.
func (s *server) seemsNew(now *committed) bool {
	if !now.Blank() || time.Since(s.authority.Founded()) > foundingTime || len(s.ended().Plants) > 0 {
		return false
	}
	t, _ := s.leading()
	return t == nil || !t.called.Load()
}

// founding returns the opening of an HQ that seems new, or nil. The safe copies of its identity folders look the same after
// a loss of all disks, so a leader first gives any plant the time to call.
func (s *server) founding(now *committed) *opening {
	if !s.seemsNew(now) {
		return nil
	}
	if t, _ := s.leading(); t != nil && !s.knownNew && clock.Now() < t.began+catchup.Grace {
		return nil
	}
	leadership, _ := s.log.Leader()
	return &opening{Term: leadership.Term, Replicas: len(s.replicas)}
}
