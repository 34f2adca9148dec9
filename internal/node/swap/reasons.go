package swap

import (
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Turns have one rule: mark yourself, ask, and go if enough line mates cover and few enough are away. The reason gives both numbers.

// reason is why a node asks its line for a turn.
type reason int

const (
	noReason reason = iota
	// toTry loads, beside the serving version, one that no node of the line has loaded yet.
	toTry
	// toRisk loads, beside the serving version, a fallback that has killed a node.
	toRisk
	// toSwap takes a one-slot node out of service while it loads.
	toSwap
	// toStepAside takes a node off a withdrawn version, although it could load its fallback while it serves.
	toStepAside
	// toStop takes a node off a withdrawn version with nothing to come back on.
	toStop
	// toQuit is for a node that has been told to end its process, or has been retired.
	toQuit
)

var reasons = [...]struct {
	// leaves says that the turn takes the node out of service, and forGood that it does not come back.
	leaves, forGood bool
	need            func(situation) int
}{
	noReason:    {},
	toTry:       {need: situation.oneLineMateIfAny},
	toRisk:      {need: situation.oneLineMateToRisk},
	toSwap:      {leaves: true, need: situation.minimum},
	toStepAside: {leaves: true, need: situation.minimum},
	toStop:      {leaves: true, forGood: true, need: situation.minimum},
	toQuit:      {leaves: true, forGood: true, need: situation.minimumToQuit},
}

// request is what a node needs its line's leave for. The zero request is nothing.
type request struct {
	reason reason
	// first is a version that no node of the line has loaded yet. It may kill the node, so only one at a time tries it.
	first plan.Version
}

func (r request) leaves() bool  { return reasons[r.reason].leaves }
func (r request) forGood() bool { return reasons[r.reason].forGood }

// risksNode reports whether the turn may take the whole node out of service, and not just one of its names.
func (r request) risksNode() bool { return r.first != "" || r.reason == toRisk || r.reason == toQuit }

// situation is all that the terms of a turn depend on, besides the request.
type situation struct {
	settings fleet.Settings
	// nodes counts the line's nodes, and line mates the others that are not in maintenance.
	nodes, lineMates int
	// out says that the name is out of service on this node.
	fallingBack, out bool
	// mayStop says that the plant's operator has allowed the line to stop.
	mayStop bool
	// hurried and desperate say how far a node that quits has lowered its terms.
	hurried, desperate bool
}

// terms say when a turn is granted: at least need line mates cover, and fewer than cap are away.
type terms struct{ need, cap int }

func (s situation) terms(r request) terms {
	t := terms{need: reasons[r.reason].need(s), cap: s.settings.MaxUnavailable}
	if s.mayStop {
		t.need = 0
	}
	switch {
	case r.first != "":
		t.cap = 1
	case r.reason == toQuit && s.hurried:
		t.cap = s.nodes + 1
	}
	return t
}

func (s situation) minimum() int { return s.settings.MinServing }

func (s situation) oneLineMateIfAny() int {
	if s.fallingBack {
		return 0 // a dead line mate must not hold up a rollback that costs the line no node
	}
	return min(1, s.lineMates)
}

// oneLineMateToRisk lets a line's only node try a name that it would otherwise never judge again.
func (s situation) oneLineMateToRisk() int {
	if s.out {
		return min(1, s.lineMates)
	}
	return 1
}

// minimumToQuit keeps one node serving whatever the fleet file allows, and asks for no more line mates than the line has.
func (s situation) minimumToQuit() int {
	if s.desperate {
		return min(1, s.lineMates)
	}
	return min(max(1, s.settings.MinServing), s.lineMates)
}
