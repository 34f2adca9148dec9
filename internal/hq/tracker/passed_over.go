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

// passingsDue returns the changes that make the plans say which good versions each line has passed over. While a line's
// nodes disagree, or none is heard, its plan stays as it is.
func (t *Tracker) passingsDue(s *rollout.State, now time.Duration) (due []rollout.Request) {
	var changes []rollout.PassedOver
	for line := range s.Fleet.Lines(fleet.Everything) {
		claimed := slices.ContainsFunc(line.Nodes, func(n fleet.Node) bool { return len(t.node(n.ID).PassedOver) > 0 })
		if !claimed && !slices.ContainsFunc(s.Good[line.ID], func(r plan.Release) bool { return r.PassedOver }) {
			continue
		}
		row := t.Line(s, line, now)
		for _, r := range s.Fallbacks(line.ID) {
			passed, served := passesOver(&row, r), row.Serves(r.Version) && !resortsTo(&row, r.Version)
			if passed == served || passed == r.PassedOver {
				continue
			}
			i := slices.IndexFunc(changes, func(c rollout.PassedOver) bool {
				return c.Version == r.Version && c.Since == r.Since && c.Served == served
			})
			if i < 0 {
				i, changes = len(changes), append(changes, rollout.PassedOver{Version: r.Version, Since: r.Since, Served: served})
			}
			changes[i].Lines = append(changes[i].Lines, line.ID)
		}
	}
	for _, c := range changes {
		due = append(due, rollout.Request{By: api.ByNodes, Command: c})
	}
	return due
}

// passesOver reports whether a node of the line says that it does. A report from before the release is about an earlier
// place of its version.
func passesOver(row *account.Line, r plan.Release) bool {
	return !r.Unwatched && slices.ContainsFunc(row.Nodes, func(n account.Node) bool {
		return n.Known() && n.Report.Epoch >= r.Since && slices.Contains(n.Report.PassedOver, r.Version)
	})
}

// resortsTo reports whether a node of the line serves the version only because it has no other.
func resortsTo(row *account.Line, v plan.Version) bool {
	return slices.ContainsFunc(row.Nodes, func(n account.Node) bool { return n.Serves(v) && slices.Contains(n.Report.PassedOver, v) })
}
