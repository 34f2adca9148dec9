package tracker

import (
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
)

// takeVitals follows the nodes' reports, which say what boot is the latest.
func (t *Tracker) takeVitals(a Arrival) {
	for _, v := range a.Report.Vitals {
		n := t.nodes[v.ID]
		if n != nil && v.ID.Plant() == a.Plant && v.Boot == n.Boot && (n.vitals == nil || v.Boot != n.vitals.Boot || v.Seq > n.vitals.Seq) {
			n.vitals = &v
		}
	}
}

// NodeDetail returns all that is known of a node.
func (t *Tracker) NodeDetail(s *rollout.State, id fleet.NodeID, now time.Duration) (api.NodeDetail, error) {
	t.follow(s)
	n := t.nodes[id]
	if n == nil {
		return api.NodeDetail{}, rollout.BadInput("the fleet has no node %.200q", id)
	}
	view, err := t.Status(s, fleet.Scope(id), now)
	if err != nil {
		return api.NodeDetail{}, err
	}
	detail := api.NodeDetail{NodeStatus: view.Nodes[0], Build: n.Build, Runners: n.Runners}
	for line := range s.Fleet.Lines(fleet.Scope(id.Line())) {
		variant, _ := s.Models[detail.Version].Needs.On(line.TagsOf(id))
		detail.Variant, detail.Runner = variant.Name, s.Runners.NameOf(variant.Bundled)
	}
	if n.vitals != nil && n.vitals.Boot == n.Boot {
		detail.Arch = n.vitals.Arch
		detail.Usage, detail.Failure, detail.RunnerVersion = n.vitals.Usage, n.vitals.Failure, n.vitals.RunnerVersion
	}
	return detail, nil
}
