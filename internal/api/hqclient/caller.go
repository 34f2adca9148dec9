package hqclient

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"net/url"

	"kestrel/internal/api"
	"kestrel/internal/plan"
	"kestrel/internal/rpc"
)

// NewLocalClient returns a client for the one replica in this process.
func NewLocalClient(replica http.Handler, token string) *Client {
	client := rpc.Loopback(replica, token)
	return &Client{replicas: []string{"HQ"}, token: token, calls: client, bulk: client}
}

// Caller says who the client's token belongs to. It answers without a majority too.
func (c *Client) Caller(ctx context.Context) (api.Caller, error) {
	return get[api.Caller](ctx, c, "/v1/caller")
}

// PreviewRollback says what withdrawing the version would do. to may be empty.
func (c *Client) PreviewRollback(ctx context.Context, v, to plan.Version) (api.RollbackPreview, error) {
	path := pathOf("previews/rollbacks", v)
	if to != "" {
		path += "?to=" + url.QueryEscape(string(to))
	}
	return decode[api.RollbackPreview](c.race(ctx, request{method: http.MethodPost, path: path}))
}

// RollbackProgress returns how far a version's withdrawal has come.
func (c *Client) RollbackProgress(ctx context.Context, v plan.Version) (api.RollbackStatus, error) {
	return get[api.RollbackStatus](ctx, c, pathOf("rollbacks", v))
}

// ApproveWave approves one wave of a version's rollout, and no other.
func (c *Client) ApproveWave(ctx context.Context, v plan.Version, wave int, o api.Options) (api.Result, error) {
	return c.change(ctx, http.MethodPost, fmt.Sprintf("%s/waves/%d/approve", pathOf("rollouts", v), wave), o)
}

// ResumeAs lets a paused rollout go on.
func (c *Client) ResumeAs(ctx context.Context, v plan.Version, req api.ResumeRequest) (api.Result, error) {
	return c.change(ctx, http.MethodPost, pathOf("rollouts", v)+"/"+string(Resume), req)
}

type requestIDKey struct{}

// WithRequestID makes the changes under the context one and the same, as when a form is sent twice. "" leaves each its own.
func WithRequestID(ctx context.Context, id string) context.Context {
	return context.WithValue(ctx, requestIDKey{}, id)
}

func requestID(ctx context.Context) string {
	id, _ := ctx.Value(requestIDKey{}).(string)
	return cmp.Or(id, rand.Text())
}
