package tracker

import (
	"errors"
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
	t.addOutlook(&p, s, next, []plan.Version{v}, now)
	return p, nil
}

// PreviewRollbackSet is PreviewRollback for a set. It gives the outlook of one that would be refused for want of a fallback too.
func (t *Tracker) PreviewRollbackSet(s *rollout.State, c rollout.Rollback, now time.Duration) (p api.RollbackPreview, _ error) {
	t.follow(s)
	next, result, err := s.Enact(rollout.Request{Command: c})
	if errors.Is(err, rollout.ErrRefused) {
		p.Refusal, c.WithoutFallback = err.Error(), true
		next, result, err = s.Enact(rollout.Request{Command: c})
	}
	if err != nil {
		return p, err
	}
	p.Versions, p.Details = c.Members(s), result.Details
	fresh := slices.DeleteFunc(slices.Clone(p.Versions), s.IsWithdrawn)
	if p.Version, p.Withdrawn = p.Versions[0], len(fresh) == 0; !p.Withdrawn {
		t.addOutlook(&p, s, next, fresh, now)
	}
	return p, nil
}

// addOutlook adds what the lines would do, if the versions' withdrawal led from s to next.
func (t *Tracker) addOutlook(p *api.RollbackPreview, s, next *rollout.State, versions []plan.Version, now time.Duration) {
	named := plan.SetOf(versions...)
	for _, other := range slices.Sorted(maps.Keys(next.Withdrawn)) {
		if !named[other] && !s.IsWithdrawn(other) {
			p.Twins = append(p.Twins, other)
		}
	}
	exposed := map[fleet.ModelName]fleet.Scopes{}
	for _, v := range versions {
		scopes := fleet.NewScopes(next.Withdrawn[v].Exposed...)
		maps.Copy(scopes, exposed[s.NameOf(v)])
		exposed[s.NameOf(v)] = scopes
	}
	allModels := slices.Sorted(maps.Keys(exposed))
	for _, plant := range s.Fleet.Plants {
		models := slices.DeleteFunc(slices.Clone(allModels), func(model fleet.ModelName) bool { return !s.ConcernsPlant(plant.ID, model) })
		if t.notBuilt(s, plant.ID) || len(models) == 0 {
			continue
		}
		rows := map[fleet.LineID]account.Line{}
		var unheard []api.Obstacle
		for _, line := range plant.Lines {
			row := t.Line(s, line, now)
			rows[line.ID] = row
			mayRun := func(model fleet.ModelName) bool {
				return exposed[model].CoversLine(line.ID) && s.Concerns(model.On(line.ID))
			}
			if slices.ContainsFunc(models, mayRun) {
				unheard = append(unheard, row.Unheard()...)
			}
		}
		if memory := (fence.Memory{Plan: s.Plan(plant.ID), Locals: s.Locals[plant.ID]}); memory.Plan != nil {
			after := fence.Memory{Plan: next.Plan(plant.ID), Locals: memory.Locals}
			for _, model := range models {
				preview.AddPlant(p, model, memory, after, func(line fleet.Line) account.Line { return rows[line.ID] })
			}
		}
		if contact := t.plantContact(s, plant.ID, now); len(unheard) > 0 && !contact.Fresh() {
			p.Silent = append(p.Silent, api.Obstacle{Scope: fleet.Scope(plant.ID), Reason: silenceOrAbsence(string(plant.ID), contact.Age, t.notBuilt(s, plant.ID))})
		} else {
			p.Unheard = append(p.Unheard, unheard...)
		}
	}
	p.Unheard = append(p.Unheard, t.unlisted(s, fleet.Everything, now)...)
	if len(allModels) > 1 { // a line may be listed for several names
		for _, scopes := range []*[]fleet.Scope{&p.NoGoodVersion, &p.Uninspected, &p.LastFallback} {
			*scopes = slices.Compact(slices.Sorted(slices.Values(*scopes)))
		}
	}
}
