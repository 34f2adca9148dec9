package rollout

import (
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// PassedOver records that their references have kept lines from one of their good versions. With Served, it records that
// they have taken it after all.
type PassedOver struct {
	Version plan.Version
	Since   plan.Epoch
	Lines   []fleet.LineID
	Served  bool
}

func (c PassedOver) decide(d *draft) error { //nolint:unparam // Command needs the result
	asked := among(c.Lines)
	d.setGood(func(line fleet.Line) []plan.Release {
		good := slices.Clone(d.Good[line.ID])
		if i := slices.IndexFunc(good, plan.Release{Version: c.Version, Since: c.Since}.Same); i >= 0 && asked(line.ID) {
			good[i].PassedOver = !c.Served
		}
		return good
	})
	words := "%s passed over %s, which is unscored or fell short on the reference images there, and is now the last fallback"
	if c.Served {
		words = "%s took %s after all, so it is a fallback there like any other"
	}
	d.say(api.ActionPassedOver, c.Version, words, prose.Some(d.Fleet.Cover(asked)), c.Version)
	return nil
}

// LeftWithPassedOver reports whether the line has passed over all of its good versions that are left. Its nodes go on
// judging, and mark every verdict.
func (s *State) LeftWithPassedOver(line fleet.LineID) bool {
	good := s.Fallbacks(line)
	return len(good) > 0 && !slices.ContainsFunc(good, func(r plan.Release) bool { return !r.PassedOver })
}

func isPassedOver(r plan.Release) bool { return r.PassedOver }
