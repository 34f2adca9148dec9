package hqclient

import (
	"context"
	"net/http"

	"kestrel/internal/api"
)

// ApproveFleet lets another person apply a fleet file that two_people would refuse.
func (c *Client) ApproveFleet(ctx context.Context, approval api.FleetApproval) (api.Result, error) {
	return c.change(ctx, http.MethodPut, "/v1/fleet/approval", approval)
}

// Vouch says that a token is held by a person of its own.
func (c *Client) Vouch(ctx context.Context, name string, o api.Options) (api.Result, error) {
	return c.change(ctx, http.MethodPost, pathOf("tokens", name)+"/vouch", o)
}
