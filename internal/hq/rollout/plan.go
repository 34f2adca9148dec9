package rollout

import (
	"cmp"
	"maps"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/hq/trust"
	"kestrel/internal/plan"
)

// Plan returns a plant's plan. It is the same for every state that gives it the same epoch. It is nil for a plant that the fleet never had.
func (s *State) Plan(id fleet.PlantID) *plan.Plan {
	if plant := s.Planned(id); plant != nil {
		return s.planWith(plant, s.TokensOf(id), s.TokensOf(""))
	}
	return nil
}

// planWith makes the plan. Whatever it reads of the state, reach must know which plants a change of that touches.
func (s *State) planWith(plant *fleet.Plant, tokens, atHQ trust.PlantTokens) *plan.Plan {
	id := plant.ID
	p := &plan.Plan{
		Format: plan.Format, Cluster: s.Cluster, Plant: id, Level: s.Level,
		Settings: s.Fleet.Settings, Site: plant.Site,
		Lines:    make([]plan.Line, len(plant.Lines)),
		Models:   map[plan.Version]plan.Model{},
		Refusals: s.Refusals,
		LinkRate: s.Fleet.LinkRates[id].Capped(plant.LinkCap),
	}
	began := s.addPlace(p)
	s.AddTo(p, tokens, atHQ, began)
	active := map[fleet.ModelName][]*Rollout{}
	for _, r := range s.ActiveIn(id) {
		active[s.NameOf(r.Version)] = append(active[s.NameOf(r.Version)], r)
	}
	for i, line := range plant.Lines {
		p.Lines[i] = plan.Line{Line: line, Tracks: slices.Grow([]plan.Track(nil), len(line.Models))}
		for _, model := range line.Names() {
			t := s.track(line, model)
			for _, r := range t.Releases() {
				p.Models[r.Version] = s.Models[r.Version].Model
			}
			for _, r := range active[model] {
				s.addRollout(p, line, &t, r)
			}
			s.addLateOffer(p, line.ID, &t)
			p.Lines[i].SetTrack(t)
		}
	}
	slices.SortFunc(p.Rollouts, plan.Rollout.Compare)
	if len(plant.Lines) == 0 && s.Fleet.Plant(id) == nil {
		s.addLastModels(p)
	}
	s.addFormer(p)
	s.addWithdrawals(p)
	s.addHolds(p)
	for _, v := range p.Versions() {
		p.First = append(p.First, s.First[v])
	}
	for _, v := range slices.Sorted(maps.Keys(p.Models)) {
		p.FirstGood = append(p.FirstGood, s.firstGood(v))
		describeFiles(s, p, v)
		if s.Models[v].Deleted {
			p.Deleted = append(p.Deleted, v)
		}
	}
	return p
}

// track returns a track's releases as its plan has them. That keeps what only the plant has withdrawn: the plant falls back
// from that by itself, line by line.
func (s *State) track(line fleet.Line, model fleet.ModelName) plan.Track {
	releases := s.withoutWithdrawn(s.Good[model][line.ID], func(v plan.Version) bool { return s.IsWithdrawn(v) || s.HasNamesake(line.ID.Plant(), v) })
	for i := range releases {
		releases[i].Basis = plan.NoBasis
	}
	head := max(0, slices.IndexFunc(releases, plan.Release.Taken))
	t := plan.Track{Model: model, Good: releases[head:]}
	t.Ahead = append(t.Ahead, releases[:head]...)
	t.Former = s.former(line, model)
	if model != "" && len(t.Good) > plan.StockedTaken {
		t.Good = s.recent(line.ID, t.Good)
	}
	return t
}

// recent shortens the list of a track with a name of its own, of which a plant may have thousands. It ends one release past
// the sound ones whose files are kept, since no node could load any that is older.
func (s *State) recent(line fleet.LineID, good []plan.Release) []plan.Release {
	sound := 0
	for i, r := range good {
		if sound > plan.StockedTaken {
			return good[:i]
		}
		if r.Taken() && !s.WithdrawnIn(line.Plant(), r.Version) && !s.HeldOn(line, r) {
			sound++
		}
	}
	return good
}

// addLateOffer offers a track that has no candidate the target that it has yet to take.
func (s *State) addLateOffer(p *plan.Plan, line fleet.LineID, t *plan.Track) {
	target, due := s.LateOffer(t.Model.On(line))
	if target.Stage() == plan.Parked && t.Candidate == nil {
		t.Prefetch = cmp.Or(t.Prefetch, target.Version)
	}
	if !due || t.Candidate != nil {
		return
	}
	r := t.Releases()[slices.IndexFunc(t.Releases(), target.Same)].WithTaken(true)
	criteria := r.Limits.Criteria()
	criteria.MaxRecallDrop = new(*criteria.MaxRecallDrop + r.AllowedLoss)
	if r.Unwatched {
		criteria.MaxRecallDrop = nil
	}
	t.Candidate = &plan.Candidate{Release: r, Late: true, Shadow: s.HeldOn(line, r), Back: r.SentBack, Cleared: r.ReferenceDoubtCleared}
	t.Candidate.SentBack = true // as replicas of release 4 have it in their plans of the same epoch
	listRollout(p, plan.Rollout{Release: t.Candidate.Release, Criteria: criteria, Late: true})
}

func (s *State) addRollout(p *plan.Plan, line fleet.Line, track *plan.Track, r *Rollout) {
	t, wave := s.Targets[r.Version], r.WaveIn(p.Plant)
	place, ok := t.Lines[line.ID]
	if !ok || s.HasNamesake(p.Plant, r.Version) {
		return
	}
	p.Models[r.Version] = s.Models[r.Version].Model
	if place.First > wave {
		track.Prefetch = r.Version
		return
	}
	track.Candidate = &plan.Candidate{
		Release: r.Release, Wave: r.Wave(), Shadow: place.Live > wave || s.HeldOn(line.ID, r.Release), Back: place.Back,
		Kept: t.Kept(line), FallbackKeepers: t.FallbackKeepers(line, wave), Cleared: slices.Contains(r.Cleared, line.ID),
	}
	track.Candidate.LossAccepted = slices.Contains(r.LossAccepted, line.ID)
	track.Candidate.Lag = place.Lag
	if wave > len(r.Spec.Waves) {
		track.Candidate.Kept = nil
	}
	listRollout(p, plan.Rollout{Release: r.Release, Criteria: r.Spec.Gate})
}

func listRollout(p *plan.Plan, r plan.Rollout) {
	if !slices.ContainsFunc(p.Rollouts, func(listed plan.Rollout) bool { return listed.Same(r.Release) }) {
		p.Rollouts = append(p.Rollouts, r)
	}
}

func (s *State) withdrawals() []plan.Version { return slices.Sorted(maps.Keys(s.Withdrawn)) }
