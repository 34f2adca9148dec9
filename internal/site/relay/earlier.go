package relay

import (
	"slices"

	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/plant/poll"
)

// This file has what the upgrade of a running plant from the first release needs.

// signEarlierDecisions queues the unsigned rollbacks and tripwires on the agent's disk, to be issued as stop orders.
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

// bareEffects returns the decisions that a node of the first release lacks, in the form that it reads and repeats.
// Without them the plant's rollbacks would pass it by until it is upgraded.
func (a *Agent) bareEffects(s poll.Statement) plan.Locals {
	var effects plan.Locals
	for _, l := range a.memory.Standing() {
		if l.Kind != plan.Suspension {
			effects = append(effects, plan.Local{Kind: l.Kind, Version: l.Version, Rollout: l.Rollout, Wave: l.Wave, Line: l.Line})
		}
	}
	for _, d := range a.memory.Audit {
		switch {
		case d.Kind == plan.StartNode && d.Boot == s.Report.Boot:
			effects = append(effects, plan.Local{Kind: d.Kind, Boot: d.Boot})
		case d.Kind == plan.AllowStop && d.Line == s.Report.ID.Line() && d.Epoch == a.memory.Epoch():
			effects = append(effects, plan.Local{Kind: d.Kind, Line: d.Line, Version: d.Version})
		}
	}
	return s.Locals.Missing(effects)
}

// notice returns nil if the node can have the plan. A node of the first release obeys one at once, even if that stops its
// line, so it gets a notice until it has loaded a version that the plan allows.
func notice(memory fence.Memory, f fence.Fence, s poll.Statement) *poll.Notice {
	serving := s.Report.Serving
	if _, listed := f.Node(s.Report.ID); s.Format != 0 || !listed || serving == "" || f.MayStamp(serving) {
		return nil
	}
	fallback := f.LastKnownGood(fence.Holdings{Served: s.Served, Loaded: s.Loaded, Held: s.Report.Holds, Works: s.Works, Failed: s.Failed}).Version
	if slices.Contains(s.Loaded, fallback) {
		return nil
	}
	return &poll.Notice{
		Epoch: memory.Epoch(), Load: fallback, Model: memory.Plan.Models[fallback],
		Suspect: f.Banned(serving), Line: f.Roster(), Settings: memory.Plan.Settings,
	}
}

// HasFirstRelease reports whether some node is of the first release. Such a node gets no suspension, which it could not lift.
func (a *Agent) HasFirstRelease() bool {
	for _, n := range a.nodes {
		if n.said.Format == 0 {
			return true
		}
	}
	return false
}
