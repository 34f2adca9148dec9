package tracker

import (
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
)

// Activity returns what is known not to judge parts, with the plants that never have, and the nodes that are known to.
// A silent node is in neither: it may have lost only the plant's network.
func (t *Tracker) Activity(s *rollout.State, now time.Duration) (idle, serving fleet.Scopes) {
	t.follow(s)
	idle, serving = fleet.Scopes{}, fleet.Scopes{}
	// A plant can admit nodes by itself, and may have been cut off since its last report.
	mayAdmit := invited(s)
	for _, p := range s.Fleet.Plants {
		idle[fleet.Scope(p.ID)] = t.notBuilt(s, p.ID)
		for _, line := range p.Lines {
			for _, n := range t.evidenceOn(nil, s, line, now).Nodes {
				idle[fleet.Scope(n.ID)] = n.NotBuilt && !mayAdmit[p.ID] || n.Known() && !n.Report.ServesAny()
				serving[fleet.Scope(n.ID)] = n.Known() && n.Report.ServesAny()
			}
		}
	}
	return idle, serving
}
