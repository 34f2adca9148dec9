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
		Lines:    make([]plan.Line, len(plant.Lines)),
		Models:   map[plan.Version]plan.Model{},
		Refusals: s.Refusals,
		Tokens:   s.plantTokens(id),
		Revoked:  s.revokedIn(id),
		Barred:   s.barredIn(id),
		Ended:    plan.Ended{Tokens: s.endedTokens(id)},
		Joins:    s.joinTokens(id),
		Key:      s.PlanKey,
	}
	s.addPlace(p)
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

// maxEndedInPlan bounds the revoked tokens that a plan names.
const maxEndedInPlan = 100

func (s *State) endedTokens(id fleet.PlantID) (ended []plan.EndedToken) {
	var tokens []api.Token
	for _, t := range s.Tokens {
		if t.Plant == id && !t.Revoked.IsZero() {
			tokens = append(tokens, t)
		}
	}
	slices.SortFunc(tokens, func(a, b api.Token) int { return cmp.Or(b.Revoked.Compare(a.Revoked), cmp.Compare(a.Name, b.Name)) })
	for _, t := range first(tokens, maxEndedInPlan) {
		ended = append(ended, plan.EndedToken{Hash: t.Hash, Plant: id})
	}
	return ended
}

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
