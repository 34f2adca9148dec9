package tracker

import (
	"maps"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

// askForPlan answers an agent whose plan is not in HQ's history. Its nodes' epochs and counts belong to that other
// history, so they are dropped, and the nodes stay unknown. Rollbacks pass both ways all the same.
func (t *Tracker) askForPlan(s *rollout.State, a Arrival, now time.Duration) health.Confirmation {
	nodes := slices.Collect(a.Report.AllNodes())
	a.Report.Nodes, a.Report.Groups, a.Report.Tallies = nil, nil, nil
	t.take(s, a, now)

	since, p := freshSince(s, now), t.plant(a.Plant)
	if a.Plan != nil && t.beacons.date(a.Report.Agent.Beacon) > since && (p.merge == nil || p.merge.Plan.Epoch <= a.Plan.Epoch) {
		shown := a.Plan.Epoch
		superseded := slices.ContainsFunc(nodes, func(n health.Node) bool { return n.Epoch > shown }) ||
			slices.ContainsFunc(p.agents, func(g *agent) bool { return g.taken > since && g.Epoch > shown })
		p.merge = &rollout.Merge{Plant: a.Plant, Plan: a.Plan, Superseded: superseded}
	}
	return health.Confirmation{
		// The change of tenure, after the merge, has the dropped reports sent again.
		Tenure: t.tenure + 1, WantPlan: true, Withdrawn: slices.Sorted(maps.Keys(s.Withdrawn)), Withdrawals: s.WithdrawnFiles(),
		Beacon: t.beacons.issue(now, s.Fleet.Settings.HealthMaxAge),
	}
}

// unmerged reports whether the plant's newest plan is not in HQ's history.
func (t *Tracker) unmerged(s *rollout.State, id fleet.PlantID) bool {
	var newest plan.Point
	for _, g := range t.plant(id).agents {
		if g.Epoch > newest.Epoch {
			newest = plan.Point{Epoch: g.Epoch, Mark: g.Mark}
		}
	}
	return !s.Knows(id, newest)
}

// Reached returns an epoch that every plant is known to have, or zero. Until that is from after a restore, some plant may
// have a version that HQ has forgotten giving it.
func (t *Tracker) Reached(s *rollout.State) plan.Epoch {
	if s.ForgottenPlants() > 0 {
		return 0
	}
	reached := s.Epoch
	for _, p := range s.Fleet.Plants {
		_, epoch := t.plant(p.ID).newest()
		reached = min(reached, epoch)
	}
	return reached
}
