package relay

import (
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/poll"
)

// Statements returns what a line's nodes have last said. One that has fallen silent has nothing loaded.
func (a *Agent) Statements(now time.Duration, id fleet.LineID) (all []poll.Statement) {
	for _, listed := range a.memory.Line(id).Roster().Nodes {
		n := a.nodes[listed.ID]
		if n == nil {
			continue
		}
		said := n.said
		if now-n.heard >= poll.MaxHold+poll.Window {
			said.Loaded = nil
		}
		all = append(all, said)
	}
	return all
}
