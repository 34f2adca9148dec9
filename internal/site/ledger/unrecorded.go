package ledger

import (
	"math/rand/v2"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/site/ledger/coverage"
)

// unrecorded is a start of which only another node has told.
type unrecorded struct {
	part.Start
	// By and To are an epoch and a time at which it was over. They are zero until the node is heard in another boot.
	By plan.Epoch `json:"by,omitempty"`
	To time.Time  `json:"to,omitzero"`
}

func (l *Ledger) hasRecordsOf(s part.Start) bool {
	return l.state.Stored.Boot(s.Node, s.Boot) != nil || slices.Contains(l.history.Gone[s.Node], s.Boot)
}

// noteUnrecorded keeps the earliest end that any agent knows. It needs the turn.
func (l *Ledger) noteUnrecorded(u unrecorded) {
	h := l.history
	if old, known := h.Unrecorded[u.Boot]; !l.hasRecordsOf(u.Start) && (!known || coverage.Earlier(old.By, u.By) != old.By) {
		set(h, h.Unrecorded, u.Boot, u)
	}
}

// takeStarts notes those of a shipment, and reports whether they are saved. It also ends those of the sender. It needs the turn.
func (l *Ledger) takeStarts(node fleet.NodeID, s part.Shipment) (saved bool) {
	h, p := l.history, l.plan.Load()
	for boot, u := range h.Unrecorded {
		switch {
		case l.hasRecordsOf(u.Start):
			delete(h.Unrecorded, boot)
			h.revision = rand.Uint64()
		case u.Node == node && boot != s.Boot && u.By == 0 && s.Epoch != 0 && p != nil:
			u.By, u.To = max(p.Epoch, s.Epoch), slices.MaxFunc([]time.Time{l.Now(), s.Sent}, time.Time.Compare).UTC()
			l.noteUnrecorded(u)
		}
	}
	for _, start := range s.Starts {
		l.noteUnrecorded(unrecorded{Start: start})
	}
	return len(s.Starts) > 0 && l.saveHistory() == nil
}

// unrecordedHoles returns a hole for each of the node's such starts, from the end of the boot before it. It needs the turn.
func (l *Ledger) unrecordedHoles(node fleet.NodeID) (holes []coverage.Hole) {
	for _, u := range l.history.Unrecorded {
		if u.Node != node || l.hasRecordsOf(u.Start) {
			continue
		}
		hole := l.state.Stored.After(node, u.Previous, l.clockError)
		hole.Cause = part.Lost
		hole.Bound(u.To, u.By)
		holes = append(holes, hole)
	}
	return holes
}
