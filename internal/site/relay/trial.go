package relay

import (
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

// Running returns the good version that a line runs, other than its candidate, and the versions that its nodes have in
// memory. A line is behind its newest good version if that works on none of its nodes.
func (a *Agent) Running(now time.Duration, id fleet.LineID) (incumbent plan.Version, loaded []plan.Version) {
	f := a.memory.Line(id)
	var works []plan.Version
	for _, listed := range f.Roster().Nodes {
		n := a.nodes[listed.ID]
		if n == nil {
			continue
		}
		works = append(works, n.said.Works...)
		if now-n.heard < poll.MaxHold+poll.Window {
			loaded = append(loaded, n.said.Loaded...)
		}
	}
	candidate, _ := f.Candidate()
	good := slices.DeleteFunc(slices.Clone(f.Good()), func(r plan.Release) bool { return r.Version == candidate.Version })
	if len(good) == 0 {
		return "", loaded
	}
	i := slices.IndexFunc(good, func(r plan.Release) bool { return slices.Contains(works, r.Version) })
	return good[max(i, 0)].Version, loaded
}
