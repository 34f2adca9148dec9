package relay

import (
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// misleadsOldNode reports whether the plan brings back, under a new name, files that the plant has rolled back unknown to HQ,
// and some node may be of release 5. That node would drop the plant's order and serve them. HQ's next plan stops them by
// name, and comes a round trip after HQ has heard the plant.
func (a *Agent) misleadsOldNode(p *plan.Plan) bool {
	mayBeOld := func(listed fleet.Node) bool {
		n := a.nodes[listed.ID]
		return n == nil || n.said.Report.Level == 0
	}
	return len(p.Republished) > 0 && slices.ContainsFunc(a.effects(), p.AwaitsHQ) &&
		slices.ContainsFunc(p.Lines, func(line plan.Line) bool { return slices.ContainsFunc(line.Nodes, mayBeOld) })
}
