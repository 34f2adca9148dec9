package hq

import (
	"context"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/tracker"
	"kestrel/internal/plan"
)

// rollbackSetCalls adds the calls for several versions that go back as one change.
func (r rest) rollbackSetCalls() {
	answer(r, r.operation("rollback-set", "POST /v1/rollbacks", rollingBack, "Withdraw several versions for ever, as one change"), r.rollBackSet)
	answer(r, r.operation("preview-rollback-set", "POST /v1/previews/rollbacks", viewing, "Say what withdrawing several versions would do"),
		func(ctx context.Context, in *struct{ Body api.RollbackSet }) (api.RollbackPreview, error) {
			command, err := setOf(in.Body)
			if err != nil {
				return api.RollbackPreview{}, err
			}
			return lookNow(ctx, r.server, func(t *tracker.Tracker, state *rollout.State, now time.Duration) (api.RollbackPreview, error) {
				return t.PreviewRollbackSet(state, command, now)
			})
		})
	register(r, r.operation("rollback-set-progress", "GET /v1/rollbacks", viewing, "Show how far several rollbacks have come"), r.setProgress)
}

func setOf(set api.RollbackSet) (rollout.Rollback, error) {
	command := rollout.Rollback{Versions: set.Versions, Meta: set.Meta, WithoutFallback: set.WithoutFallback}
	if !command.IsSet() {
		return command, rollout.BadInput("name some versions, or the metadata that they were published with")
	}
	return command, nil
}

func (s *server) rollBackSet(ctx context.Context, in *struct{ Body api.RollbackSetRequest }) (out api.RollbackSetResult, _ error) {
	command, err := setOf(in.Body.RollbackSet)
	if err != nil {
		return out, err
	}
	p := propose(ctx, &in.Body.Options, command)
	if anticipate := callerOf(ctx).anticipate; anticipate != nil {
		anticipate(p.Request)
		return out, nil
	}
	if out.Result, err = s.rollBack(ctx, p); err != nil {
		return out, err
	}
	// The metadata may by now select a version that was published after the rollback.
	state := s.machine.state()
	for _, v := range command.Members(state) {
		if state.IsWithdrawn(v) {
			out.Versions = append(out.Versions, v)
		}
	}
	return out, nil
}

func (s *server) setProgress(ctx context.Context, in *struct {
	Versions []plan.Version `query:"versions" required:"true" maxItems:"100" doc:"Versions that are rolled back, with commas between them."`
	After    string         `query:"after" doc:"The last answer's Kestrel-Cursor. The call then waits up to a second for news."`
}) (*watched[[]api.RollbackStatus], error) {
	body, cursor, err := look(ctx, s, in.After, func(t *tracker.Tracker, state *rollout.State, now time.Duration) (all []api.RollbackStatus, _ error) {
		for _, v := range in.Versions {
			progress, err := t.Rollback(state, v, now)
			if err != nil {
				return nil, err
			}
			all = append(all, progress)
		}
		return all, nil
	})
	return &watched[[]api.RollbackStatus]{cursor, body}, err
}
