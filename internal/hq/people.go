package hq

import (
	"context"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
)

// peopleCalls adds what a second person does under the setting two_people.
func (r rest) peopleCalls() {
	answer(r, r.operation("approve-fleet", "PUT /v1/fleet/approval", operating, "Approve a fleet file for another person to apply"),
		func(ctx context.Context, in *struct{ Body api.FleetApproval }) (api.Result, error) {
			file, err := fleet.Parse(in.Body.File.Name, []byte(in.Body.File.Text))
			if err != nil {
				return api.Result{}, err
			}
			return r.commit(ctx, propose(ctx, &in.Body.Options, rollout.ApproveFleet{File: file}))
		})
	answer(r, r.operation("vouch", "POST /v1/tokens/{name}/vouch", operating, "Say that a token is held by a person of its own"),
		func(ctx context.Context, in *onName[*api.Options]) (api.Result, error) {
			return r.commit(ctx, propose(ctx, in.Body, rollout.Vouch{Name: in.Name}))
		})
}
