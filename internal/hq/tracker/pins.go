package tracker

import (
	"slices"
	"time"

	"kestrel/internal/account"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

// pins returns the good versions that each line of a rollout runs or would fall back to. A line of which no node is known
// to serve is left out.
func (t *Tracker) pins(s *rollout.State, r *rollout.Rollout, now time.Duration) rollout.Pins {
	pins := rollout.Pins{}
	for line := range s.Fleet.Lines(fleet.Everything) {
		row := t.Line(s, line, now)
		_, member := s.Targets[r.Version].Lines[line.ID]
		if !member || !slices.ContainsFunc(row.Nodes, func(n account.Node) bool { return n.Known() && n.Report.Serving != "" }) {
			continue
		}
		for _, n := range row.Nodes {
			if n.Report.Serving == "" {
				continue
			}
			pins[line.ID] = append(pins[line.ID], n.Report.Serving)
			older := s.FallbacksBehind(line, n.Report.Serving)
			// The newest that it holds may be one that it has yet to take, and that never loads there. So two stay.
			held := slices.DeleteFunc(slices.Clone(older), func(r plan.Release) bool { return !slices.Contains(n.Report.Holds, r.Version) })
			if len(held) == 0 {
				held = older[:min(1, len(older))]
			}
			for _, r := range held[:min(2, len(held))] {
				pins[line.ID] = append(pins[line.ID], r.Version)
			}
		}
	}
	return pins
}

// retooled returns the lines that still list a former product's versions, and whose nodes have all left those for a good one.
func (t *Tracker) retooled(s *rollout.State, now time.Duration) (lines []fleet.LineID) {
	for line := range s.Fleet.Lines(fleet.Everything) {
		if !s.Retooling[line.ID] {
			continue
		}
		row := t.Line(s, line, now)
		arrived := func(r plan.Release) bool { return row.Serves(r.Version) && s.HasMovedOn(line, r.Version) }
		lags := func(n account.Node) bool {
			return n.Report.Serving != "" && (n.Known() || !s.DeclaredOff(n.Node)) && !s.HasMovedOn(line, n.Report.Serving)
		}
		if slices.ContainsFunc(s.Fallbacks(line.ID), arrived) && !slices.ContainsFunc(row.Nodes, lags) {
			lines = append(lines, line.ID)
		}
	}
	return lines
}

// Activity returns what is known not to judge parts, with the plants that never have, and the nodes that are known to.
// A silent node is in neither: it may have lost only the plant's network.
func (t *Tracker) Activity(s *rollout.State, now time.Duration) (idle, serving fleet.Scopes) {
	t.follow(s)
	idle, serving = fleet.Scopes{}, fleet.Scopes{}
	// A plant can admit nodes by itself, and may have been cut off since its last report.
	mayAdmit := invited(s)
	for _, p := range s.Fleet.Plants {
		idle[fleet.Scope(p.ID)] = t.notBuilt(s, p.ID)
		for _, line := range p.Lines {
			for _, n := range t.Line(s, line, now).Nodes {
				idle[fleet.Scope(n.ID)] = n.NotBuilt && !mayAdmit[p.ID] || n.Known() && n.Report.Serving == ""
				serving[fleet.Scope(n.ID)] = n.Known() && n.Report.Serving != ""
			}
		}
	}
	return idle, serving
}
