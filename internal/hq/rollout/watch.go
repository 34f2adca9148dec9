package rollout

import (
	"cmp"
	"maps"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/hq/quality"
	"kestrel/internal/plan"
)

// ProvenLoss withdraws a promoted version on the fleet-wide watch's decision.
type ProvenLoss struct {
	Version  plan.Version
	Decision gate.Decision
}

func (c ProvenLoss) decide(d *draft) error {
	if _, watched := d.Counted(d.NameOf(c.Version)); !slices.ContainsFunc(watched, func(r plan.Release) bool { return r.Version == c.Version }) {
		return refused("%s is no longer compared with the version before it", c.Version)
	}
	d.entry.Reason = c.Decision.Reason
	d.keepEvidence(c.Decision.Evidence)
	d.withdraw(c.Version, d.why("rolled back by the watch after its promotion"))
	d.say(api.ActionRollback, c.Version, "rolled back %s after its promotion", c.Version)
	return nil
}

// AllowedLoss returns the release's. Release 2 recorded none, so it then comes from the rollout's file, while HQ has that.
func (s *State) AllowedLoss(r plan.Release) float64 {
	if brought := s.Rollouts[r.Version]; r.AllowedLoss == 0 && brought != nil && sameRun(brought.Release, r) {
		return gate.AllowedLoss(brought.Spec.Gate)
	}
	return r.AllowedLoss
}

// Counted returns a name's promoted versions of which plants send counts,
// each with the Since of its releases, and the promoted releases that some line compares with the
// version before.
func (s *State) Counted(model fleet.ModelName) (counted map[plan.Version][]plan.Epoch, watched []plan.Release) {
	counted = map[plan.Version][]plan.Epoch{}
	count := func(r plan.Release) {
		if !slices.Contains(counted[r.Version], r.Since) {
			counted[r.Version] = append(counted[r.Version], r.Since)
		}
	}
	compared := map[plan.Release]bool{}
	for _, good := range s.Good[model] {
		for _, r := range s.stocked(good) {
			release := plan.Release{Version: r.Version, Since: r.Since, AllowedLoss: s.AllowedLoss(r)}
			count(r)
			if r.Compared() {
				compared[release] = true
			}
		}
	}
	watched = slices.SortedFunc(maps.Keys(compared), func(a, b plan.Release) int { return cmp.Or(byAge(a, b), cmp.Compare(a.AllowedLoss, b.AllowedLoss)) })
	return counted, watched
}

// Evidence returns those of a plant's stored tallies of a release that may decide on it. HQ keeps the fullest that it has
// heard of each wave and stretch, so after a line has left, that may still have the line's parts. A plant in which no line has the
// release decides nothing.
func (s *State) Evidence(plants quality.Plants, id fleet.PlantID, r plan.Release) []health.Tally {
	member, spoilt := false, false
	for line := range s.Fleet.Lines(fleet.Scope(id)) {
		track := s.NameOf(r.Version).On(line.ID)
		if i := slices.IndexFunc(s.Good.Of(track), r.Same); i >= 0 {
			member, spoilt = true, spoilt || s.Good.Of(track)[i].SentBack
		} else if running, _ := s.Occupant(track); running != nil && running.Same(r) {
			member = true
		}
	}
	if !member {
		return nil
	}
	left := cmp.Or(s.Rollouts[r.Version], &Rollout{}).Departed[id]
	return slices.DeleteFunc(plants.Of(id, r), func(t health.Tally) bool {
		if t.Wave > 0 {
			return spoilt || left > r.Since
		}
		return 0 < t.Epoch && t.Epoch < left
	})
}

// noteRetired records the plants in which a fleet file has taken a promoted version's track away.
func (d *draft) noteRetired(before *State) {
	if before.Fleet == d.Fleet {
		return
	}
	changed := map[plan.Version]*Rollout{}
	for _, track := range tracksOnlyIn(before.Fleet, d.Fleet) {
		for _, r := range before.stocked(before.Good.Of(track)) {
			brought := d.Rollouts[r.Version]
			if brought == nil || r.Stage() == plan.Parked {
				continue
			}
			if changed[r.Version] == nil {
				changed[r.Version] = new(*brought)
			}
			changed[r.Version].Departed = overlay(changed[r.Version].Departed, map[fleet.PlantID]plan.Epoch{track.Line.Plant(): d.Epoch})
		}
	}
	if len(changed) > 0 {
		d.put(Patch{Rollouts: changed})
	}
}

// departed returns a running rollout's Departed once the change is made.
func (d *draft) departed(before *State, r *Rollout) map[fleet.PlantID]plan.Epoch {
	old := before.Rollouts[r.Version]
	if old == nil {
		return r.Departed
	}
	departed := map[fleet.PlantID]plan.Epoch{}
	maps.Copy(departed, old.Departed)
	if had, has := before.Targets[r.Version], d.Targets[r.Version]; had != nil && had != has {
		for line, place := range had.Lines {
			if _, stays := has.Lines[line]; !stays && place.First <= old.WaveIn(line.Plant()) {
				departed[line.Plant()] = d.Epoch
			}
		}
	}
	return departed
}

// WithQuality returns the state with the plants' latest tallies. They decide no command and enter no plan, so Seq stays.
func (s *State) WithQuality(u quality.Update) (*State, error) {
	if u.Format > quality.Format {
		return s, ErrNewerFormat
	}
	next := *s
	next.Quality = s.Quality.With(u)
	return &next, nil
}

// stocked returns those of a line's releases whose files its plant has.
func (s *State) stocked(releases []plan.Release) plan.Releases {
	return plan.Releases(without(releases, func(r plan.Release) bool { return s.IsWithdrawn(r.Version) })).Stocked()
}
