package rollout

import (
	"cmp"
	"maps"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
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
// version before. Such a release is SentBack if any other line went back to it, which spoils the counts of its rollout.
func (s *State) Counted(model fleet.ModelName) (counted map[plan.Version][]plan.Epoch, watched []plan.Release) {
	counted = map[plan.Version][]plan.Epoch{}
	count := func(r plan.Release) {
		if !slices.Contains(counted[r.Version], r.Since) {
			counted[r.Version] = append(counted[r.Version], r.Since)
		}
	}
	compared, sentBack := map[plan.Release]bool{}, map[plan.Release]bool{}
	for _, good := range s.Good[model] {
		for _, r := range s.stocked(good) {
			release := plan.Release{Version: r.Version, Since: r.Since, AllowedLoss: s.AllowedLoss(r)}
			count(r)
			sentBack[release] = sentBack[release] || r.SentBack
			if r.Compared() {
				compared[release] = true
			}
		}
	}
	watched = slices.SortedFunc(maps.Keys(compared), func(a, b plan.Release) int { return cmp.Or(byAge(a, b), cmp.Compare(a.AllowedLoss, b.AllowedLoss)) })
	for i, r := range watched {
		watched[i].SentBack = sentBack[r]
	}
	return counted, watched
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
