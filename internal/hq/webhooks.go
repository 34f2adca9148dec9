package hq

import (
	"context"
	"maps"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/trust"
	"kestrel/internal/hq/webhook"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
)

// dispatch delivers webhooks until the tenure's context ends. Its entries change nothing that a request is decided on,
// so they take no turn, and hold up no rollback.
func (s *server) dispatch(ctx context.Context, t *tenure) {
	// A copy of HQ on a spare machine hears no plant, and so stays closed. It would tell the real receivers that all are silent.
	for now := s.machine.current.Load(); s.closed(now) || now.Drill(); now = s.machine.current.Load() {
		select {
		case <-now.replaced:
		case <-ctx.Done():
			return
		}
	}
	t.webhooks.Run(ctx, webhook.HQ{
		Pages: s.pagesURL(),
		Read: func() (*rollout.State, webhook.Feeds) {
			now := s.machine.current.Load()
			return now.State, now.feeds
		},
		See: func() webhook.Sight {
			t.mu.Lock()
			defer t.mu.Unlock()
			return webhook.See(t.tracker, s.machine.state(), clock.Now())
		},
		Commit: func(ctx context.Context, u webhook.Update) error {
			ctx, cancel := context.WithTimeout(ctx, api.Patience)
			defer cancel()
			return s.propose(ctx, &entry{Feed: &u})
		},
	})
}

func (s *server) pagesURL() string { return "https://" + s.replicas[s.number-1] }

func (r rest) webhookCalls() {
	reading := access{role: plan.Admin}
	answer(r, r.operation("webhooks", "GET /v1/webhooks", reading, "List the webhooks, without their paths and secrets"),
		func(context.Context, *struct{}) ([]api.Webhook, error) {
			t, _ := r.leading()
			if t == nil {
				return nil, errNotLeader
			}
			return t.listWebhooks(r.machine.state()), nil
		})
	answer(r, r.operation("add-webhook", "PUT /v1/webhooks/{name}", administering, "Add a webhook"),
		func(ctx context.Context, in *onName[api.WebhookRequest]) (api.Result, error) {
			return r.commit(ctx, propose(ctx, &in.Body.Options, rollout.Trust(trust.AddWebhook{Name: in.Name, URL: in.Body.URL, Secret: in.Body.Secret})))
		})
	answer(r, r.operation("remove-webhook", "DELETE /v1/webhooks/{name}", administering, "Remove a webhook"),
		func(ctx context.Context, in *onName[*api.Options]) (api.Result, error) {
			return r.commit(ctx, propose(ctx, in.Body, rollout.Trust(trust.RemoveWebhook{Name: in.Name})))
		})
	answer(r, r.operation("test-webhook", "POST /v1/webhooks/{name}/test", reading, "Send a webhook a test event"), r.testWebhook)
}

func (t *tenure) listWebhooks(state *rollout.State) []api.Webhook {
	list, hooks := []api.Webhook{}, state.LiveWebhooks()
	for _, name := range slices.Sorted(maps.Keys(hooks)) {
		list = append(list, api.Webhook{Name: name, Origin: hooks[name].Origin(), Created: hooks[name].Created, Trouble: t.webhooks.Trouble(name)})
	}
	return list
}

func (s *server) testWebhook(ctx context.Context, in *struct {
	Name string `path:"name"`
}) (api.WebhookTest, error) {
	state, c := s.machine.state(), callerOf(ctx)
	hook, ok := state.LiveWebhooks()[in.Name]
	if !ok {
		return api.WebhookTest{}, rollout.BadInput("there is no webhook named %.80q", in.Name)
	}
	if state.Drill() {
		return api.WebhookTest{Trouble: errDrill.Error()}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, api.Patience/2)
	defer cancel()
	// A client may send one request through several replicas. The receiver then sees one id.
	id := "msg_" + pki.HashToken(c.id).String()[:26]
	data := webhook.Data{Cluster: state.Cluster, Epoch: state.Epoch, By: c.name, Summary: "this is a test of the webhook " + in.Name}
	event := webhook.Event{Type: webhook.Test, Time: time.Now().UTC(), Data: data}.WithText(s.pagesURL())
	if err := webhook.Send(ctx, hook, webhook.Message{ID: id, Event: event}); err != nil {
		return api.WebhookTest{Trouble: err.Error()}, nil //nolint:nilerr // the trouble is the answer
	}
	return api.WebhookTest{Delivered: true}, nil
}
