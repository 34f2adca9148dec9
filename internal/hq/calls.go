package hq

import (
	"cmp"
	"context"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"kestrel/internal/api"
	"kestrel/internal/clock"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/rollout"
	"kestrel/internal/status"
)

var (
	viewing       = access{role: plan.Viewer}
	operating     = access{role: plan.Operator, changes: true}
	administering = access{role: plan.Admin, changes: true}
)

// onVersion is the input of a call about one version.
type onVersion[Body any] struct {
	Version plan.Version `path:"version"`
	Body    Body
}

// onName is the input of a call about one token or webhook.
type onName[Body any] struct {
	Name string `path:"name"`
	Body Body
}

type watchVersion struct {
	Version plan.Version `path:"version"`
	After   string       `query:"after" doc:"The last answer's Kestrel-Cursor. The call then waits up to a second for news."`
}

type watchScope struct {
	Scope string `query:"scope" default:"*" doc:"*, a plant, a line or a node."`
	After string `query:"after" doc:"The last answer's Kestrel-Cursor. The call then waits up to a second for news."`
}

type watched[View any] struct {
	Cursor string `header:"Kestrel-Cursor"`
	Body   View
}

func (r rest) viewCalls() {
	register(r, r.operation("status", "GET /v1/status", access{role: plan.Viewer, stale: true}, "Show rollouts, plants and nodes"), r.status)
	versionView(r, r.operation("rollout", "GET /v1/rollouts/{version}", viewing, "Show a version's latest rollout"), (*status.Tracker).Rollout)
	versionView(r, r.operation("explain", "GET /v1/rollouts/{version}/explanation", viewing, "Show a rollout's evidence"), (*status.Tracker).Explain)
	versionView(r, r.operation("rollback-progress", "GET /v1/rollbacks/{version}", viewing, "Show how far a rollback has come"), (*status.Tracker).Rollback)
	answer(r, r.operation("history", "GET /v1/history", viewing, "List a page of the audit history, oldest first"),
		func(_ context.Context, in *api.HistoryQuery) ([]*rollout.Entry, error) {
			page := r.machine.state().Entries(in.Version, in.Before, in.Limit)
			for i, entry := range page {
				if in.Brief {
					page[i] = new(*entry)
					page[i].Evidence = nil
				}
			}
			return page, nil
		})
	answer(r, r.operation("replica", "GET /v1/replica", access{role: plan.Viewer, local: true, stale: true}, "Show this replica's own view"),
		func(context.Context, *struct{}) (api.Replica, error) { return r.ownView(), nil })
}

func versionView[View any](r rest, op huma.Operation, view func(*status.Tracker, *rollout.State, plan.Version, time.Duration) (View, error)) {
	register(r, op, func(ctx context.Context, in *watchVersion) (*watched[View], error) {
		body, cursor, err := look(ctx, r.server, in.After, func(t *status.Tracker, state *rollout.State, now time.Duration) (View, error) {
			return view(t, state, in.Version, now)
		})
		return &watched[View]{cursor, body}, err
	})
}

func (s *server) status(ctx context.Context, in *watchScope) (*watched[api.Status], error) {
	scope, err := fleet.ParseScope(in.Scope)
	if err != nil {
		return nil, rollout.BadInput("%w", err)
	}
	view := func(t *status.Tracker, state *rollout.State, now time.Duration) (status.Status, error) {
		return t.Status(state, scope, now)
	}
	out := &watched[api.Status]{Body: api.Status{Stale: callerOf(ctx).stale, HQ: s.ownView()}}
	if !out.Body.Stale {
		out.Body.Status, out.Cursor, err = look(ctx, s, in.After, view)
		return out, err
	}
	s.mu.Lock()
	silentSince := s.leaderless
	s.mu.Unlock()
	out.Body.HQ.Trouble = s.trouble()
	out.Body.Status, err = view(newTracker(silentSince), s.machine.state(), clock.Now())
	return out, err
}

func (s *server) ownView() api.Replica {
	own, state := s.log.Status(), s.machine.state()
	return api.Replica{
		Number: own.Number, Leader: own.Leader, Booting: own.Booting, Epoch: state.Epoch,
		Silent: own.Silent, Trouble: own.Trouble, Lacks: s.lacking(state),
	}
}

// preview says what a proposal would do.
func (s *server) preview(p proposal) (rollout.Result, error) {
	p.ID, p.Time = "", time.Now()
	_, result, err := s.machine.state().Decide(p.Request)
	return result, err
}

func octetStream(description string) *huma.RequestBody {
	return &huma.RequestBody{Description: description, Required: true, Content: map[string]*huma.MediaType{"application/octet-stream": {}}}
}

func (r rest) modelCalls() {
	answer(r, r.operation("models", "GET /v1/models", viewing, "List every version ever published"),
		func(context.Context, *struct{}) ([]api.Model, error) { return listModels(r.machine.state()), nil })

	upload := r.operation("upload", "POST /v1/uploads", access{role: plan.Operator, local: true}, "Store a model's bytes until they are published")
	upload.RequestBody = octetStream("The manifest's length as 4 bytes, big-endian; the manifest; then each file's bytes.")
	answer(r, upload, func(ctx context.Context, _ *struct{}) (plan.Model, error) {
		model, err := r.shelf.receive(ctx, callerOf(ctx).stream)
		if err != nil {
			return model, err
		}
		return model, r.shelf.check(model)
	})

	publish := func(ctx context.Context, in *onVersion[api.PublishRequest]) proposal {
		return propose(ctx, &in.Body.Options, rollout.Publish{Version: in.Version, Model: in.Body.Model})
	}
	answer(r, r.operation("preview-publish", "POST /v1/previews/models/{version}", access{role: plan.Operator}, "Say what publishing would do"),
		func(ctx context.Context, in *onVersion[api.PublishRequest]) (rollout.Result, error) {
			return r.preview(publish(ctx, in))
		})
	answer(r, r.operation("publish", "PUT /v1/models/{version}", operating, "Name uploaded bytes, once a majority of replicas holds them"),
		func(ctx context.Context, in *onVersion[api.PublishRequest]) (rollout.Result, error) {
			p := publish(ctx, in)
			if p.veto = r.secure(ctx, in.Body.Model); ctx.Err() != nil {
				return rollout.Result{}, ctx.Err()
			}
			return r.commit(ctx, p)
		})
	answer(r, r.operation("republish", "POST /v1/models/{version}/republish", operating, "Give a published model's bytes a new name"),
		func(ctx context.Context, in *onVersion[api.RepublishRequest]) (rollout.Result, error) {
			return r.commit(ctx, propose(ctx, &in.Body.Options, rollout.Republish{From: in.Body.From, Version: in.Version}))
		})
	answer(r, r.operation("delete-model", "DELETE /v1/models/{version}", operating, "Free the bytes of a version that no line can need"),
		func(ctx context.Context, in *onVersion[*api.Options]) (rollout.Result, error) {
			return r.commit(ctx, propose(ctx, in.Body, rollout.DeleteModel{Version: in.Version}))
		})
}

func (r rest) rolloutCalls() {
	fleetCall := func(op huma.Operation, decide func(context.Context, proposal) (rollout.Result, error)) {
		answer(r, op, func(ctx context.Context, in *struct{ Body api.FleetRequest }) (rollout.Result, error) {
			file, err := fleet.Parse(in.Body.File.Name, []byte(in.Body.File.Text))
			if err != nil {
				return rollout.Result{}, err
			}
			return decide(ctx, propose(ctx, &in.Body.Options, rollout.ApplyFleet{File: file, Initial: in.Body.Initial}))
		})
	}
	fleetCall(r.operation("apply-fleet", "PUT /v1/fleet", operating, "Replace the roster"), r.commit)
	fleetCall(r.operation("preview-fleet", "POST /v1/previews/fleet", viewing, "Say what replacing the roster would do"),
		func(_ context.Context, p proposal) (rollout.Result, error) { return r.preview(p) })

	answer(r, r.operation("preview-rollout", "POST /v1/previews/rollout", viewing, "Say what starting a rollout would do"), r.previewRollout)
	answer(r, r.operation("start", "POST /v1/rollouts", operating, "Start a rollout"), r.start)
	steer := func(verb api.Verb, summary string, command func(plan.Version) rollout.Command) {
		answer(r, r.operation(string(verb), "POST /v1/rollouts/{version}/"+string(verb), operating, summary),
			func(ctx context.Context, in *onVersion[*api.Options]) (rollout.Result, error) {
				return r.commit(ctx, propose(ctx, in.Body, command(in.Version)))
			})
	}
	steer(api.Pause, "Keep a rollout from advancing", func(v plan.Version) rollout.Command { return rollout.Pause{Version: v} })
	steer(api.Resume, "Undo a pause", func(v plan.Version) rollout.Command { return rollout.Resume{Version: v} })
	steer(api.Approve, "Let the next wave begin", func(v plan.Version) rollout.Command { return rollout.Approve{Version: v} })
	steer(api.Cancel, "End a rollout without withdrawing its version", func(v plan.Version) rollout.Command { return rollout.Cancel{Version: v} })
	steer(api.Advance, "Waive the current wave's soak and evidence", func(v plan.Version) rollout.Command { return rollout.Advance{Version: v} })
	answer(r, r.operation("excuse", "POST /v1/rollouts/{version}/excuse", operating, "Free nodes from being required"),
		func(ctx context.Context, in *onVersion[api.ExcuseRequest]) (rollout.Result, error) {
			return r.commit(ctx, propose(ctx, &in.Body.Options, rollout.Excuse{Version: in.Version, Scope: in.Body.Scope}))
		})
	answer(r, r.operation("rollback", "PUT /v1/rollbacks/{version}", operating, "Withdraw a version for ever"),
		func(ctx context.Context, in *onVersion[*api.RollbackRequest]) (rollout.Result, error) {
			body := cmp.Or(in.Body, &api.RollbackRequest{})
			return r.commit(ctx, propose(ctx, &body.Options, rollout.Rollback{Version: in.Version, To: body.To}))
		})
}

func (s *server) previewRollout(ctx context.Context, in *struct{ Body api.StartRequest }) (status.Preview, error) {
	spec, err := rollout.ParseSpec(in.Body.File.Name, []byte(in.Body.File.Text))
	if err != nil {
		return status.Preview{}, err
	}
	preview, _, err := look(ctx, s, "", func(t *status.Tracker, state *rollout.State, now time.Duration) (status.Preview, error) {
		return t.Preview(state, spec, now)
	})
	return preview, err
}

func (s *server) start(ctx context.Context, in *struct{ Body api.StartRequest }) (rollout.Result, error) {
	spec, err := rollout.ParseSpec(in.Body.File.Name, []byte(in.Body.File.Text))
	if err != nil {
		return rollout.Result{}, err
	}
	return s.commit(ctx, propose(ctx, &in.Body.Options, rollout.Start{Spec: spec}))
}
