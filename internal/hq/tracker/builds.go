package tracker

import (
	"kestrel/internal/fleet"
)

// Build returns what the named node or site agent last said that it runs and that build's level, or "" if this leader has not heard it.
func (t *Tracker) Build(name string) (build string, level int) {
	number, isAgent := agentNumber(name)
	if !isAgent {
		if n := t.nodes[fleet.NodeID(name)]; n != nil && n.ID != "" {
			return string(n.Build), n.Level
		}
		return "", 0
	}
	for _, g := range t.plant(fleet.NodeID(name).Plant()).agents {
		if g.number == number {
			return string(g.Build), g.Level
		}
	}
	return "", 0
}
