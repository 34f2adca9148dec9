package api

import (
	"context"
	"net/http"
	"net/url"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/rollout"
)

// Machine is a site agent or node that has enrolled.
type Machine struct {
	rollout.Machine
	Revoked time.Time `json:"revoked,omitzero"`
	// InFleet is false once the fleet file has no place for it.
	InFleet bool `json:"in_fleet"`
}

// RevokeRequest revokes machines.
type RevokeRequest struct {
	Options
	Names []string `json:"names" minItems:"1" maxItems:"1000"`
}

// CreateJoinToken makes a token that enrols one plant's site agents or nodes until life is over, and returns its secret.
func (c *Client) CreateJoinToken(ctx context.Context, name string, role plan.Role, plant fleet.PlantID, life time.Duration, o Options) (string, rollout.Result, error) {
	secret, err := pki.NewJoinToken(c.ca, plant, role)
	if err != nil {
		return "", rollout.Result{}, err
	}
	request := TokenRequest{Options: o, Role: role, Plant: plant, Hash: pki.HashToken(secret), Life: int32(min(life.Seconds(), 1<<30))}
	result, err := c.change(ctx, http.MethodPut, pathOf("tokens", name), request)
	return secret, result, err
}

// Machines returns the machines in the scope that have enrolled, by name.
func (c *Client) Machines(ctx context.Context, scope fleet.Scope) ([]Machine, error) {
	return get[[]Machine](ctx, c, "/v1/machines?scope="+url.QueryEscape(string(scope)))
}

// RevokeMachines ends the machines' keys. It needs a reason.
func (c *Client) RevokeMachines(ctx context.Context, names []string, o Options) (rollout.Result, error) {
	return c.change(ctx, http.MethodPost, "/v1/machines/revoke", RevokeRequest{o, names})
}

// RotatePlanKey has HQ sign plans with a new key. It needs a reason.
func (c *Client) RotatePlanKey(ctx context.Context, o Options) (rollout.Result, error) {
	return c.change(ctx, http.MethodPost, "/v1/plan-key/rotate", o)
}
