package relay

import (
	"fmt"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Holds returns a row for each line and version that a hold sets aside, whether the plant or HQ has issued it.
func (a *Agent) Holds() (rows []api.Hold) {
	for _, line := range a.lines() {
		for _, model := range line.Names() {
			for _, h := range a.memory.Track(model.On(line.ID)).SetAside() {
				why := fmt.Sprintf("%s %s, so it is held", h.Version, h.Ground.Words(h.Class))
				rows = append(rows, api.Hold{
					Obstacle: api.Obstacle{Scope: fleet.Scope(line.ID), Reason: why}, Version: h.Version,
					Routine: !h.Alarm(), NeedsPerson: h.Ground.NeedsPerson(),
				})
			}
		}
	}
	return rows
}

// keepForHQ notes a hold among those that HQ may lack.
func (a *Agent) keepForHQ(l plan.Local) {
	if l.Kind == plan.Held && !slices.Contains(a.memory.Unrecorded, l) {
		a.memory.Unrecorded = append(slices.Clip(a.memory.Unrecorded), l)
		a.changed()
	}
}

// recordedByHQ ends the repeats of the holds among some decisions.
func (a *Agent) recordedByHQ(sent plan.Locals) {
	if left := sent.Missing(a.memory.Unrecorded); len(left) < len(a.memory.Unrecorded) {
		a.memory.Unrecorded = left
		a.changed()
	}
}
