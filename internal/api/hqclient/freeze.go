package hqclient

import (
	"context"
	"net/http"

	"kestrel/internal/api"
)

// SetFrozen freezes the fleet, which needs a reason, or ends a freeze.
func (c *Client) SetFrozen(ctx context.Context, frozen bool, o api.Options) (api.Result, error) {
	if frozen {
		return c.change(ctx, http.MethodPut, "/v1/freeze", o)
	}
	return c.change(ctx, http.MethodDelete, "/v1/freeze", o)
}
