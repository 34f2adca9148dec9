package site

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/durable"
)

const (
	hqTimeFile   = "hq-time.json"
	hqTimeFormat = 1
	// hqTimeEvery is how often it is saved, and so the most that a restart can lose of it, beyond the time switched off.
	hqTimeEvery = time.Hour
)

// hqTime is HQ's clock at its last answer, plus the time that the agent has run since. Join tokens expire by it, so that the
// agent's own clock, which may be wrong, neither keeps a spare out nor lets an old token in.
type hqTime struct {
	mu sync.Mutex
	// wall is what HQ's clock showed when clock.Now was at.
	wall time.Time
	at   time.Duration
}

func (t *hqTime) set(wall time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.wall, t.at = wall, clock.Now()
}

// now is the agent's own clock until HQ's is known.
func (t *hqTime) now() (_ time.Time, known bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.wall.IsZero() {
		return time.Now(), false
	}
	return t.wall.Add(clock.Now() - t.at), true
}

// loadTimes reads what the agent has noted of HQ's clock and of its silence.
func (s *site) loadTimes(data string) error {
	atHQ, err := loadTime(filepath.Join(data, hqTimeFile), hqTimeFormat)
	s.hqTime.set(atHQ)
	cutOff, cutOffErr := loadTime(filepath.Join(data, cutOffFile), cutOffFormat)
	if silence := time.Since(cutOff); !cutOff.IsZero() && silence > 0 {
		s.silenceAtBoot = silence
		s.cutOff.Set(cutOff)
	} else if noted, err := os.Stat(filepath.Join(data, hqTimeFile)); err == nil {
		// The agent may have died before it noticed the cut.
		s.silenceAtBoot = max(0, time.Since(noted.ModTime()))
	}
	return errors.Join(err, cutOffErr)
}

// loadTime gives the zero time for a file that is missing or unreadable. Only a newer format is an error.
func loadTime(path string, format int) (t time.Time, _ error) {
	if err := durable.Load(path, format, &t); errors.Is(err, durable.ErrNewerFormat) {
		return t, err
	}
	return t, nil
}

// keepSaved runs until ctx ends.
func (t *hqTime) keepSaved(ctx context.Context, data string) {
	for pause := time.Second; clock.Sleep(ctx, pause); {
		if now, known := t.now(); known {
			pause = hqTimeEvery
			if err := durable.Save(filepath.Join(data, hqTimeFile), hqTimeFormat, now); err != nil {
				slog.Warn("cannot note the time at HQ", "error", err)
			}
		}
	}
}

// keepAnswerDated gives the file the date of HQ's last answer, which takes no sync, until ctx ends.
func (s *site) keepAnswerDated(ctx context.Context, data string) {
	for clock.Sleep(ctx, time.Second) {
		s.mu.Lock()
		silence, _ := s.rules.Link(clock.Now())
		silence += s.silenceAtBoot
		s.mu.Unlock()
		_ = os.Chtimes(filepath.Join(data, hqTimeFile), time.Time{}, time.Now().Add(-silence)) // the date decides nothing
	}
}
