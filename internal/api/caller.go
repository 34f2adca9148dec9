package api

import (
	"context"
	"net/http"

	"kestrel/internal/plan"
	"kestrel/internal/status"
	"kestrel/internal/wire"
)

// Caller is who a token belongs to, and how far the state that vouched for it has come.
type Caller struct {
	Name  string     `json:"name"`
	Role  plan.Role  `json:"role"`
	Epoch plan.Epoch `json:"epoch"`
	// Seq counts HQ's changes, those that leave the epoch alone too.
	Seq uint64 `json:"seq"`
	// NoMajority is set, with the cause, if no majority has vouched for the answer.
	NoMajority string `json:"no_majority,omitempty"`
}

// NewLocalClient returns a client for the one replica in this process.
func NewLocalClient(replica http.Handler, token string) *Client {
	client := wire.Loopback(replica, token)
	return &Client{replicas: []string{"HQ"}, token: token, calls: client, bulk: client}
}

// Caller says who the client's token belongs to. It answers without a majority too.
func (c *Client) Caller(ctx context.Context) (Caller, error) {
	return get[Caller](ctx, c, "/v1/caller")
}

// PreviewRollback says what withdrawing the version would do.
func (c *Client) PreviewRollback(ctx context.Context, v plan.Version) (status.RollbackPreview, error) {
	return decode[status.RollbackPreview](c.race(ctx, request{method: http.MethodPost, path: pathOf("previews/rollbacks", v)}))
}

// RollbackProgress returns how far a version's withdrawal has come.
func (c *Client) RollbackProgress(ctx context.Context, v plan.Version) (status.RollbackStatus, error) {
	return get[status.RollbackStatus](ctx, c, pathOf("rollbacks", v))
}
