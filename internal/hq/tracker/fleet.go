package tracker

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

// notableSkew is how far a plant's clock may be off before its status says so.
const notableSkew = 10 * time.Second

// Status returns the view of a scope. Rollouts and rollbacks are shown whole, whatever the scope.
func (t *Tracker) Status(s *rollout.State, scope fleet.Scope, now time.Duration) (api.FleetView, error) {
	t.follow(s)
	if scope = cmp.Or(scope, fleet.Everything); scope != fleet.Everything {
		if err := s.CheckScope(scope); err != nil {
			return api.FleetView{}, err
		}
	}
	view := api.FleetView{Epoch: s.Epoch, Rollouts: t.rollouts(s, now), Rollbacks: t.rollbacks(s, now), Plants: []api.PlantStatus{}, Nodes: []api.NodeStatus{}}
	if scope == fleet.Everything {
		view.Nodes = slices.Grow(view.Nodes, len(t.nodes))
	}
	for _, p := range s.Fleet.Plants {
		if !scope.Touches(string(p.ID)) {
			continue
		}
		plant := t.plantStatus(s, p, now)
		for _, line := range p.Lines {
			if scope.Touches(string(line.ID)) {
				t.addLine(&view, &plant, s, line, scope, now)
			}
		}
		view.Plants = append(view.Plants, plant)
	}
	return view, nil
}

func (t *Tracker) addLine(view *api.FleetView, plant *api.PlantStatus, s *rollout.State, line fleet.Line, scope fleet.Scope, now time.Duration) {
	refusal := ""
	for _, n := range line.Nodes {
		if !scope.Covers(string(n.ID)) {
			continue
		}
		node := t.nodeStatus(s, n, now)
		view.Nodes = append(view.Nodes, node)
		addNode(&view.Totals, node)
		addNode(&plant.Totals, node)
		if node.State == health.Refused && refusal == "" {
			refusal = fmt.Sprintf("%s %s", n.ID, node.Reason)
		}
	}
	switch {
	case s.Held(line.ID):
		view.Held = append(view.Held, api.Obstacle{Scope: fleet.Scope(line.ID), Reason: heldReason(s, line.ID)})
	case len(s.Good[line.ID]) == 0:
		view.Held = append(view.Held, api.Obstacle{Scope: fleet.Scope(line.ID), Reason: "it has no good version yet: name one with kestrel fleet apply --initial"})
	case refusal != "":
		view.Refused = append(view.Refused, api.Obstacle{Scope: fleet.Scope(line.ID), Reason: refusal})
	}
}

func (t *Tracker) nodeStatus(s *rollout.State, roster fleet.Node, now time.Duration) api.NodeStatus {
	n := t.node(roster.ID)
	age := t.age(n.taken, now)
	view := api.NodeStatus{
		ID: roster.ID, State: health.Pending, Version: n.Serving, Second: n.Second, Epoch: n.Epoch,
		Age: seconds(age), Maintenance: roster.Maintenance,
	}
	switch {
	case n.taken <= freshSince(s, now):
		view.State, view.Reason = health.Unknown, "has sent no fresh report for "+roughly(age)
		return view
	case n.State == health.Refused, n.State == health.Current && n.Epoch >= s.Epoch:
		view.State = n.State
	}
	view.Reason = trouble(s, n)
	if cause := cmp.Or(n.Fetch.Trouble, n.Cause); n.State != health.Current && cause.Words() != "" {
		view.Cause = cause
	}
	return view
}

func addNode(c *api.Totals, n api.NodeStatus) {
	c.Nodes++
	switch n.State {
	case health.Current:
		c.Current++
	case health.Pending:
		c.Pending++
	case health.Refused:
		c.Refused++
	case health.Unknown:
		c.Unknown++
		return
	}
	if n.Version != "" {
		if c.Serving == nil {
			c.Serving = map[plan.Version]int{}
		}
		c.Serving[n.Version]++
	}
}

func (t *Tracker) plantStatus(s *rollout.State, roster fleet.Plant, now time.Duration) api.PlantStatus {
	p, since := t.plant(roster.ID), freshSince(s, now)
	taken, epoch := p.newest()
	view := api.PlantStatus{ID: roster.ID, State: health.Current, Epoch: epoch, Age: seconds(t.age(taken, now))}
	for _, g := range p.agents {
		view.Agents = append(view.Agents, api.AgentStatus{Number: g.number, Epoch: g.Epoch, Age: seconds(t.age(g.taken, now)), Skew: seconds(g.skew), Trouble: g.Fetch.Trouble})
		if g.taken <= since {
			view.Reason = t.silence(fmt.Sprintf("%s/site/%d", roster.ID, g.number), g.taken, now)
		} else if g.skew.Abs() > notableSkew {
			view.Reason = fmt.Sprintf("the clock of %s/site/%d is off by %s", roster.ID, g.number, roughly(g.skew.Abs()))
		}
	}
	switch {
	case taken <= since:
		view.State, view.Reason = health.Unknown, t.silence(string(roster.ID), taken, now)
	case s.Unmerged(roster.ID):
		view.State, view.Reason = health.Pending, "HQ was restored from a backup, and waits to see this plant's newest plan"
	case epoch < s.Epoch:
		view.State, view.Reason = health.Pending, fmt.Sprintf("it does not have the plan of epoch %d yet", s.Epoch)
	}
	for _, r := range s.Active() {
		if d := t.delivery(s, r, roster); d.Nodes > 0 {
			view.Deliveries = append(view.Deliveries, d)
		}
	}
	for _, l := range s.Locals[roster.ID] {
		if l.Withdraws() && !s.IsWithdrawn(l.Version) {
			view.Withdrawn = append(view.Withdrawn, l.Version)
		}
	}
	return view
}

func (t *Tracker) delivery(s *rollout.State, r *rollout.Rollout, roster fleet.Plant) api.Delivery {
	d := api.Delivery{Version: r.Version, Size: s.Models[r.Version].Size}
	for _, g := range t.plant(roster.ID).agents {
		if slices.Contains(g.Holds, r.Version) {
			d.Have = d.Size
		} else if g.Fetch.Version == r.Version {
			d.Have = max(d.Have, min(g.Fetch.Have, d.Size))
			if words := g.Fetch.Trouble.Words(); words != "" {
				d.Trouble = fmt.Sprintf("%s/site/%d %s", roster.ID, g.number, words)
			}
		}
	}
	for _, line := range roster.Lines {
		if _, ok := s.Targets[r.Version].Lines[line.ID]; !ok {
			continue
		}
		for _, n := range line.Nodes {
			if rollout.LeftOut(line, n, s.Fleet.Settings, false) != "" {
				continue
			}
			d.Nodes++
			if slices.Contains(t.node(n.ID).Holds, r.Version) {
				d.Holding++
			}
		}
	}
	return d
}

func seconds(d time.Duration) float64 { return float64(d.Milliseconds()) / 1000 }
