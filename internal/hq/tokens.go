package hq

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/trust"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
)

func (r rest) tokenCalls() {
	answer(r, r.operation("tokens", "GET /v1/tokens", access{role: plan.Admin}, "List every token, revoked ones too"),
		func(context.Context, *struct{}) ([]api.Token, error) {
			byName := func(a, b api.Token) int { return cmp.Compare(a.Name, b.Name) }
			return slices.SortedFunc(maps.Values(r.machine.state().Tokens), byName), nil
		})
	answer(r, r.operation("create-token", "PUT /v1/tokens/{name}", administering, "Create a token"),
		func(ctx context.Context, in *onName[api.TokenRequest]) (api.Result, error) {
			t := in.Body
			for i, host := range t.Hosts {
				if t.Hosts[i] = pki.CanonicalHost(host); t.Hosts[i] == "" {
					return api.Result{}, rollout.BadInput("%.80q is no host name or address: give it without a port, and each host by itself", host)
				}
			}
			return r.commit(ctx, propose(ctx, &t.Options, rollout.Trust(trust.CreateToken{
				Name: in.Name, Role: t.Role, Plant: t.Plant, Hash: t.Hash, Life: time.Duration(t.Life) * time.Second, Hosts: t.Hosts,
			})))
		})
	answer(r, r.operation("revoke-token", "DELETE /v1/tokens/{name}", administering, "Revoke a token"),
		func(ctx context.Context, in *onName[*api.Options]) (api.Result, error) {
			return r.commit(ctx, propose(ctx, in.Body, rollout.Trust(trust.RevokeToken{Name: in.Name})))
		})
}
