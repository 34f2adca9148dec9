package host

import (
	"math"

	"kestrel/internal/fleet"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/platform/durable"
)

// Room returns the free bytes that the machine's disk will have once the plan's new models are on it. A disk that cannot
// be measured counts as roomy, since a failed write then shows the truth.
func (m *Machine) Room(p *plan.Plan) int64 {
	room := durable.FreeBytes(m.Config.Data)
	if room < 0 {
		return math.MaxInt64 / 2
	}
	coming := m.coming.Load()
	if coming == nil || coming.plan != p {
		coming = comingIn(p, m.scope())
		m.coming.Store(coming)
	}
	for model := range coming.models {
		if !m.Store.Has(model.Digest) {
			room -= model.Size
		}
	}
	return room
}

// comingModels has those that a plan brings. Room is asked for each rejected part, and must not go through every line.
type comingModels struct {
	plan   *plan.Plan
	models map[plan.Model]bool
}

// scope covers the nodes whose variants the machine stores.
func (m *Machine) scope() fleet.Scope {
	if m.Identity != nil && m.Identity.Name.Role == pki.Node {
		return fleet.Scope(m.Identity.Name.ID)
	}
	return fleet.Everything
}

func comingIn(p *plan.Plan, scope fleet.Scope) *comingModels {
	versions := map[plan.Version]bool{}
	for _, line := range p.Lines {
		for _, track := range line.AllTracks() {
			versions[track.Prefetch] = true
			if track.Candidate != nil {
				versions[track.Candidate.Version] = true
			}
		}
	}
	models := map[plan.Model]bool{}
	for v := range versions {
		for _, model := range p.StoredFor(v, scope) {
			models[model] = true
		}
	}
	return &comingModels{p, models}
}
