package hq

import (
	"context"
	"log/slog"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/archive"
	"kestrel/internal/hq/quality"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/tracker"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/prose"
)

// saveQuality commits the plants' totals for as long as the tenure lasts. It runs beside the steps, so that no rollback waits for it.
func (s *server) saveQuality(ctx context.Context, t *tenure) {
	for clock.Sleep(ctx, stepInterval) {
		if err := s.saveDueQuality(ctx, t); err != nil && ctx.Err() == nil {
			slog.Warn("the plants' totals were not saved; the next save includes them", "error", err)
		}
	}
}

func (s *server) saveDueQuality(ctx context.Context, t *tenure) error {
	t.savingQuality.Lock()
	defer t.savingQuality.Unlock()
	t.mu.Lock()
	update, due := t.tracker.QualityDue(s.machine.state(), clock.Now())
	t.mu.Unlock()
	if !due {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, api.Patience)
	defer cancel()
	if err := s.propose(ctx, &entry{Quality: &update}); err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.tracker.QualitySaved(s.machine.state(), update)
	return nil
}

// saveTotals commits what only this leader has of a version's totals. An agent that has restarted, or runs release 4, does not
// send those of a cancelled rollout or a withdrawn version to a new leader.
func (s *server) saveTotals(ctx context.Context, versions ...plan.Version) error {
	t, _ := s.leading()
	if t == nil {
		return nil
	}
	t.mu.Lock()
	update := t.tracker.UnsavedQuality(s.machine.state()).Of(versions...)
	t.mu.Unlock()
	if len(update.Tallies) == 0 {
		return nil
	}
	return s.propose(ctx, &entry{Quality: &update})
}

// saveCancelledTotals comes before a change, for each rollout that it cancels.
func (s *server) saveCancelledTotals(ctx context.Context, moves []api.Move) error {
	for _, m := range moves {
		if m.To != api.Cancelled {
			continue
		}
		if err := s.saveTotals(ctx, m.Version); err != nil {
			return err
		}
	}
	return nil
}

// saveProof is saveTotals for a rollback, which waits for that no longer than a step.
func (s *server) saveProof(ctx context.Context, versions ...plan.Version) {
	bounded, cancel := context.WithTimeout(ctx, stepInterval)
	defer cancel()
	if err := s.saveTotals(bounded, versions...); err != nil {
		slog.Debug("save the totals of a version that is rolled back", "versions", prose.Some(versions), "error", err)
	}
}

func (r rest) qualityCalls() {
	answer(r, r.operation("quality", "GET /v1/quality", viewing, "List recall and false rejects over time"), r.quality)
	answer(r, r.operation("report", "GET /v1/rollbacks/{version}/report", viewing, "Report on a version that was rolled back"), r.report)
	answer(r, r.operation("release-report", "GET /v1/rollouts/{version}/report", viewing, "Report on a version that passed its rollout"), r.releaseReport)
}

func (s *server) quality(ctx context.Context, q *api.QualityQuery) ([]api.Quality, error) {
	state, log, err := s.qualityLog(ctx)
	if err == nil {
		state, err = s.stateWith(ctx, state, archive.Archive.Version, q.Version)
	}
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
