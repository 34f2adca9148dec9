package tracker

import (
	"maps"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/trust"
	"kestrel/internal/plan"
)

// noteClones keeps the names under which the report shows two machines at work. Agents find that out about nodes, and HQ
// about agents.
func (t *Tracker) noteClones(s *rollout.State, a Arrival, now time.Duration) {
	p := t.plant(a.Plant)
	note := func(name string) {
		if p.clones == nil {
			p.clones = map[string]plan.KeyID{}
		}
		p.clones[name] = s.Machines[name].Key
	}
	for _, g := range p.agents {
		if own := a.Report.Agent; g.number == a.Agent && own.Boot != 0 && g.boots.Hear(own.Boot, now, t.beacons.date(own.Beacon)) {
			note(agentName(a.Plant, a.Agent))
		}
	}
	for m, r := range a.Report.Members() {
		// Even a fresh report may be from before the node was replaced, and must not condemn its new key.
		_, replaced := s.Revoked[r.ClonedKey]
		if r.Cloned && !replaced && t.nodes[m.ID] != nil && m.ID.Plant() == a.Plant && t.contact(s, p, t.beacons.date(m.Beacon), now).Fresh() {
			note(string(m.ID))
		}
	}
}

// cloned reports whether two machines have run with the key that holds the name.
func (p *plant) cloned(s *rollout.State, name string) bool {
	m := s.Machines[name]
	key, noted := p.clones[name]
	return m.Cloned || noted && key == m.Key
}

// clonesDue returns the findings that the state lacks. A new leader could not repeat them once either machine is silent.
func (t *Tracker) clonesDue(s *rollout.State) (due []rollout.Request) {
	for _, id := range slices.Sorted(maps.Keys(t.plants)) {
		clones := t.plants[id].clones
		for _, name := range slices.Sorted(maps.Keys(clones)) {
			if m, enrolled := s.Machines[name]; enrolled && m.Key == clones[name] && !m.Cloned {
				due = append(due, rollout.Request{By: api.ByNodes, Command: rollout.Trust(trust.Cloned{Name: name, Key: m.Key})})
			}
		}
	}
	return due
}
