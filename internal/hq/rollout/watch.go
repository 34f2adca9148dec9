package rollout

import (
	"kestrel/internal/api"
	"kestrel/internal/gate"
	"kestrel/internal/hq/quality"
	"kestrel/internal/plan"
)

// ProvenLoss withdraws a promoted version on the fleet-wide watch's decision.
type ProvenLoss struct {
	Version  plan.Version
	Decision gate.Decision
}

func (c ProvenLoss) decide(d *draft) error {
	if _, watched := d.Counted(); !watched[c.Version] {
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

// Counted returns the stage of each version that is a candidate or good somewhere, and whether the fleet-wide watch may
// withdraw it. It may while any line compares the version with the one before: plants mark the counts of the others as accepted.
func (s *State) Counted() (stages map[plan.Version]api.Stage, watched map[plan.Version]bool) {
	stages, watched = map[plan.Version]api.Stage{}, map[plan.Version]bool{}
	for _, good := range s.Good {
		for _, r := range plan.Releases(without(good, func(r plan.Release) bool { return s.IsWithdrawn(r.Version) })).Stocked() {
			stages[r.Version] = api.StagePromoted
			if r.Compared() {
				watched[r.Version] = true
			}
		}
	}
	for _, r := range s.Active() {
		stages[r.Version] = api.StageRollout
	}
	return stages, watched
}

// WithQuality returns the state with the plants' latest totals. They decide no command and enter no plan, so Seq stays.
func (s *State) WithQuality(u quality.Update) (*State, error) {
	if u.Format > quality.Format {
		return s, ErrNewerFormat
	}
	next := *s
	next.Quality = s.Quality.With(u)
	return &next, nil
}
