package tracker

import (
	"fmt"
	"maps"
	"slices"

	"kestrel/internal/fleet"
)

// A line that has judged nothing with the candidate holds no wave, since it may be off. That must not cover one which HQ
// itself keeps from starting, or the promotion would give it a version that no gate has seen there.

// checkKeptLines holds the last wave for such lines, and then for a soak, which is the time that any other line has to begin.
func (in *inspection) checkKeptLines() {
	kept, excused := in.watch(in.r).wave.kept, fleet.NewScopes(in.r.Excused...)
	model := in.s.NameOf(in.r.Version)
	waits := func(listed fleet.Node) bool {
		report := in.node(listed.ID).Track(model)
		return report.Cause.AwaitsLease() && report.About == in.r.Version && !excused.CoversNode(listed.ID) &&
			new(in.Node(in.s, listed.ID, in.now)).Known()
	}
	why := map[fleet.LineID]string{}
	for line := range in.linesConcerned(in.r.Version) {
		if _, member := in.s.Targets[in.r.Version].Lines[line.ID]; !member || !slices.ContainsFunc(line.Nodes, waits) {
			continue
		}
		why[line.ID] = in.closedTo(in.s, in.r, line.ID, in.now)
		if p := in.s.Fleet.Plant(line.ID.Plant()); why[line.ID] == "" && !in.admits(in.s, in.r, p, in.now) {
			why[line.ID] = fmt.Sprintf("%s may not begin to serve %s until the earlier waves' required nodes are heard", p.ID, in.r.Version)
		}
		if why[line.ID] != "" {
			kept[line.ID] = in.now
		}
	}
	named := map[fleet.LineID]bool{} // by a required node that blocks
	for node := range in.seen {
		named[node.Line()] = true
	}
	for _, id := range slices.Sorted(maps.Keys(kept)) {
		_, reached := in.s.Targets[in.r.Version].Lines[id]
		if !reached || in.now-kept[id] > in.r.Spec.Soak(in.r.Wave()) || excused.CoversLine(id) {
			delete(kept, id)
		} else if !named[id] {
			in.block(&in.others, string(id), func() string {
				if kept[id] == in.now && why[id] != "" {
					return why[id]
				}
				return fmt.Sprintf("%s could not begin to serve %s until %s ago, and gets the time of a soak", id, in.r.Version, roughly(in.now-kept[id]))
			})
		}
	}
}
