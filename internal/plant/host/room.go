package host

import (
	"math"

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
	coming := map[plan.Model]bool{}
	for _, line := range p.Lines {
		for _, track := range line.AllTracks() {
			coming[p.Models[track.Prefetch]] = true
			if track.Candidate != nil {
				coming[p.Models[track.Candidate.Version]] = true
			}
		}
	}
	for model := range coming {
		if !m.Store.Has(model.Digest) {
			room -= model.Size
		}
	}
	return room
}
