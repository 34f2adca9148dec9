package hq

import (
	"context"
	"log/slog"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/hq/serials"
	"kestrel/internal/pki"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

// takeSerial notes how far the agent's totals have come, and returns how far those of its earlier boots had, if that is known.
// It waits for the log only at the first new total after a silence.
func (s *server) takeSerial(ctx context.Context, t *tenure, from pki.Name, in *rpc.Exchange) (*uint64, error) {
	report := serials.Report{Boot: in.Report.Agent.Boot, TotalsSerial: in.Report.Agent.TotalsSerial, TotalsChecked: in.TotalsChecked}
	for {
		t.mu.Lock()
		now := s.machine.current.Load()
		saved, closed := now.serials, s.closed(now)
		if closed { // its log may be old, and it takes no totals
			saved = nil
		}
		earlier, first := t.serials.Take(saved, from.ID, report, clock.Now())
		t.mu.Unlock()
		if first == nil || closed {
			return earlier, nil
		}
		if err := s.propose(ctx, &entry{Serials: first}); err != nil {
			return nil, err
		}
	}
}

// saveSerials commits those of silent agents for as long as the tenure lasts. At level 0 a replica of release 5 could lead
// next, and would take later totals with the number still standing.
func (s *server) saveSerials(ctx context.Context, t *tenure) {
	for clock.Sleep(ctx, time.Second) {
		if now := s.machine.current.Load(); now.Level < 1 || s.closed(now) {
			continue
		}
		t.mu.Lock()
		news := t.serials.Unsaved(s.machine.current.Load().serials, clock.Now())
		t.mu.Unlock()
		if len(news) == 0 {
			continue
		}
		bounded, cancel := context.WithTimeout(ctx, api.Patience)
		if err := s.propose(bounded, &entry{Serials: news}); err != nil {
			slog.Debug("save how far the agents' totals have come", "error", err)
		}
		cancel()
	}
}
