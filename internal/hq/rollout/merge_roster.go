package rollout

import (
	"cmp"
	"maps"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// takeRoster takes the plant's lines from its plan, or the nodes that HQ has forgotten would stop judging.
// A fleet file that was applied since the histories parted stands, but removes only nodes that HQ knew of.
func (m merger) takeRoster() {
	next, left := *m.Fleet, m.Left
	next.Plants = slices.Clone(next.Plants)
	theirs := fleet.Plant{ID: m.plan.Plant, Site: m.plan.Site}
	for _, line := range m.plan.Lines {
		theirs.Lines = append(theirs.Lines, line.Line)
	}
	ours, applied := next.Plant(theirs.ID), m.fleetAppliedFrom(m.parted+1)
	switch {
	case ours != nil && applied:
		ours.Lines = m.withForgottenNodes(ours.Lines, theirs.Lines)
		// Whoever applied the file was not told that it would delete records.
		ours.Retention = max(retention(ours.Site), retention(theirs.Site))
	case ours != nil && len(theirs.Lines) == 0:
		next.Plants = slices.DeleteFunc(next.Plants, func(p fleet.Plant) bool { return p.ID == theirs.ID })
	case ours != nil:
		ours.Site, ours.Lines = theirs.Site, theirs.Lines
	default:
		if theirs.Lines = m.withForgottenNodes(nil, theirs.Lines); len(theirs.Lines) > 0 {
			next.Plants = append(next.Plants, theirs)
		}
	}
	if m.hasNewestRoster() {
		next.Settings = m.plan.Settings
		// It may have been turned on in a part of the history that the plant missed, and that a restore has dropped.
		next.Settings.TwoPeople = next.Settings.TwoPeople || m.Fleet.Settings.TwoPeople
	}
	if diff := m.Fleet.Diff(&next); len(diff) > 0 {
		m.entry.Details = append(m.entry.Details, diff...)
		m.setRoster(&next)
	}
	m.takeMaintenance(left)
	if !m.fleetChangedSinceParting() {
		m.put(Patch{RetiredGood: m.plan.Retired})
	}
	if m.Fleet.Plant(theirs.ID) == nil {
		// No fleet file names a closed plant's retention, so it must not fall to an older one.
		site := theirs.Site
		site.Retention = max(retention(site), m.Closed[theirs.ID].Retention)
		m.put(Patch{Closed: map[fleet.PlantID]fleet.Site{theirs.ID: site}})
	}
}

// takeMaintenance dates the plan's nodes in maintenance, or their last reports from before it would show them at work.
// before is Left as it was before the merge. A node that the plan does not date counts from now.
func (m merger) takeMaintenance(before map[fleet.NodeID]plan.Epoch) {
	left := map[fleet.NodeID]plan.Epoch{}
	for _, line := range m.plan.Lines {
		for _, n := range line.Nodes {
			if since := m.plan.Former[n.ID]; n.Maintenance && since > 0 {
				left[n.ID] = max(since, before[n.ID])
			} else if n.Maintenance {
				left[n.ID] = cmp.Or(m.Left[n.ID], m.Epoch)
			}
		}
	}
	m.put(Patch{Left: left})
}

// hasNewestRoster reports whether the plan is the latest word on what concerns the whole fleet. A file that changed nothing
// may be the backup's own, so it must hide neither two_people nor a forgotten plant.
func (m merger) hasNewestRoster() bool {
	later := func(e plan.Epoch) bool { return e > m.plan.Epoch }
	return !m.fleetChangedSinceParting() && !slices.ContainsFunc(slices.Collect(maps.Values(m.recovery().Merged)), later)
}

func (m merger) fleetChangedSinceParting() bool {
	since, _ := m.opening(m.parted + 1)
	return slices.ContainsFunc(m.History[since:], func(e *api.Entry) bool { return e.Action == api.ActionApplyFleet && e.Summary != sameFleet })
}

func (s *State) fleetAppliedFrom(epoch plan.Epoch) bool {
	since, _ := s.opening(epoch)
	return slices.ContainsFunc(s.History[since:], func(e *api.Entry) bool { return e.Action == api.ActionApplyFleet })
}

// withForgottenNodes returns our lines with those of their nodes added that nobody has retired since the parting.
func (m merger) withForgottenNodes(ours, theirs []fleet.Line) []fleet.Line {
	lines := slices.Clone(ours)
	for _, line := range theirs {
		for _, n := range line.Nodes {
			if m.Left[n.ID] > m.parted {
				continue
			}
			i := slices.IndexFunc(lines, func(l fleet.Line) bool { return l.ID == line.ID })
			if i < 0 {
				i, lines = len(lines), append(lines, fleet.Line{ID: line.ID, Tags: line.Tags})
			}
			if !slices.ContainsFunc(lines[i].Nodes, func(other fleet.Node) bool { return other.ID == n.ID }) {
				lines[i].Nodes = append(slices.Clip(lines[i].Nodes), n)
			}
		}
	}
	return lines
}
