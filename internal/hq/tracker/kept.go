package tracker

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
)

// A line that has judged nothing with the candidate holds no wave, since it may be off. That must not cover one which HQ
// itself keeps from starting, or the promotion would give it a version that no gate has seen there.

// checkKeptLines holds the last wave for such lines, and then for a soak, which is the time that any other line has to begin.
func (in *inspection) checkKeptLines() {
	kept, excused := in.watch(in.r).wave.kept, fleet.NewScopes(in.r.Excused...)
	waits := func(listed fleet.Node) bool {
		report := in.node(listed.ID)
		return report.Cause == health.Unconfirmed && report.About == in.r.Version && !excused.CoversNode(listed.ID) &&
			new(in.Node(in.s, listed.ID, in.now)).Known()
	}
	why := map[fleet.PlantID]string{}
	for _, p := range in.s.Fleet.Plants {
		if in.mayStart(in.s, in.r, &p, in.now) {
			continue
		}
		why[p.ID] = cmp.Or(in.closedTo(in.s, in.r, &p, in.now), fmt.Sprintf("%s may not begin to serve %s until the earlier waves' required nodes are heard", p.ID, in.r.Version))
		misled := in.awaitsAgents(in.s, in.r, &p)
		if misled != "" {
			why[p.ID] = in.upgradeAgents(misled)
		}
		for _, line := range p.Lines {
			if slices.ContainsFunc(line.Nodes, waits) {
				kept[line.ID] = in.now
				if misled != "" && in.person == "" {
					in.person = why[p.ID]
				}
			}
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
				if kept[id] == in.now && why[id.Plant()] != "" {
					return why[id.Plant()]
				}
				return fmt.Sprintf("%s could not begin to serve %s until %s ago, and gets the time of a soak", id, in.r.Version, roughly(in.now-kept[id]))
			})
		}
	}
}

func (in *inspection) upgradeAgents(line fleet.LineID) string {
	return fmt.Sprintf("other lines rely on %s or go back to it, and site agents of release 2 would not test it rightly on %s: upgrade them, or skip the line", in.r.Version, line)
}
