package hq

import (
	"cmp"
	"context"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

func (r rest) modelCalls() {
	answer(r, r.operation("models", "GET /v1/models", viewing, "List every version ever published"),
		func(context.Context, *struct{}) ([]api.Model, error) { return listModels(r.machine.state()), nil })

	upload := r.operation("upload", "POST /v1/uploads", access{role: plan.Publisher, local: true}, "Store a model's bytes until they are published")
	upload.RequestBody = octetStream("The manifest's length as 4 bytes, big-endian; the manifest; then each file's bytes.")
	answer(r, upload, func(ctx context.Context, _ *struct{}) (plan.Model, error) {
		model, err := r.shelf.receive(ctx, callerOf(ctx).stream)
		if err != nil {
			return model, err
		}
		_, err = r.shelf.check(model)
		return model, err
	})

	publish := func(ctx context.Context, in *onVersion[api.PublishRequest]) proposal {
		return propose(ctx, &in.Body.Options, rollout.Publish{Version: in.Version, Model: in.Body.Model})
	}
	answer(r, r.operation("preview-publish", "POST /v1/previews/models/{version}", access{role: plan.Publisher}, "Say what publishing would do"),
		func(ctx context.Context, in *onVersion[api.PublishRequest]) (api.Result, error) {
			return r.preview(publish(ctx, in))
		})
	answer(r, r.operation("publish", "PUT /v1/models/{version}", publishing, "Name uploaded bytes, once a majority of replicas holds them"),
		func(ctx context.Context, in *onVersion[api.PublishRequest]) (api.Result, error) {
			p := publish(ctx, in)
			needs, err := r.secure(ctx, in.Body.Model)
			if ctx.Err() != nil {
				return api.Result{}, ctx.Err()
			}
			p.Command = rollout.PublishChecked{Publish: rollout.Publish{Version: in.Version, Model: in.Body.Model}, Needs: needs}
			p.veto = err
			return r.commit(ctx, p)
		})
	answer(r, r.operation("republish", "POST /v1/models/{version}/republish", operating, "Give a published model's bytes a new name"),
		func(ctx context.Context, in *onVersion[api.RepublishRequest]) (api.Result, error) {
			return r.commit(ctx, propose(ctx, &in.Body.Options, rollout.Republish{From: in.Body.From, Version: in.Version}))
		})
	answer(r, r.operation("delete-model", "DELETE /v1/models/{version}", operating, "Free the bytes of a version that no line can need"),
		func(ctx context.Context, in *onVersion[*api.Options]) (api.Result, error) {
			return r.commit(ctx, propose(ctx, in.Body, rollout.DeleteModel{Version: in.Version}))
		})
}

func listModels(state *rollout.State) []api.Model {
	goodOn := map[plan.Version]int{}
	for line := range state.Fleet.Lines(fleet.Everything) {
		if good := state.Fallbacks(line.ID); len(good) > 0 {
			goodOn[good[0].Version]++
		}
	}
	models := []api.Model{}
	for v, m := range state.Models {
		model := api.Model{ModelRecord: m, Withdrawn: state.IsWithdrawn(v), GoodOn: goodOn[v]}
		if r := state.Rollouts[v]; r != nil {
			model.Rollout = r.Phase
		}
		models = append(models, model)
	}
	slices.SortFunc(models, func(a, b api.Model) int {
		return cmp.Or(a.Published.Compare(b.Published), cmp.Compare(a.Version, b.Version))
	})
	return models
}
