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
	a.Report.Nodes, a.Report.Groups, a.Report.Tallies, a.Report.References = nil, nil, nil, nil
	t.take(s, a, now)
	t.plant(a.Plant).steadySince = now // so far, no node could have been heard
	if p := t.plant(a.Plant); a.Plan != nil && (p.shown == nil || p.shown.Epoch <= a.Plan.Epoch) {
		p.shown, p.showsNews = a.Plan, true
	}
	c := s.EndedIn(a.Plant)
	// The change of tenure, once the plant has rejoined, has the dropped reports sent again.
	c.Tenure, c.WantPlan, c.Beacon = t.tenure+1, true, t.beacons.issue(now, s.Fleet.Settings.HealthMaxAge)
	return c
}

// Divergence returns the plant's plans that HQ does not know. Its Plan is nil if there are none, or none has been shown yet.
func (t *Tracker) Divergence(s *rollout.State, id fleet.PlantID) rollout.Divergence {
	p, d := t.plant(id), rollout.Divergence{Plant: id}
	for _, g := range p.agents {
		d.Points = append(d.Points, slices.DeleteFunc(g.Plans(), func(at plan.Point) bool { return s.Knows(id, at) })...)
	}
	if len(d.Points) > 0 {
		d.Plan = p.shown
	}
	return d
}

func (t *Tracker) diverged(s *rollout.State, id fleet.PlantID) bool {
	return slices.ContainsFunc(t.plant(id).agents, func(g *agent) bool { return !s.Knows(id, g.Plans()...) })
}

// standingDue returns the change, if any, that records that the plant has diverged, or how much of it has been heard.
func (t *Tracker) standingDue(s *rollout.State, id fleet.PlantID) []rollout.Request {
	p, u := t.plant(id), s.Unconfirmed[id]
	if p.showsNews {
		p.showsNews = false // the next exchange brings it again, if this one fails
		if d := t.Divergence(s, id); d.Plan != nil {
			return []rollout.Request{{By: api.ByPlant(id), Command: rollout.Diverge{Divergence: d}}}
		}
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
