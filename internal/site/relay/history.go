package relay

import (
	"slices"
	"time"

	"kestrel/internal/plan"
)

// Asking is an agent's poll for a plan from HQ.
type Asking struct {
	// After is the epoch that the plan must exceed.
	After plan.Epoch
	// Holds is the plan in force, which HQ must know before it gives another.
	Holds plan.Point
	// Versions lists the plan's versions that HQ is not known to have withdrawn.
	Versions []plan.Version
	// Abreast counts the nodes that the agent has heard, and that hold no later plan than it does.
	Abreast int
}

// Ask returns the agent's next poll for a plan. It is not ready while the agent has just booted and may be behind its
// plant: an HQ that is behind too would find the old plan in its history, and overtake the plant's newest.
func (a *Agent) Ask(now time.Duration) (_ Asking, ready bool) {
	asking := Asking{After: a.Offered(), Holds: a.memory.Plan.Point()}
	for _, n := range a.nodes {
		if max(n.said.Report.Epoch, n.said.Stamped) <= asking.After {
			asking.Abreast++
		}
	}
	if p := a.memory.Plan; p != nil {
		asking.Versions = slices.DeleteFunc(sortedKeys(p.Models), func(v plan.Version) bool { return slices.Contains(a.memory.Withdrawn, v) })
	}
	if now >= a.Settles() {
		return asking, true
	}
	heard, newest := len(a.nodes) > 0, plan.Epoch(0)
	for _, n := range a.nodes {
		newest = max(newest, n.said.Report.Epoch, n.said.Stamped)
	}
	for _, p := range a.peers {
		heard, newest = heard || p.said.Epoch > 0, max(newest, p.said.Epoch)
	}
	return asking, heard && newest <= a.memory.Epoch()
}

// Answered hands over the verified plan that HQ gave for a poll. If another machine has shown the agent a plan
// meanwhile, HQ may not know that one, so its answer counts only if it follows from it.
func (a *Agent) Answered(now time.Duration, asked Asking, p *plan.Plan, signed *plan.Signed) {
	if holds := a.memory.Plan.Point(); holds == asked.Holds || p.History.Has(holds.Mark) {
		a.Offer(now, p, signed)
	}
}
