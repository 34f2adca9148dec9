package hq

import (
	"context"

	"kestrel/internal/api"
	"kestrel/internal/hq/rollout"
)

// onRunner is the input of a call about one runner.
type onRunner[Body any] struct {
	Name string `path:"name"`
	Body Body
}

func (r rest) runnerCalls() {
	answer(r, r.operation("runners", "GET /v1/runners", viewing, "List the runners that versions may bring, or once could"),
		func(context.Context, *struct{}) ([]api.Runner, error) {
			return rollout.ListRunners(r.machine.state()), nil
		})
	answer(r, r.operation("allow-runner", "PUT /v1/runners/{name}", administering, "Let new versions bring a runner"),
		func(ctx context.Context, in *onRunner[api.AllowRunnerRequest]) (api.Result, error) {
			return r.commit(ctx, propose(ctx, &in.Body.Options, rollout.AllowRunner{Name: in.Name, Digest: in.Body.Digest}))
		})
	answer(r, r.operation("forbid-runner", "DELETE /v1/runners/{name}", administering, "Keep new versions from bringing a runner"),
		func(ctx context.Context, in *onRunner[*api.Options]) (api.Result, error) {
			return r.commit(ctx, propose(ctx, in.Body, rollout.ForbidRunner{Name: in.Name}))
		})
}
