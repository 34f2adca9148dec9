package rollout

import (
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
)

// Unwitnessed reports whether HQ has yet to remember the agent's claim.
func (s *State) Unwitnessed(c Witnessed) bool {
	return c.Claim.Start != 0 && s.Witnesses[c.Plant].Starts[c.Agent] != c.Claim.Start && s.Fleet.Plant(c.Plant) != nil
}

func (c Witnessed) decide(d *draft) error {
	d.say(api.ActionWitness, "", "%s/site/%d has started keeping records of parts", c.Plant, c.Agent)
	if !d.Unwitnessed(c) {
		return nil
	}
	w, known := d.Witnesses[c.Plant]
	if !known {
		w.Founded = c.Claim.Founded
	}
	if w.Starts[c.Agent] != 0 {
		d.say(api.ActionWitness, "", "%s/site/%d has restarted", c.Plant, c.Agent)
	}
	w.Starts = overlay(w.Starts, map[int]int64{c.Agent: c.Claim.Start})
	d.put(Patch{Witnesses: map[fleet.PlantID]health.Witness{c.Plant: w}})
	return nil
}

// noteRetired marks the plants that the next roster takes a node from.
func (d *draft) noteRetired(next *fleet.File) {
	stays := map[fleet.NodeID]bool{}
	for line := range next.Lines(fleet.Everything) {
		for _, n := range line.Nodes {
			stays[n.ID] = true
		}
	}
	shrunk := map[fleet.PlantID]health.Witness{}
	for line := range d.Fleet.Lines(fleet.Everything) {
		if w, known := d.Witnesses[line.ID.Plant()]; known && slices.ContainsFunc(line.Nodes, func(n fleet.Node) bool { return !stays[n.ID] }) {
			w.Retired = d.Epoch
			shrunk[line.ID.Plant()] = w
		}
	}
	if len(shrunk) > 0 {
		d.put(Patch{Witnesses: shrunk})
	}
}
