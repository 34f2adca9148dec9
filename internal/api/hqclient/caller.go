package hqclient

import (
	"context"
	"net/http"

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

// PreviewRollback says what withdrawing the version would do.
func (c *Client) PreviewRollback(ctx context.Context, v plan.Version) (api.RollbackPreview, error) {
	return decode[api.RollbackPreview](c.race(ctx, request{method: http.MethodPost, path: pathOf("previews/rollbacks", v)}))
}

// RollbackProgress returns how far a version's withdrawal has come.
func (c *Client) RollbackProgress(ctx context.Context, v plan.Version) (api.RollbackStatus, error) {
	return get[api.RollbackStatus](ctx, c, pathOf("rollbacks", v))
}
