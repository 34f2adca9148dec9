package relay

import (
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/plant/poll"
)

// lineNews returns what the agent knows of a node's line mates, for a node that may not reach them itself.
func (a *Agent) lineNews(now time.Duration, f fence.Fence, id fleet.NodeID) (news poll.LineNews) {
	for _, mate := range f.Roster().Nodes {
		n := a.nodes[mate.ID]
		if n == nil || mate.ID == id || now-n.heard >= poll.MaxPollWait+poll.Window {
			continue
		}
		otherFiles := func(v plan.Version) bool { return !a.memory.Plan.SameVariant(v, id, mate.ID) }
		news.Works = slices.Concat(news.Works, slices.DeleteFunc(slices.Clone(n.said.Works), otherFiles))
		news.Loaded = slices.Concat(news.Loaded, slices.DeleteFunc(slices.Clone(n.said.Loaded), otherFiles))
		r := n.said.Report
		moves, stays := false, r.ServesAny() && now-n.heard < poll.Window
		for _, t := range r.AllTracks() {
			// A two-slot node that lacks a line mate goes ahead as soon as it finds one.
			staysPut := t.State == health.Current || t.Cause == health.LineTooSmall || t.Cause == health.NoFreeSlot || t.Cause == health.LineMinimum && mate.OneSlot
			waits := staysPut || t.Cause == health.WaitingForLineMate || t.Cause == health.LineMinimum
			moves = moves || t.Epoch < a.memory.Epoch() || !staysPut
			stays = stays && t.Epoch >= a.memory.Epoch() && waits
		}
		if moves {
			news.Moving = append(news.Moving, mate.ID)
		}
		uncovered := func(t health.Track) bool { return t.Serving != "" && !t.Idle && r.Track(t.Model).Serving == "" }
		if stays && !slices.ContainsFunc(a.nodes[id].said.Report.AllTracks(), uncovered) {
			news.Staying = append(news.Staying, mate.ID)
		}
	}
	slices.Sort(news.Works)
	news.Works = slices.Compact(news.Works)
	news.Loaded = slices.Compact(slices.Sorted(slices.Values(news.Loaded)))
	return news
}
