package hq

import (
	"context"
	"log/slog"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/platform/clock"
)

// saveLineAlarms commits the lines' alarms for as long as the tenure lasts. A plant that is cut off cannot repeat them to the next leader.
func (s *server) saveLineAlarms(ctx context.Context, t *tenure) {
	for clock.Sleep(ctx, time.Second) {
		t.mu.Lock()
		changed := t.tracker.UnsavedLineAlarms(s.machine.state(), clock.Now())
		t.mu.Unlock()
		if len(changed) == 0 {
			continue
		}
		bounded, cancel := context.WithTimeout(ctx, api.Patience)
		if err := s.propose(bounded, &entry{LineAlarms: changed}); err != nil {
			slog.Debug("save the lines' alarms", "error", err)
		}
		cancel()
	}
}
