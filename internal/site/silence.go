package site

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/durable"
)

// cutOffFile has the time of HQ's last answer, and exists only while HQ does not answer. It lets an agent that restarts
// tell people for how long that has been so. It is a reading of the wall clock, so it decides nothing.
const (
	cutOffFile   = "cut-off.json"
	cutOffFormat = 1
)

// noteLink records that HQ has stopped answering, or answers again.
func (s *site) noteLink(answers bool) {
	path := filepath.Join(s.Config.Data, cutOffFile)
	s.mu.Lock()
	if answers {
		s.silenceAtBoot = 0
	}
	silence, _ := s.rules.Link(clock.Now())
	silence += s.silenceAtBoot
	s.mu.Unlock()
	var err error
	if answers {
		err = os.Remove(path)
	} else {
		err = durable.Save(path, cutOffFormat, time.Now().Add(-silence))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("cannot note since when HQ has been out of reach", "error", err)
	}
}
