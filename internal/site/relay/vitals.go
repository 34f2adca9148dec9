package relay

import (
	"fmt"
	"slices"

	"kestrel/internal/health"
)

// addVitals adds a node's vitals to an exchange, unless this leader has them.
func (a *Agent) addVitals(e *Exchange, n *node) {
	v := health.Vitals{ID: n.said.Report.ID, Boot: n.said.Report.Boot, Seq: n.vitals.Seq, Usage: n.vitals.Usage}
	v.RunnerVersion = fmt.Sprintf("%.*s", health.MaxRunnerVersion, n.vitals.RunnerVersion)
	if slices.Contains(health.Archs, n.vitals.Arch) {
		v.Arch = n.vitals.Arch
	}
	if f := n.vitals.Failure; a.known(f.Version) != "" {
		v.Failure = health.Failure{Version: f.Version, Words: fmt.Sprintf("%.*s", health.MaxFailureWords, f.Words), TooSlow: f.TooSlow}
	}
	// The leader takes a new boot only from a report that names a beacon of its own.
	if v.Seq > 0 && n.tenure == a.link.last.Tenure && v != a.link.vitals[v.ID] {
		e.Report.Vitals = append(e.Report.Vitals, v)
	}
}
