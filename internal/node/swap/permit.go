package swap

import "kestrel/internal/plan"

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
func (n *Node) noteDeparture(g goal) {
	var to plan.Release
	if g.why == forward {
		to = plan.Release{Version: g.Version, Since: n.newestPlace(g.Version).Since}
	}
	if d := n.departure; d.from != n.serving || d.why != g.why || d.to != to {
		n.departure = departure{number: d.number + 1, from: n.serving, to: to, why: g.why}
	}
}

// awaits returns what a permission must name to apply to this node now, or zero.
func (n *Node) awaits() uint64 {
	d := n.departure
	switch {
	case !n.ready() && !n.start.permitted:
		return n.boot
	case n.serving == "" || d.permitted || d.why == idle || d.why == spare:
		return 0
	}
	return n.boot + d.number
}

func (n *Node) hearPermit(permit uint64) {
	switch {
	case permit == 0 || permit != n.awaits():
	case n.ready():
		n.departure.permitted = true
	default:
		n.start.permitted = true
	}
}

// mayStop reports whether the plant's operator has allowed the line to stop so that this node can leave its version.
func (n *Node) mayStop() bool { return n.departure.permitted }
