package relay

import (
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

// Only HQ can sign a plan in one piece, and a machine of release 5 reads no other. So a plant goes over to sections once all
// its machines have said that they read them, and goes back if it hears one that does not.

// takesSections reports whether the agent asks HQ for its plans in sections.
func (a *Agent) takesSections() bool {
	for _, n := range a.nodes {
		if n.said.Report.Level == 0 {
			return false
		}
	}
	p, agentsHeard := a.memory.Plan, 1
	for _, other := range a.otherAgents {
		if other.said.Boot != 0 && other.said.Level == 0 {
			return false
		}
		if other.said.Boot != 0 {
			agentsHeard++
		}
	}
	if p == nil || a.memory.Signed.InSections() {
		return true
	}
	unheard := func(n fleet.Node) bool {
		return a.nodes[n.ID] == nil && !n.Maintenance && !slices.Contains(a.link.notBuilt, n.ID)
	}
	return agentsHeard >= len(p.Agents) && !slices.ContainsFunc(p.Lines, func(line plan.Line) bool { return slices.ContainsFunc(line.Nodes, unheard) })
}

// needsOnePiece reports whether some machine cannot read the plan in force, which the agent must then fetch again.
func (a *Agent) needsOnePiece() bool { return a.memory.Signed.InSections() && !a.takesSections() }

// addForm says in which form the agent wants its next plan.
func (a *Agent) addForm(asking *Asking) {
	asking.InSections, asking.Base = a.takesSections(), a.memory.Signed
	if a.needsOnePiece() && a.offer.plan == nil {
		asking.After--
	}
}

// takeInOnePiece replaces the plan in force with the same in one piece, and reports whether that is what HQ has given.
func (a *Agent) takeInOnePiece(p *plan.Plan, signed *plan.Signed) bool {
	if !a.memory.Signed.InSections() || signed.InSections() || p.Point() != a.memory.Plan.Point() {
		return false
	}
	a.memory.Signed = signed
	a.changed()
	return true
}

// cannotRead reports whether the node is behind, and could not read the agent's plan. Until HQ has given that in one piece,
// the node hears of withdrawals by stop orders.
func (a *Agent) cannotRead(s poll.Statement) bool {
	return s.Report.Level == 0 && a.memory.Signed.InSections() && s.Epoch < a.memory.Epoch()
}

// recentPlans is how many plans back a node may be, and still get only the sections that have changed.
const recentPlans = 8

// recentPlan lets a node name its plan in a few bytes, where a list of its sections would be most of each poll.
type recentPlan struct {
	id       plan.ListID
	sections plan.Inventory
}

// noteSections remembers those of the plan in force.
func (a *Agent) noteSections() {
	if signed := a.memory.Signed; signed.InSections() {
		a.recent = append(a.recent[max(0, len(a.recent)-recentPlans+1):], recentPlan{signed.ListID(), signed.Inventory()})
	}
}

// NewsFor returns what a node whose poll names base lacks of a plan, which may be nil.
func (a *Agent) NewsFor(base plan.ListID, signed *plan.Signed) *plan.Signed {
	if i := slices.IndexFunc(a.recent, func(p recentPlan) bool { return p.id == base }); i >= 0 {
		return signed.Without(a.recent[i].sections)
	}
	return signed
}
