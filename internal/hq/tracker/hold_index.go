package tracker

import (
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

// liftedHolds is an index of the holds that have ended. A wide wave leaves one for many of its lines, so a question about
// each line must not go through them all.
type liftedHolds struct {
	of      *rollout.State
	byScope map[fleet.Scope][]plan.HoldRecord
}

// after reports whether a hold of the release on the line was lifted after the epoch.
func (x *liftedHolds) after(s *rollout.State, line fleet.LineID, r plan.Release, epoch plan.Epoch) bool {
	if x.of != s {
		x.of, x.byScope = s, map[fleet.Scope][]plan.HoldRecord{}
		for _, h := range s.Holds {
			if h.Ended != 0 {
				x.byScope[h.Scope] = append(x.byScope[h.Scope], h)
			}
		}
	}
	missed := func(h plan.HoldRecord) bool { return h.Ended > epoch && h.StoodOn(r, s) }
	for _, scope := range [...]fleet.Scope{fleet.Everything, fleet.Scope(line.Plant()), fleet.Scope(line)} {
		if slices.ContainsFunc(x.byScope[scope], missed) {
			return true
		}
	}
	return false
}
