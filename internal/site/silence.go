package site

import (
	"context"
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

// noteLink records that HQ has stopped answering, or answers again. It waits for no disk, since reports wait for it.
func (s *site) noteLink(answers bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if answers {
		s.silenceAtBoot = 0
		s.cutOff.Set(time.Time{})
		return
	}
	silence, _ := s.rules.Link(clock.Now())
	s.cutOff.Set(time.Now().Add(-silence - s.silenceAtBoot))
}

// keepCutOffSaved runs until ctx ends.
func (s *site) keepCutOffSaved(ctx context.Context, data string) {
	path := filepath.Join(data, cutOffFile)
	s.cutOff.Follow(ctx, func(_ context.Context, since time.Time) {
		var err error
		if since.IsZero() {
			err = os.Remove(path)
		} else {
			err = durable.Save(path, cutOffFormat, since)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			slog.Warn("cannot note since when HQ has been out of reach", "error", err)
		}
	})
}
