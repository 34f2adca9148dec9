package rollout

import (
	"cmp"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/hq/trust"
	"kestrel/internal/plan"
)

// A plant's agents may have been off, or have lost their disks, while a node judged parts and then left for good.
// Plans name such nodes, so that a trace can say what it lacks.

// noteFormer marks the enrolled nodes that the next roster retires or puts in maintenance.
func (d *draft) noteFormer(next *fleet.File) {
	former, stays := map[fleet.NodeID]plan.Epoch{}, nodesOf(next)
	for line := range d.Fleet.Lines(fleet.Everything) {
		for _, n := range line.Nodes {
			_, enrolled := d.Machines[string(n.ID)]
			if now, listed := stays[n.ID]; enrolled && (!listed || now.Maintenance && !n.Maintenance) {
				former[n.ID] = d.Epoch
			}
		}
	}
	if len(former) > 0 {
		d.put(Patch{Former: former})
	}
}

// noteEnrolled raises the epoch if a node that is not at work has enrolled for the first time, since plans then name it.
func (d *draft) noteEnrolled() {
	for _, p := range d.patches {
		for name := range p.Machines {
			if _, known := d.before.Machines[name]; known || trust.IsAgent(name) {
				continue
			}
			id := fleet.NodeID(name)
			_, left := d.Left[id]
			for line := range d.Fleet.Lines(fleet.Scope(id.Line())) {
				left = left || slices.ContainsFunc(line.Nodes, func(n fleet.Node) bool { return n.ID == id && n.Maintenance })
			}
			if left {
				d.raise()
			}
		}
	}
}

// addFormer fills in the plan's Former and Replaced.
func (s *State) addFormer(p *plan.Plan) {
	p.Former, p.Replaced = map[fleet.NodeID]plan.Epoch{}, map[fleet.NodeID]plan.Epoch{}
	for id, epoch := range s.Former {
		if id.Plant() == p.Plant {
			p.Former[id] = epoch
		}
	}
	// Release 1 noted only Left, and a node may enrol while it is in maintenance.
	note := func(id fleet.NodeID) {
		if _, enrolled := s.Machines[string(id)]; enrolled && id.Plant() == p.Plant {
			p.Former[id] = cmp.Or(p.Former[id], s.Left[id], 1)
		}
	}
	for id := range s.Left {
		note(id)
	}
	for _, line := range p.Lines {
		for _, n := range line.Nodes {
			if n.Maintenance {
				note(n.ID)
			}
		}
	}
	for _, r := range s.Revoked {
		if id := fleet.NodeID(r.Name); r.Plant == p.Plant && r.Name != "" && !trust.IsAgent(r.Name) {
			p.Replaced[id] = min(cmp.Or(p.Replaced[id], r.Epoch), r.Epoch)
		}
	}
	if len(p.Former) == 0 {
		p.Former = nil
	}
	if len(p.Replaced) == 0 {
		p.Replaced = nil
	}
}
