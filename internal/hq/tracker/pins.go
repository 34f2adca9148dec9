package tracker

import (
	"slices"
	"time"

	"kestrel/internal/account"
	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

// pins returns the good versions that each line of a rollout runs or would fall back to. A line of which no node is known
// to serve is left out.
func (t *Tracker) pins(s *rollout.State, r *rollout.Rollout, now time.Duration) rollout.Pins {
	pins := rollout.Pins{}
	for line := range s.Fleet.Lines(fleet.Everything) {
		_, member := s.Targets[r.Version].Lines[line.ID]
		if nodes := t.Line(s, line, now).Nodes; member && slices.ContainsFunc(nodes, knownToServe) {
			pins[line.ID] = neededBy(s, line, nodes)
		}
	}
	return pins
}

func knownToServe(n account.Node) bool { return n.Known() && n.Report.Serving != "" }

// neededBy returns the versions that the nodes run or would fall back to. One that serves none, as during a load, may
// come back on any that it holds.
func neededBy(s *rollout.State, line fleet.Line, nodes []account.Node) (needed []plan.Version) {
	for _, n := range nodes {
		if n.Report.Serving == "" {
			needed = append(needed, n.Report.Holds...)
			continue
		}
		needed = append(needed, n.Report.Serving)
		older := s.FallbacksBehind(line, n.Report.Serving)
		// The newest that it holds may be one that it has yet to take, and that never loads there. So two stay.
		held := slices.DeleteFunc(slices.Clone(older), func(r plan.Release) bool { return !slices.Contains(n.Report.Holds, r.Version) })
		if len(held) == 0 {
			held = older[:min(1, len(older))]
		}
		for _, r := range held[:min(2, len(held))] {
			needed = append(needed, r.Version)
		}
	}
	return needed
}

// aheadOf returns the good versions that are newer than one that a node serves, or all if that is not among them. The line
// may be able to catch up only by way of one of those.
func aheadOf(s *rollout.State, line fleet.Line, nodes []account.Node) (ahead []plan.Version) {
	for _, n := range nodes {
		for _, r := range s.Fallbacks(line.ID) {
			if n.Report.Serving == "" || n.Report.Serving == r.Version {
				break
			}
			ahead = append(ahead, r.Version)
		}
	}
	return ahead
}

// trimsDue returns the change that shortens the long lists of lines which HQ hears again. It asks for none that would
// change nothing, since no wave passes while a chore is due.
func (t *Tracker) trimsDue(s *rollout.State, now time.Duration) []rollout.Request {
	pins := rollout.Pins{}
	for line := range s.Fleet.Lines(fleet.Everything) {
		if !s.MayTrim(line.ID) {
			continue
		}
		nodes := t.Line(s, line, now).Nodes
		unaccounted := func(n account.Node) bool { return n.Report.Serving == "" && !n.NotBuilt }
		if !slices.ContainsFunc(nodes, knownToServe) || slices.ContainsFunc(nodes, unaccounted) {
			continue
		}
		if needed := append(neededBy(s, line, nodes), aheadOf(s, line, nodes)...); len(s.Surplus(line.ID, needed)) > 0 {
			pins[line.ID] = needed
		}
	}
	if len(pins) == 0 {
		return nil
	}
	return []rollout.Request{{By: api.ByNodes, Command: rollout.Trim{Pins: pins, Epoch: s.Epoch}}}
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
