package relay

import (
	"maps"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

// Ran is what the node of a line that last took up a version said then.
type Ran struct {
	Served     plan.Release   `json:"served"`
	Works      []plan.Version `json:"works,omitempty"`
	PassedOver []plan.Release `json:"passed_over,omitempty"`
}

// noteRan takes a statement whose Served is news.
func (a *Agent) noteRan(s poll.Statement) {
	line := s.Report.ID.Line()
	if s.Served.Version == "" || s.Served.Same(a.memory.Ran[line].Served) {
		return
	}
	ran := map[fleet.LineID]Ran{}
	maps.Copy(ran, a.memory.Ran)
	ran[line] = Ran{Served: s.Served, Works: s.Works, PassedOver: s.PassedOver}
	a.memory.Ran = ran
	a.stampChanges++
}

// Statements returns what a line's nodes have last said. One that has fallen silent has no boot and nothing loaded. If only
// nodes on new disks have spoken, a statement without a report adds what the line ran before, or it would pass for a new line.
func (a *Agent) Statements(now time.Duration, id fleet.LineID) (all []poll.Statement) {
	for _, listed := range a.memory.Line(id).Roster().Nodes {
		n := a.nodes[listed.ID]
		if n == nil {
			continue
		}
		said := n.said
		if now-n.heard >= poll.MaxHold+poll.Window {
			said.Loaded, said.Report.Boot = nil, 0
		}
		all = append(all, said)
	}
	if ran, known := a.memory.Ran[id]; known && !slices.ContainsFunc(all, func(s poll.Statement) bool { return s.Served.Version != "" }) {
		all = append(all, poll.Statement{Served: ran.Served, Works: ran.Works, PassedOver: ran.PassedOver})
	}
	return all
}
