package hq

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/tracker"
	"kestrel/internal/hq/trust"
	"kestrel/internal/platform/build"
)

func (r rest) machineCalls() {
	answer(r, r.operation("machines", "GET /v1/machines", viewing, "List the site agents and nodes that have enrolled"),
		func(ctx context.Context, in *struct {
			Scope string `query:"scope" default:"*" doc:"*, a plant, a line or a machine."`
		}) ([]api.Machine, error) {
			scope, err := fleet.ParseScope(in.Scope)
			if err != nil {
				return nil, rollout.BadInput("%w", err)
			}
			list := listMachines(r.machine.state(), scope)
			return lookNow(ctx, r.server, func(t *tracker.Tracker, _ *rollout.State, _ time.Duration) ([]api.Machine, error) {
				for i := range list {
					list[i].Build, list[i].Level = t.Build(list[i].Name)
				}
				return list, nil
			})
		})
	answer(r, r.operation("revoke-machines", "POST /v1/machines/revoke", administering, "Revoke site agents or nodes"),
		func(ctx context.Context, in *struct{ Body api.RevokeRequest }) (api.Result, error) {
			command := rollout.Trust(trust.RevokeMachines{Names: in.Body.Names})
			if in.Body.Key != "" {
				if len(in.Body.Names) != 1 {
					return api.Result{}, rollout.BadInput("a key goes with one name")
				}
				command = rollout.Trust(trust.RevokeKey{Name: in.Body.Names[0], Key: in.Body.Key})
			}
			unreached := r.awaitReached(ctx, in.Body.Names)
			result, err := r.commit(ctx, propose(ctx, &in.Body.Options, command))
			if result.Incomplete = unreached; unreached != "" && statusOf(err) == http.StatusBadRequest {
				err = fmt.Errorf("%w; %s", err, unreached)
			}
			return result, err
		})
	answer(r, r.operation("raise-level", "POST /v1/level/raise", administering, "Raise the fleet to this release's level"),
		func(ctx context.Context, in *struct{ Body api.Options }) (api.Result, error) {
			return r.commit(ctx, propose(ctx, &in.Body, rollout.RaiseLevel{Level: build.Level}))
		})
	answer(r, r.operation("rotate-plan-key", "POST /v1/plan-key/rotate", administering, "Sign plans with a new key"),
		func(ctx context.Context, in *struct{ Body api.Options }) (api.Result, error) {
			return r.commit(ctx, propose(ctx, &in.Body, rollout.Trust(trust.RotatePlanKey{})))
		})
}

func listMachines(state *rollout.State, scope fleet.Scope) []api.Machine {
	list := []api.Machine{}
	for _, m := range state.Machines {
		if scope.Covers(m.Name) {
			list = append(list, api.Machine{MachineRecord: m, Revoked: state.Revoked[m.Key].Time, InFleet: state.Trust().InFleet(m.Name)})
		}
	}
	slices.SortFunc(list, func(a, b api.Machine) int { return cmp.Compare(a.Name, b.Name) })
	return list
}
