package tracker

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

// Opened tells the tracker that HQ takes reports from now on. No plant's silence counts from before.
func (t *Tracker) Opened(now time.Duration) { t.born = now }

// answerDiverged answers an agent whose plant has a plan that is not in HQ's history. Its nodes' epochs and counts belong
// to that other history, so they are dropped, and the nodes stay unknown. What is ended passes both ways all the same.
func (t *Tracker) answerDiverged(s *rollout.State, a Arrival, now time.Duration) health.Confirmation {
	a.Report.Nodes, a.Report.Groups, a.Report.Renewals, a.Report.Tallies, a.Report.References = nil, nil, nil, nil, nil
	t.take(s, a, now)
	t.plant(a.Plant).steadySince = now // so far, no node could have been heard
	if a.Plan != nil {
		t.plant(a.Plant).show(s, a.Plan)
	}
	c := s.EndedIn(a.Plant)
	c.Holds, c.ClockUnix = alarmsIn(s, a.Plant), max(0, a.Wall.Unix())
	// The change of tenure, once the plant has rejoined, has the dropped reports sent again.
	c.Tenure, c.WantPlan, c.Beacon = t.tenure+1, true, t.beacons.issue(now, s.Fleet.Settings.HealthMaxAge)
	return c
}

// alarmsIn returns the fleet's and the plant's alarms that nobody has lifted.
func alarmsIn(s *rollout.State, plant fleet.PlantID) []plan.HoldRecord {
	return slices.DeleteFunc(slices.Clone(s.Holds), func(h plan.HoldRecord) bool {
		return !h.Unanswered() || h.Scope != fleet.Everything && !fleet.Scope(plant).Covers(string(h.Scope))
	})
}

// show takes one of a diverged plant's plans. Some of its machines may have HQ's own, and epochs of two histories do not
// compare, so no plan stands for another.
func (p *plant) show(s *rollout.State, shown *plan.Plan) {
	if !slices.ContainsFunc(p.unweighed, func(other *plan.Plan) bool { return other.Point() == shown.Point() }) {
		p.unweighed = append(p.unweighed, shown)
	}
	if p.shown == nil || s.Knows(shown.Plant, p.shown.Point()) || !s.Knows(shown.Plant, shown.Point()) && p.shown.Epoch <= shown.Epoch {
		p.shown = shown
	}
}

// Divergence returns the plant's plans that HQ does not know. Its Plan is nil if there are none, or none has been shown yet.
func (t *Tracker) Divergence(s *rollout.State, id fleet.PlantID) rollout.Divergence {
	p, d := t.plant(id), rollout.Divergence{Plant: id}
	for _, g := range p.agents {
		d.Points = append(d.Points, slices.DeleteFunc(g.Plans(), func(at plan.Point) bool { return s.Knows(id, at) })...)
		d.Locals = append(d.Locals, d.Locals.Missing(g.locals)...)
	}
	if len(d.Points) > 0 {
		d.Plan = p.shown
	}
	return d
}

// diverged passes over an agent that has fallen silent while the other reports, as the next leader would. Otherwise its
// last report would keep HQ's plan from a plant whose other machines have all lost theirs.
func (t *Tracker) diverged(s *rollout.State, id fleet.PlantID) bool {
	p := t.plant(id)
	newest, _ := p.newest()
	return slices.ContainsFunc(p.agents, func(g *agent) bool {
		return !s.Knows(id, g.Plans()...) && (newest == never || !t.contact(s, p, g.taken, newest).Silent())
	})
}

// awaitsPlan reports whether the plant has diverged, and HQ has yet to record which files the decision's version stands for.
// A remembered rollback waits only for a plan that is at hand, or if it is known to be of other files than HQ's.
func (t *Tracker) awaitsPlan(s *rollout.State, id fleet.PlantID, l plan.Local) bool {
	switch p := t.plant(id); {
	case !t.diverged(s, id):
		return false
	case l.Kind != plan.Remembered:
		return !s.HasDiverged(id)
	case s.WithdrewNamesake(l.Version, p.withdrawals):
		return !s.HasDiverged(id) || !p.weighedForeign
	default:
		return !s.HasDiverged(id) && p.shown != nil
	}
}

// divergencesDue returns a change for each plan that the plant has shown. Later exchanges bring it again, if that fails.
func (t *Tracker) divergencesDue(s *rollout.State, id fleet.PlantID) (due []rollout.Request) {
	p := t.plant(id)
	for _, shown := range p.unweighed {
		if d := t.Divergence(s, id); d.Plan != nil {
			d.Plan, p.weighedForeign = shown, p.weighedForeign || !s.Knows(id, shown.Point())
			due = append(due, rollout.Request{By: api.ByPlant(id), Command: rollout.Diverge{Divergence: d}})
		}
	}
	p.unweighed = nil
	return due
}

// standingDue returns the changes, if any, that record that the plant has diverged, or how much of it has been heard.
func (t *Tracker) standingDue(s *rollout.State, id fleet.PlantID) []rollout.Request {
	p, u := t.plant(id), s.Unconfirmed[id]
	if due := t.divergencesDue(s, id); len(due) > 0 {
		return due
	}
	// Only an exchange that names a beacon is sure to come with all the nodes that the agent has heard.
	reported := func(g *agent) bool { return g.taken != never && !g.Booting }
	if u == nil || !slices.ContainsFunc(p.agents, reported) || t.diverged(s, id) {
		return nil
	}
	awaited := s.NodesAtWork(id)
	if len(u.Nodes) > 0 {
		awaited = slices.DeleteFunc(awaited, func(node fleet.NodeID) bool { return !slices.Contains(u.Nodes, node) })
	}
	unheard := slices.DeleteFunc(awaited, func(node fleet.NodeID) bool { return t.node(node).ID != "" && t.node(node).Epoch >= u.Since })
	if len(u.Nodes) > 0 && len(unheard) == len(u.Nodes) {
		return nil
	}
	return []rollout.Request{{By: api.ByPlant(id), Command: rollout.Confirm{Plant: id, Nodes: unheard, Seq: s.Seq}}}
}

// forgotten returns the plants that may be at work, and of which neither the fleet nor a node's key is on record.
func (t *Tracker) forgotten(s *rollout.State) []fleet.PlantID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.Unconfirmed)), func(id fleet.PlantID) bool {
		e := t.enrolment(s)
		allRevoked := e.built[id] && len(e.agents[id]) == 0
		return s.Fleet.Plant(id) != nil || len(e.unlisted[id]) > 0 || allRevoked
	})
}

func forgottenPlant(id fleet.PlantID) api.Obstacle {
	return api.Obstacle{Scope: fleet.Scope(id), Reason: fmt.Sprintf("is from a history that HQ has lost, and the fleet lacks it: once it calls, "+
		"'kestrel hq restore --from-plant %s --replace' moves HQ to that history. Otherwise apply a fleet file that lists it", id)}
}
