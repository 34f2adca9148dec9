package hqclient

import (
	"context"
	"net/http"

	"kestrel/internal/api"
)

// Runners lists the runners that have ever been allowed.
func (c *Client) Runners(ctx context.Context) ([]api.Runner, error) {
	return get[[]api.Runner](ctx, c, "/v1/runners")
}

// AllowRunner lets new versions bring a runner.
func (c *Client) AllowRunner(ctx context.Context, name string, req api.AllowRunnerRequest) (api.Result, error) {
	return c.change(ctx, http.MethodPut, pathOf("runners", name), req)
}

// ForbidRunner keeps new versions from bringing it.
func (c *Client) ForbidRunner(ctx context.Context, name string, o api.Options) (api.Result, error) {
	return c.change(ctx, http.MethodDelete, pathOf("runners", name), o)
}
