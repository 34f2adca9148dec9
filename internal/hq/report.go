package hq

import (
	"context"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/hq/archive"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/tracker"
)

func (s *server) report(ctx context.Context, in *named) (api.Report, error) {
	progress, err := lookNow(ctx, s, func(t *tracker.Tracker, state *rollout.State, now time.Duration) (api.RollbackStatus, error) {
		return t.Rollback(state, in.Version, now)
	})
	if err != nil {
		return api.Report{}, err
	}
	state, figures, err := s.qualityLog(ctx)
	if err != nil {
		return api.Report{}, err
	}
	if state, err = s.stateWith(ctx, state, archive.Archive.Evidence, in.Version); err != nil {
		return api.Report{}, err
	}
	return state.Report(progress, figures, time.Now())
}

func (s *server) releaseReport(ctx context.Context, in *named) (api.ReleaseReport, error) {
	state, figures, err := s.qualityLog(ctx)
	if err != nil {
		return api.ReleaseReport{}, err
	}
	if state, err = s.stateWith(ctx, state, archive.Archive.Evidence, in.Version); err != nil {
		return api.ReleaseReport{}, err
	}
	return state.ReleaseReport(in.Version, figures, time.Now())
}
