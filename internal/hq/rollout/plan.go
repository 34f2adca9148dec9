package rollout

import (
	"cmp"
	"maps"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Plan returns a plant's plan. It is the same for every state of one epoch. It is nil for a plant that the fleet never had.
func (s *State) Plan(id fleet.PlantID) *plan.Plan {
	plant := s.Planned(id)
	if plant == nil {
		return nil
	}
	p := &plan.Plan{
		Format: plan.Format, Cluster: s.Cluster, Plant: id, Epoch: s.Epoch,
		Settings: s.Fleet.Settings, Site: plant.Site,
		History:  s.planHistory(),
		Roster:   s.rosterMark(),
		Latest:   s.latestChange(),
		Merged:   s.recovery().Merged[id],
		Repeats:  s.repeats(id),
		Plants:   len(s.Fleet.Plants) + s.ForgottenPlants(),
		Lines:    make([]plan.Line, len(plant.Lines)),
		Models:   map[plan.Version]plan.Model{},
		Refusals: s.Refusals,
		Tokens:   s.plantTokens(id),
		Revoked:  s.revokedIn(id),
		Barred:   s.barredIn(id),
		Ended:    s.endedForPlan(id),
		Joins:    s.joinTokens(id),
		Retired:  s.retiredIn(plant),
		Key:      s.PlanKey,
	}
	for i, line := range plant.Lines {
		p.Lines[i] = plan.Line{Line: line, Good: slices.Clone(s.goodInPlan(line.ID)), Former: s.formerProduct(line)}
		for k, r := range p.Lines[i].Good {
			p.Lines[i].Good[k].AllowedLoss = s.AllowedLoss(r)
			p.Models[r.Version] = s.Models[r.Version].Model
		}
	}
	if len(plant.Lines) == 0 {
		s.addLastModels(p)
	}
	s.addFormer(p)
	for _, r := range s.Active() {
		s.addRollout(p, r)
	}
	s.addWithdrawals(p)
	for _, v := range p.Versions() {
		p.First = append(p.First, s.First[v])
		if s.Models[v].Stopgap && !s.IsWithdrawn(v) {
			p.Stopgaps = append(p.Stopgaps, v)
		}
	}
	for _, v := range slices.Sorted(maps.Keys(p.Models)) {
		p.FirstGood = append(p.FirstGood, s.firstGood(v))
		if s.Models[v].Checked {
			p.Checked = append(p.Checked, v)
		}
	}
	return p
}

// goodInPlan keeps what only the plant has withdrawn: the plant falls back from that by itself, line by line.
func (s *State) goodInPlan(line fleet.LineID) []plan.Release {
	return without(s.Good[line], func(r plan.Release) bool { return s.IsWithdrawn(r.Version) })
}

func (s *State) addRollout(p *plan.Plan, r *Rollout) {
	t, wave, arrived := s.Targets[r.Version], r.WaveIn(p.Plant), false
	for i := range p.Lines {
		line := &p.Lines[i]
		place, ok := t.Lines[line.ID]
		if !ok {
			continue
		}
		p.Models[r.Version] = s.Models[r.Version].Model
		if place.First > wave {
			line.Prefetch = r.Version
			continue
		}
		line.Candidate = &plan.Candidate{
			Release: r.Release, Wave: r.Wave(), Shadow: place.Live > wave, Back: place.Back,
			Kept: t.Kept(line.Line), Spared: t.Spared(line.Line, wave),
		}
		line.Candidate.Cleared = slices.Contains(r.Cleared, line.ID)
		if wave > len(r.Spec.Waves) {
			line.Candidate.Kept = nil
		}
		arrived = true
	}
	if arrived {
		p.Rollouts = append(p.Rollouts, plan.Rollout{Release: r.Release, Criteria: r.Spec.Gate})
	}
}

func (s *State) withdrawals() []plan.Version { return slices.Sorted(maps.Keys(s.Withdrawn)) }

func (s *State) plantTokens(id fleet.PlantID) []plan.Token {
	var tokens []plan.Token
	for _, t := range s.Tokens {
		if t.Plant == id && t.Revoked.IsZero() && !t.Role.Joins() {
			tokens = append(tokens, t.Token)
		}
	}
	slices.SortFunc(tokens, func(a, b plan.Token) int { return cmp.Compare(a.Name, b.Name) })
	return tokens
}

// OutdatesRelease2 reports whether the plant's plan says something of its lines that one of release 2 lacks at the same epoch.
func (s *State) OutdatesRelease2(plant fleet.PlantID) bool {
	p := s.Plan(plant)
	return p != nil && slices.ContainsFunc(p.Lines, func(line plan.Line) bool {
		return len(line.Former) > 0 || slices.ContainsFunc(line.Good, func(r plan.Release) bool { return r.AllowedLoss > 0 })
	})
}

// Renew ends an epoch whose plans an earlier release has made, since a plant takes a plan only if its epoch is higher.
type Renew struct{ Epoch plan.Epoch }

func (c Renew) decide(d *draft) error { //nolint:unparam // Command needs the result
	d.say(api.ActionMerge, "", "made new plans in the place of those from before the upgrade")
	if c.Epoch == d.Epoch {
		d.raise()
		d.put(Patch{})
	}
	return nil
}
