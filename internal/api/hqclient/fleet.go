package hqclient

import (
	"context"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
)

// Fleet returns a fleet file that says what is in force.
func (c *Client) Fleet(ctx context.Context) (api.AppliedFleet, error) {
	return get[api.AppliedFleet](ctx, c, "/v1/fleet")
}

// Node returns what HQ last heard of a node.
func (c *Client) Node(ctx context.Context, id fleet.NodeID) (api.NodeDetail, error) {
	return get[api.NodeDetail](ctx, c, "/v1/nodes/"+string(id))
}
