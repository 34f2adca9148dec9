package site

import (
	"context"
	"path/filepath"
	"slices"

	"kestrel/internal/account"
	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plant/part"
	"kestrel/internal/platform/clock"
	"kestrel/internal/site/watcher"
)

func (s *site) openWatcher() (err error) {
	s.watcher, err = watcher.Open(watcher.Options{
		Dir: filepath.Join(s.Config.Data, "watch"), Client: s.LAN, Authorize: s.authorize,
		OtherAgents:  s.otherAgents(),
		FetchRecords: func(ctx context.Context, line fleet.LineID) bool { return s.ledger.FetchRecords(ctx, line) },
		Alone: func(ctx context.Context, line string, r *part.Record) (bool, error) {
			return s.ledger.Alone(ctx, line, r)
		},
	})
	return err
}

// reportAlarms says that they are unknown only after a start. HQ makes a warning of that, and lines are switched on every day.
func (s *site) reportAlarms(to *health.Agent) {
	r := s.watcher.Report(clock.Now())
	to.Alarms, to.Unwatched, to.Ended = r.Own, r.Unvouched, r.Ended
	s.mu.Lock()
	defer s.mu.Unlock()
	to.AlarmsUnknown = !r.HasPlan || s.hearsNodeOf(r.NeverKnown)
}

// hearsNodeOf needs s.mu.
func (s *site) hearsNodeOf(lines []fleet.LineID) bool {
	return len(lines) > 0 && slices.ContainsFunc(s.rules.Account(clock.Now()), func(line account.Line) bool {
		return slices.Contains(lines, line.ID) && slices.ContainsFunc(line.Nodes, func(n account.Node) bool { return n.Known() })
	})
}

func (s *site) labelled(line fleet.LineID, f part.Finding) {
	s.references.Labelled(line, f)
	s.watcher.Labelled(line, f)
}

// acceptances returns the audit's entries for the lines' watches. Challenges come every shift, and would bury the rest.
func (s *site) acceptances() (entries []api.Audit) {
	for id, accepted := range s.watcher.Acceptances() {
		for _, e := range accepted {
			if id.Model != "" {
				e.Reason = "model " + string(id.Model) + ": " + e.Reason
			}
			entries = append(entries, api.Audit{Order: api.Order{Kind: api.AcceptNormal, Line: id.Line, Reason: e.Reason}, Time: e.Time, By: e.By})
		}
	}
	return entries
}
