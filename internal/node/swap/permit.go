package swap

import (
	"cmp"

	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// departure is one occasion on which the node has to leave its version. An operator's allow-stop names it, and so
// cannot apply to a later one.
type departure struct {
	number uint64
	from   plan.Version
	// to is the release that a move forward is for. A fall-back may try several versions in turn.
	to        plan.Release
	why       motive
	permitted bool
}

// noteDeparture begins a new departure whenever the serving version, the reason to leave it or the newer version has changed.
func (t *Track) noteDeparture(g goal) {
	var to plan.Release
	if g.why == forward {
		to = plan.Release{Version: g.Version, Since: t.newestPlace(g.Version).Since}
	}
	if d := t.departure; d.from != t.serving || d.why != g.why || d.to != to {
		t.departures++
		t.departure = departure{number: t.departures, from: t.serving, to: to, why: g.why}
	}
}

// awaits returns what a permission must name to apply to this node now, or zero.
func (n *Node) awaits() uint64 {
	if !n.ready() && !n.start.permitted {
		return n.boot
	}
	if t := n.departing(); t != nil {
		return n.boot + t.departure.number
	}
	return 0
}

// departing returns the track that an operator's allow-stop would be for, or nil. It lets only one name stop: that on a
// version which was rolled back, or else one whose swap the line has refused.
func (n *Node) departing() *Track {
	waits := func(t *Track) bool {
		d := t.departure
		return t.serving != "" && !d.permitted && d.why != idle && d.why != preload
	}
	return cmp.Or(
		n.firstTrack(func(t *Track) bool { return waits(t) && t.rolledBack() }),
		n.firstTrack(func(t *Track) bool { return waits(t) && t.cause == health.LineMinimum }),
		n.firstTrack(func(t *Track) bool { return waits(t) && !n.line.Parks() }),
	)
}

func (n *Node) hearPermit(permit uint64) {
	switch {
	case permit == 0 || permit != n.awaits() && permit != n.boot:
	case n.ready() && permit != n.boot:
		n.departing().departure.permitted = true
	default:
		n.start.permitted = true
	}
}

// mayStop reports whether the plant's operator has allowed the line to stop so that this node can leave its version.
func (t *Track) mayStop() bool { return t.departure.permitted }
