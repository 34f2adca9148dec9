package tracker

import (
	"cmp"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
)

// Build returns what the named node or site agent last said that it runs, or "" if this leader has not heard it.
func (t *Tracker) Build(name string) string {
	number, isAgent := agentNumber(name)
	if !isAgent {
		if n := t.nodes[fleet.NodeID(name)]; n != nil && n.ID != "" {
			return buildName(n.Build)
		}
		return ""
	}
	for _, g := range t.plant(fleet.NodeID(name).Plant()).agents {
		if g.number == number {
			return buildName(g.Build)
		}
	}
	return ""
}

// buildName names the one release whose machines report no build. An agent of that release drops its nodes' builds too.
func buildName(b health.Build) string { return cmp.Or(string(b), api.FirstRelease) }
