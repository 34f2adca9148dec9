package relay

import (
	"slices"

	"kestrel/internal/plan"
)

// This file has what opening the memory of release 1 needs.

// signEarlierDecisions queues the unsigned rollbacks and disagreement alarms on the agent's disk, to be issued as stop orders.
func (a *Agent) signEarlierDecisions() {
	for _, l := range a.memory.Locals {
		if l.Permission() {
			continue
		}
		d := plan.Decision{Local: l}
		if i := slices.IndexFunc(a.memory.Audit, func(e plan.Decision) bool { return e.Local == l }); i >= 0 {
			d = a.memory.Audit[i]
		}
		a.unsigned = append(a.unsigned, d)
	}
}
