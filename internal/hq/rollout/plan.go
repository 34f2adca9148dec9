package rollout

import (
	"maps"
	"slices"
	"time"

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
		LinkRate: s.Fleet.LinkRates[id].Capped(plant.LinkCap),
	}
	s.addPlace(p)
	var began time.Time
	if i, found := s.opening(s.Epoch); found {
		began = s.History[i].Time
	}
	s.AddTo(p, began)
	for i, line := range plant.Lines {
		t := s.track(line, "")
		p.Lines[i] = plan.Line{Line: line, Ahead: t.Ahead, Good: t.Good, Former: t.Former}
		for _, r := range t.Releases() {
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
	s.addLateOffers(p)
	s.addHolds(p)
	s.addWithdrawals(p)
	for _, v := range p.Versions() {
		p.First = append(p.First, s.First[v])
	}
	for _, v := range slices.Sorted(maps.Keys(p.Models)) {
		p.FirstGood = append(p.FirstGood, s.firstGood(v))
	}
	return p
}

// track returns a track's releases as its plan has them. That keeps what only the plant has withdrawn: the plant falls back
// from that by itself, line by line.
func (s *State) track(line fleet.Line, model fleet.ModelName) plan.Track {
	releases := s.withoutWithdrawn(s.named(model, s.Good[line.ID]), s.IsWithdrawn)
	head := max(0, slices.IndexFunc(releases, plan.Release.Taken))
	t := plan.Track{Model: model, Good: releases[head:]}
	t.Ahead = append(t.Ahead, releases[:head]...)
	t.Former = s.former(line, model)
	return t
}

// addLateOffers offers each line that has no candidate the target that it has yet to take.
func (s *State) addLateOffers(p *plan.Plan) {
	for i := range p.Lines {
		line := &p.Lines[i]
		target, due := s.LateOffer(fleet.TrackID{Line: line.ID})
		if !due || line.Candidate != nil {
			continue
		}
		r := line.Track("").Releases()[slices.IndexFunc(line.Track("").Releases(), target.Same)].WithTaken(true)
		criteria := plan.DefaultCriteria()
		criteria.MaxRecallDrop = new(*criteria.MaxRecallDrop + r.AllowedLoss)
		if r.Unwatched {
			criteria.MaxRecallDrop = nil
		}
		line.Candidate = &plan.Candidate{Release: r, Late: true, Shadow: s.HeldOn(line.ID, r), Back: r.SentBack, Cleared: r.DoubtCleared}
		line.Candidate.SentBack = true // or an agent of release 3 would withdraw it on one line's references
		if !slices.ContainsFunc(p.Rollouts, func(listed plan.Rollout) bool { return listed.Same(r) }) {
			p.Rollouts = append(p.Rollouts, plan.Rollout{Release: line.Candidate.Release, Criteria: criteria, Late: true})
		}
	}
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
			Release: r.Release, Wave: r.Wave(), Shadow: place.Live > wave || s.HeldOn(line.ID, r.Release), Back: place.Back,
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
