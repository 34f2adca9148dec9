package hq

import (
	"context"
	"log/slog"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/quality"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/tracker"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
)

// saveQuality commits the plants' totals for as long as the tenure lasts. It runs beside the steps, so that no rollback waits for it.
func (s *server) saveQuality(ctx context.Context, t *tenure) {
	for clock.Sleep(ctx, stepInterval) {
		t.mu.Lock()
		update, due := t.tracker.QualityDue(s.machine.state(), clock.Now())
		t.mu.Unlock()
		if !due {
			continue
		}
		bounded, cancel := context.WithTimeout(ctx, api.Patience)
		if err := s.propose(bounded, &entry{Quality: &update}); err != nil && ctx.Err() == nil {
			slog.Warn("the plants' totals were not saved; the next save includes them", "error", err)
		}
		cancel()
	}
}

// saveProof commits the totals on which the fleet's watch is about to withdraw a version. Plants do not send them again once
// it is withdrawn, so a new leader could not get them. The rollback waits for that no longer than a step.
func (s *server) saveProof(ctx context.Context, t *tenure, v plan.Version) {
	t.mu.Lock()
	update := t.tracker.UnsavedQuality(s.machine.state()).Of(v)
	t.mu.Unlock()
	bounded, cancel := context.WithTimeout(ctx, stepInterval)
	defer cancel()
	if err := s.propose(bounded, &entry{Quality: &update}); err != nil {
		slog.Debug("save the totals before a rollback", "version", v, "error", err)
	}
}

func (r rest) qualityCalls() {
	answer(r, r.operation("quality", "GET /v1/quality", viewing, "List recall and false rejects over time"), r.quality)
	answer(r, r.operation("report", "GET /v1/rollbacks/{version}/report", viewing, "Report on a version that was rolled back"), r.report)
	answer(r, r.operation("release-report", "GET /v1/rollouts/{version}/report", viewing, "Report on a version that passed its rollout"), r.releaseReport)
}

func (s *server) quality(ctx context.Context, q *api.QualityQuery) ([]api.Quality, error) {
	state, log, err := s.qualityLog(ctx)
	if err != nil {
		return nil, err
	}
	if _, known := state.Models[q.Version]; q.Version != "" && !known {
		return nil, rollout.BadInput("no version %.80q has been published", q.Version)
	}
	if q.Plant != "" && state.Planned(q.Plant) == nil {
		return nil, rollout.BadInput("the fleet has no plant %.80q", q.Plant)
	}
	if q.Model != "" {
		model, err := fleet.ParseModelName(q.Model)
		if err != nil || len(state.Good[model])+len(state.RetiredGood[model]) == 0 {
			return nil, rollout.BadInput("no line has had a version of the model %.80q", q.Model)
		}
		log = log.Only(func(v plan.Version) bool { return state.NameOf(v) == model })
	}
	rows, err := log.Rows(*q)
	if err != nil {
		return nil, rollout.BadInput("%w", err)
	}
	return rows, nil
}

// qualityLog returns the state, and its log with what the leader has yet to save.
func (s *server) qualityLog(ctx context.Context) (*rollout.State, quality.Log, error) {
	var state *rollout.State
	unsaved, err := lookNow(ctx, s, func(t *tracker.Tracker, current *rollout.State, _ time.Duration) (quality.Update, error) {
		state = current
		return t.UnsavedQuality(current), nil
	})
	if err != nil {
		return nil, quality.Log{}, err
	}
	return state, state.Quality.With(unsaved), nil
}
