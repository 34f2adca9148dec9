package relay

import (
	"time"

	"kestrel/internal/health"
)

// switchPatience is how long nodes that have left a stopped version wait for their plan after the last one did so.
const switchPatience = 40 * time.Millisecond

func (a *Agent) servesStopped(r health.Node) bool {
	f := a.memory.Line(r.ID.Line())
	return r.Serving != "" && (f.Withdrawn(r.Serving) || f.Suspended(r.Serving))
}

func (a *Agent) noteSwitch(now time.Duration) {
	for _, n := range a.nodes {
		if a.servesStopped(n.said.Report) {
			a.switchingUntil = now + switchPatience
			return
		}
	}
	a.switchingUntil = 0
	a.news++
}
