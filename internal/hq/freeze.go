package hq

import (
	"context"

	"kestrel/internal/api"
	"kestrel/internal/hq/rollout"
)

func (r rest) freezeCalls() {
	answer(r, r.operation("freeze", "PUT /v1/freeze", operating, "Keep every wave from beginning"),
		func(ctx context.Context, in *struct{ Body api.Options }) (api.Result, error) {
			return r.commit(ctx, propose(ctx, &in.Body, rollout.Freeze{}))
		})
	answer(r, r.operation("unfreeze", "DELETE /v1/freeze", operating, "End a freeze"),
		func(ctx context.Context, in *struct{ Body *api.Options }) (api.Result, error) {
			return r.commit(ctx, propose(ctx, in.Body, rollout.Unfreeze{}))
		})
}
