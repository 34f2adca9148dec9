package rollout

import (
	"slices"

	"kestrel/internal/fleet"
)

// keptShare is one in how many of a line's two-slot nodes stay out of a shadow. They keep the good version's fallback loaded,
// so that version is still compared with it, and a rollback finds nodes that only have to switch.
const keptShare = 5

// chooseTakers returns the nodes that run the candidate on a split or halved line. Once the line has the candidate they stay,
// for as long as one of them can run it and another node can keep the fallback.
func (l layout) chooseTakers(t *Targets, line fleet.Line, old []fleet.NodeID) []fleet.NodeID {
	place := t.Lines[line.ID]
	// Nobody waits for an excused node, so a shadow that only it runs would never be heard of.
	if able := without(twoSlots(line), func(n fleet.Node) bool { return l.excused.CoversNode(n.ID) }); place.Halved && len(able) > 0 {
		line.Nodes = able
	}
	takes := func(n fleet.Node) bool { return !n.Maintenance && slices.Contains(old, n.ID) }
	keeperLeft := place.Halved && canHalve(line) && len(without(line.Nodes, takes)) == 0
	switch {
	case place.First <= l.rollout.Wave() && slices.ContainsFunc(line.Nodes, takes) && !keeperLeft:
		return old
	case place.Split:
		return t.takers(line)
	}
	able := twoSlots(line)
	keepers := max((len(able)+keptShare-1)/keptShare, l.Fleet.Settings.MinServing)
	var takers []fleet.NodeID
	for _, n := range first(able, max(1, len(able)/2, len(able)-keepers)) {
		takers = append(takers, n.ID)
	}
	return takers
}
