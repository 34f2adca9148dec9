package tracker

import (
	"maps"
	"slices"
	"time"

	"kestrel/internal/account"
	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/plan/preview"
)

// PreviewRollback says what withdrawing the version would do, or why it would be refused. to is as in a rollback.
func (t *Tracker) PreviewRollback(s *rollout.State, v, to plan.Version, now time.Duration) (api.RollbackPreview, error) {
	t.follow(s)
	next, result, err := s.Enact(rollout.Request{Command: rollout.Rollback{Version: v, To: to, WithoutFallback: true, Stuck: t.Stuck(s, v, now)}})
	p := api.RollbackPreview{Version: v, Withdrawn: s.IsWithdrawn(v), Details: result.Details}
	if err != nil || p.Withdrawn {
		return p, err
	}
	p.Details = append(p.Details, t.CannotRunTo(next, to)...)
	for _, other := range slices.Sorted(maps.Keys(next.Withdrawn)) {
		if other != v && !s.IsWithdrawn(other) {
			p.Twins = append(p.Twins, other)
		}
	}
	exposed := fleet.NewScopes(next.Withdrawn[v].Exposed...)
	for _, plant := range s.Fleet.Plants {
		if t.notBuilt(s, plant.ID) || !s.ConcernsPlant(plant.ID, s.NameOf(v)) {
			continue
		}
		if memory := (fence.Memory{Plan: s.Plan(plant.ID), Locals: s.Locals[plant.ID]}); memory.Plan != nil {
			after := fence.Memory{Plan: next.Plan(plant.ID), Locals: memory.Locals}
			preview.AddPlant(&p, s.Models[v].Name, memory, after, func(line fleet.Line) account.Line { return t.Line(s, line, now) })
		}
		var unheard []api.Obstacle
		for _, line := range plant.Lines {
			if row := t.Line(s, line, now); exposed.CoversLine(line.ID) && s.Concerns(s.NameOf(v).On(line.ID)) {
				unheard = append(unheard, row.Unheard()...)
			}
		}
		if contact := t.plantContact(s, plant.ID, now); len(unheard) > 0 && !contact.Fresh() {
			p.Silent = append(p.Silent, api.Obstacle{Scope: fleet.Scope(plant.ID), Reason: silenceOrAbsence(string(plant.ID), contact.Age, t.notBuilt(s, plant.ID))})
		} else {
			p.Unheard = append(p.Unheard, unheard...)
		}
	}
	p.Unheard = append(p.Unheard, t.unlisted(s, fleet.Everything, now)...)
	return p, nil
}
