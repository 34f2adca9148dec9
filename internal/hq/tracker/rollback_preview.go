package tracker

import (
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/plan/preview"
)

// PreviewRollback says what withdrawing the version would do, or why it would be refused.
func (t *Tracker) PreviewRollback(s *rollout.State, v plan.Version, now time.Duration) (api.RollbackPreview, error) {
	t.follow(s)
	_, result, err := s.Decide(rollout.Request{Command: rollout.Rollback{Version: v}})
	p := api.RollbackPreview{Version: v, Withdrawn: s.IsWithdrawn(v), Details: result.Details}
	if err != nil || p.Withdrawn {
		return p, err
	}
	for _, plant := range s.Fleet.Plants {
		memory := fence.Memory{Plan: s.Plan(plant.ID), Locals: s.Locals[plant.ID]}
		touched := memory.Plan == nil || preview.AddPlant(&p, memory, func(id fleet.NodeID) bool { return t.node(id).Serving == v })
		if taken, _ := t.plant(plant.ID).newest(); touched && taken <= freshSince(s, now) {
			p.Silent = append(p.Silent, api.Obstacle{Scope: fleet.Scope(plant.ID), Reason: t.silence(string(plant.ID), taken, now)})
		}
	}
	return p, nil
}
