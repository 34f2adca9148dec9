package hqclient

import (
	"context"
	"net/http"
	"net/url"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
)

// CreateJoinToken makes a token that enrols one plant's site agents or nodes until life is over, and returns its secret.
// An agent's certificate names its host only if that is one of hosts, or a loopback address.
func (c *Client) CreateJoinToken(ctx context.Context, name string, role plan.Role, plant fleet.PlantID, life time.Duration, o api.Options, hosts ...string) (string, api.Result, error) {
	secret, err := pki.NewJoinToken(c.ca, plant, role)
	if err != nil {
		return "", api.Result{}, err
	}
	request := api.TokenRequest{Options: o, Role: role, Plant: plant, Hash: pki.HashToken(secret), Life: int32(min(life.Seconds(), 1<<30)), Hosts: hosts}
	result, err := c.change(ctx, http.MethodPut, pathOf("tokens", name), request)
	return secret, result, err
}

// Machines returns the machines in the scope that have enrolled, by name.
func (c *Client) Machines(ctx context.Context, scope fleet.Scope) ([]api.Machine, error) {
	return get[[]api.Machine](ctx, c, "/v1/machines?scope="+url.QueryEscape(string(scope)))
}

// RevokeMachines ends the machines' keys. It needs a reason.
func (c *Client) RevokeMachines(ctx context.Context, names []string, o api.Options) (api.Result, error) {
	return c.change(ctx, http.MethodPost, "/v1/machines/revoke", api.RevokeRequest{Options: o, Names: names})
}

// RotatePlanKey has HQ sign plans with a new key. It needs a reason.
func (c *Client) RotatePlanKey(ctx context.Context, o api.Options) (api.Result, error) {
	return c.change(ctx, http.MethodPost, "/v1/plan-key/rotate", o)
}

// RaiseLevel takes the fleet to the level of HQ's release. It needs a reason.
func (c *Client) RaiseLevel(ctx context.Context, o api.Options) (api.Result, error) {
	return c.change(ctx, http.MethodPost, "/v1/level/raise", o)
}

// RevokeKey ends one of the keys that hold a name. It needs a reason.
func (c *Client) RevokeKey(ctx context.Context, name string, key plan.KeyID, o api.Options) (api.Result, error) {
	return c.change(ctx, http.MethodPost, "/v1/machines/revoke", api.RevokeRequest{Options: o, Names: []string{name}, Key: key})
}
