package relay

import (
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan/fence"
	"kestrel/internal/plant/poll"
)

// lineNews returns what the agent knows of a node's line mates, for a node that may not reach them itself.
func (a *Agent) lineNews(now time.Duration, f fence.Fence, id fleet.NodeID) (news poll.LineNews) {
	for _, mate := range f.Roster().Nodes {
		n := a.nodes[mate.ID]
		if n == nil || mate.ID == id || now-n.heard >= poll.MaxHold+poll.Window {
			continue
		}
		news.Works = append(news.Works, n.said.Works...)
		news.Loaded = append(news.Loaded, n.said.Loaded...)
		r := n.said.Report
		// A two-slot node that lacks a mate goes ahead as soon as it finds one.
		staysPut := r.State == health.Current || r.Cause == health.LineTooSmall || r.Cause == health.LineMinimum && mate.OneSlot
		if r.Epoch < a.memory.Epoch() || !staysPut {
			news.Moving = append(news.Moving, mate.ID)
		}
		waits := staysPut || r.Cause == health.WaitingForMate || r.Cause == health.LineMinimum
		if waits && r.Serving != "" && r.Epoch >= a.memory.Epoch() && now-n.heard < poll.Window {
			news.Staying = append(news.Staying, mate.ID)
		}
	}
	slices.Sort(news.Works)
	news.Works = slices.Compact(news.Works)
	news.Loaded = slices.Compact(slices.Sorted(slices.Values(news.Loaded)))
	return news
}
