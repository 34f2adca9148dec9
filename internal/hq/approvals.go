package hq

import (
	"context"

	"kestrel/internal/api"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

func (r rest) approvalCalls() {
	answer(r, r.operation("approve-wave", "POST /v1/rollouts/{version}/waves/{wave}/approve", operating, "Let this wave begin, and no other"),
		func(ctx context.Context, in *struct {
			Version plan.Version `path:"version"`
			Wave    int          `path:"wave" doc:"Counted from 1."`
			Body    *api.Options
		}) (api.Result, error) {
			return r.commit(ctx, propose(ctx, in.Body, rollout.ApproveWave{Version: in.Version, Wave: in.Wave}))
		})
}
