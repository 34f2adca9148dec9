package rollout

import (
	"maps"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// A fleet file that puts a node in maintenance declares it off, and no rollback waits for it. That holds until HQ hears the
// node with that plan or a later one.

// DeclaredOff reports whether the node is in maintenance, and HQ has not recorded that it runs all the same.
func (s *State) DeclaredOff(n fleet.Node) bool {
	return n.Maintenance && !s.ShowsAtWork(n.ID, s.Heard[n.ID])
}

// ShowsAtWork reports whether a report of the epoch is from after the node was put in maintenance.
func (s *State) ShowsAtWork(id fleet.NodeID, epoch plan.Epoch) bool {
	return epoch >= max(1, s.Left[id])
}

// AtWork records the epochs that nodes in maintenance have reported.
type AtWork struct{ Nodes map[fleet.NodeID]plan.Epoch }

func (c AtWork) decide(d *draft) error { //nolint:unparam // Command needs the result
	nodes := slices.Sorted(maps.Keys(c.Nodes))
	d.say(api.ActionAtWork, "", "heard %s running in maintenance: rollbacks wait for such a node", prose.Some(nodes))
	d.put(Patch{Heard: c.Nodes})
	d.reopenRollbacks(nodes)
	return nil
}

// noteLeaving records the nodes that the next roster retires or puts in maintenance, and takes back those that return.
func (d *draft) noteLeaving(next *fleet.File) {
	before, after := nodesOf(d.Fleet), nodesOf(next)
	left := map[fleet.NodeID]plan.Epoch{}
	for id, n := range before {
		if now, listed := after[id]; !listed && !d.DeclaredOff(n) || now.Maintenance && !n.Maintenance {
			left[id] = d.Epoch
		}
	}
	var back []fleet.NodeID
	for id := range d.Left {
		was, wasListed := before[id]
		if now, listed := after[id]; listed && !now.Maintenance && (!wasListed || was.Maintenance) {
			back = append(back, id)
		}
	}
	d.reopenRollbacks(back)
	d.put(Patch{Left: left})
}

// reopenRollbacks asks the nodes about the rollbacks that finished while they were taken to be off.
func (d *draft) reopenRollbacks(nodes []fleet.NodeID) {
	reopened := map[plan.Version]Withdrawal{}
	for v, w := range d.Withdrawn {
		missed := func(id fleet.NodeID) bool { return d.Left[id] > 0 && w.Finished >= d.Left[id] }
		if len(w.Exposed) > 0 && slices.ContainsFunc(nodes, missed) {
			w.Finished = 0
			reopened[v] = w
		}
	}
	d.put(Patch{Withdrawn: reopened})
}

func nodesOf(f *fleet.File) map[fleet.NodeID]fleet.Node {
	nodes := map[fleet.NodeID]fleet.Node{}
	for line := range f.Lines(fleet.Everything) {
		for _, n := range line.Nodes {
			nodes[n.ID] = n
		}
	}
	return nodes
}
