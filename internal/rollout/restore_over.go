package rollout

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"kestrel/internal/plan"
)

// RestoreOver returns the state that a restore leaves. What HQ still knows of tokens, machines and rollbacks outlives it:
// nobody is locked out or let back in, and a plant that was cut off still gets the rollback that it missed.
func (s *State) RestoreOver(current *State, req Request) (*State, Result, error) {
	state := new(*s)
	state.assign(Patch{Machines: current.Machines, Revoked: current.Revoked, PlanKey: current.PlanKey})
	state.Tokens = maps.Clone(current.Tokens)
	for name, token := range s.Tokens {
		if now, known := current.Tokens[name]; !known || now.Hash == token.Hash && !token.Revoked.IsZero() {
			state.Tokens[name] = token
		}
	}
	state.Webhooks = map[string]Webhook{}
	maps.Copy(state.Webhooks, s.Webhooks)
	maps.Copy(state.Webhooks, current.Webhooks)
	state.Models = map[plan.Version]Model{}
	for v, m := range current.Models {
		// The backup lacks these bytes, but their name must never come to mean others.
		m.Deleted = true
		state.Models[v] = m
	}
	maps.Copy(state.Models, s.Models)
	// The new epoch comes from the time, so a clock that is behind must not take it below one that is known.
	if floor := time.UnixMilli(int64(current.Epoch) + 1); req.Time.Before(floor) {
		req.Time = floor
	}
	req.Command = Restore{}
	state, result, err := state.Enact(req)
	if err != nil {
		return nil, result, err
	}
	for _, v := range slices.Sorted(maps.Keys(current.Withdrawn)) {
		if state.IsWithdrawn(v) {
			continue
		}
		req.Command, req.Reason = Rollback{Version: v}, "it was rolled back after the backup was taken"
		if state, _, err = state.Enact(req); err != nil {
			return nil, result, err
		}
		result.Details = append(slices.Clip(result.Details), fmt.Sprintf("%s stays rolled back", v))
	}
	result.Epoch = state.Epoch
	return state, result, nil
}
