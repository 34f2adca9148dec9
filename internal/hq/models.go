package hq

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"

	"github.com/danielgtaylor/huma/v2"

	"kestrel/internal/api"
	"kestrel/internal/hq/archive"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/signon"
	"kestrel/internal/plan"
	"kestrel/internal/rpc"
)

func (r rest) modelCalls() {
	answer(r, r.operation("models", "GET /v1/models", viewing, "List every version ever published"),
		func(context.Context, *struct{}) ([]api.Model, error) { return listModels(r.machine.state()), nil })

	answer(r, r.operation("model", "GET /v1/models/{version}", viewing, "Show one version"),
		func(ctx context.Context, in *named) (api.Model, error) { return r.findModel(ctx, in.Version) })
	files := r.operation("model-files", "GET /v1/models/{version}/files", access{role: plan.Publisher, local: true}, "Download a version's files")
	files.Responses = map[string]*huma.Response{"200": {Description: "A tar archive.", Content: map[string]*huma.MediaType{"application/x-tar": {}}}}
	register(r, files, r.modelFiles)
	spec := r.operation("model-spec", "GET /v1/models/{version}/files/"+specFile, access{role: plan.Publisher, local: true}, "Download only a version's model.json")
	spec.Responses = map[string]*huma.Response{"200": {Description: "The file.", Content: map[string]*huma.MediaType{"application/json": {}}}}
	register(r, spec, r.modelSpec)

	r.uploadCall("upload", "POST /v1/uploads", r.shelf.store.Receive,
		"What the command line sends: the manifest's length as 4 bytes, big-endian; the manifest; then each file's bytes. Other clients use uploads/tar.")
	r.uploadCall("upload-tar", "POST /v1/uploads/tar", r.shelf.store.ReceiveTar,
		"An uncompressed tar archive of the model's files, with model.json at its top.")
	derive := r.operation("upload-spec", "POST /v1/uploads/from/{version}", access{role: plan.Publisher, local: true}, "Store a version's files with another model.json")
	derive.RequestBody = octetStream("The new model.json, of at most 1 MiB.")
	answer(r, derive, r.uploadSpec)

	publish := func(ctx context.Context, in *onVersion[api.PublishRequest]) proposal {
		return propose(ctx, &in.Body.Options, rollout.Publish{Version: in.Version, Model: in.Body.Model, Metadata: in.Body.Metadata})
	}
	answer(r, r.operation("preview-publish", "POST /v1/previews/models/{version}", access{role: plan.Publisher}, "Say what publishing would do"),
		func(ctx context.Context, in *onVersion[api.PublishRequest]) (api.Result, error) {
			return r.preview(publish(ctx, in))
		})
	answer(r, r.operation("publish", "PUT /v1/models/{version}", publishing, "Name uploaded bytes, once a majority of replicas holds them"),
		func(ctx context.Context, in *onVersion[api.PublishRequest]) (api.Result, error) {
			p := publish(ctx, in)
			needs, err := r.secure(ctx, in.Body.Model.Bytes())
			if ctx.Err() != nil {
				return api.Result{}, ctx.Err()
			}
			// A retry is known by its command's hash, which takes in the needs. The replicas may no longer be able to read them.
			state := r.machine.state()
			recall, _ := r.archive().For(ctx, state, rollout.Request{ID: p.ID}) // the commit reports a failure
			if state = recall.View(state); state.MadeBy(p.ID) != nil {
				needs = state.Models[in.Version].Needs
			}
			p.Command, p.veto = rollout.PublishChecked{Publish: p.Command.(rollout.Publish), Needs: needs}, err
			return r.commit(ctx, p)
		})
	answer(r, r.operation("republish", "POST /v1/models/{version}/republish", operating, "Give a published model's bytes a new name"),
		func(ctx context.Context, in *onVersion[api.RepublishRequest]) (api.Result, error) {
			// It takes an operator, but makes a version as publishing does.
			if r.outlivesClosing(callerOf(ctx).request, plan.Publisher) {
				return api.Result{}, signon.ErrBetweenRuns
			}
			p := propose(ctx, &in.Body.Options, rollout.Republish{From: in.Body.From, Version: in.Version})
			if m, known := r.machine.state().Models[in.Body.From]; known && !m.Deleted {
				_, p.veto = r.secure(ctx, m.Bytes())
			}
			if ctx.Err() != nil {
				return api.Result{}, ctx.Err()
			}
			if rpc.StatusOf(p.veto) == http.StatusPreconditionFailed {
				p.veto = errLostFiles(in.Body.From)
			}
			return r.commit(ctx, p)
		})
	answer(r, r.operation("delete-model", "DELETE /v1/models/{version}", operating, "Free the bytes of a version that no line can need"),
		func(ctx context.Context, in *onVersion[*api.Options]) (api.Result, error) {
			return r.commit(ctx, propose(ctx, in.Body, rollout.DeleteModel{Version: in.Version}))
		})
}

// named is the input of a call that only names a version.
type named struct {
	Version plan.Version `path:"version"`
}

// receiver stores a model that comes in one format.
type receiver func(context.Context, io.Reader) (plan.Model, error)

func (r rest) uploadCall(id, route string, receive receiver, format string) {
	upload := r.operation(id, route, access{role: plan.Publisher, local: true}, "Store a model's bytes until they are published")
	upload.RequestBody = octetStream(format)
	answer(r, upload, func(ctx context.Context, _ *struct{}) (plan.Model, error) { return r.takeUpload(ctx, receive) })
}

func (s *server) takeUpload(ctx context.Context, receive receiver) (plan.Model, error) {
	if status := s.log.Status(); status.DiskFails {
		return plan.Model{}, errors.New(status.Trouble) // the client goes on to the next replica
	}
	model, err := s.shelf.receiveWith(ctx, receive, callerOf(ctx).stream)
	if err != nil {
		return model, err
	}
	_, err = s.shelf.check(model)
	return model, err
}

// storedModel returns a version whose files this replica holds.
func (s *server) storedModel(ctx context.Context, v plan.Version) (api.Model, error) {
	m, err := s.findModel(ctx, v)
	switch {
	case err != nil:
		return m, err
	case m.Deleted:
		return m, rollout.BadInput("HQ no longer holds the files of %s", m.Version)
	case !s.shelf.store.Has(m.Digest):
		return m, fmt.Errorf("this replica has yet to copy %s from the others; if none has it, publish it again", m.Version)
	}
	return m, nil
}

const specFile, maxSpecSize = "model.json", 1 << 20

func (s *server) modelSpec(ctx context.Context, in *named) (*huma.StreamResponse, error) {
	m, err := s.storedModel(ctx, in.Version)
	if err != nil {
		return nil, err
	}
	text, err := s.shelf.store.ReadFile(m.Digest, specFile)
	if err != nil {
		return nil, err
	}
	return &huma.StreamResponse{Body: func(out huma.Context) {
		out.SetHeader("Content-Type", "application/json")
		_, _ = out.BodyWriter().Write(text)
	}}, nil
}

func (s *server) uploadSpec(ctx context.Context, in *named) (plan.Model, error) {
	m, err := s.storedModel(ctx, in.Version)
	if err != nil {
		return plan.Model{}, err
	}
	text, err := io.ReadAll(http.MaxBytesReader(nil, io.NopCloser(callerOf(ctx).stream), maxSpecSize))
	if err != nil {
		return plan.Model{}, rollout.BadInput("read a %s of at most 1 MiB: %v", specFile, err)
	}
	return s.takeUpload(ctx, func(ctx context.Context, _ io.Reader) (plan.Model, error) {
		return s.shelf.store.Derive(ctx, m.Digest, specFile, text)
	})
}

func (s *server) modelFiles(ctx context.Context, in *named) (*huma.StreamResponse, error) {
	m, err := s.storedModel(ctx, in.Version)
	if err != nil {
		return nil, err
	}
	return &huma.StreamResponse{Body: func(out huma.Context) {
		out.SetHeader("Content-Type", "application/x-tar")
		repaired := func() bool { return s.shelf.awaitRepair(ctx, m.Digest) }
		if err := s.shelf.store.WriteTar(s.whileAuthorized(ctx, plan.Publisher, out.BodyWriter()), m.Digest, repaired); err != nil {
			slog.Warn("a model's download broke off", "version", m.Version, "error", err)
			// The status has been sent. This breaks the stream, so that no client takes it for whole.
			panic(http.ErrAbortHandler)
		}
	}}, nil
}

func (s *server) findModel(ctx context.Context, v plan.Version) (api.Model, error) {
	state, err := s.stateWith(ctx, s.machine.state(), archive.Archive.Version, v)
	if err != nil {
		return api.Model{}, err
	}
	for _, m := range listModels(state) {
		if m.Version == v {
			return m, nil
		}
	}
	return api.Model{}, rollout.BadInput("no model %.80q has been published", v)
}

func listModels(state *rollout.State) []api.Model {
	goodOn := map[plan.Version]int{}
	for model, lines := range state.Good {
		for line := range lines {
			if good := state.Fallbacks(model.On(line)); len(good) > 0 {
				goodOn[good[0].Version]++
			}
		}
	}
	models := []api.Model{}
	for v, m := range state.Models {
		model := api.Model{ModelRecord: m, Withdrawn: state.IsWithdrawn(v), GoodOn: goodOn[v], Held: rollout.AlarmsOn(state, v)}
		model.Runner, model.Variants = state.Runners.NameOf(m.Needs.Bundled), rollout.DescribeVariants(state, v)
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
