package tracker

import "time"

// quickGate is the longest pause of a gate that is cheap enough to be renewed for each new miss.
const quickGate = 100 * time.Millisecond

// hurry has the next step judge a report's counts, which have missed defects that are new to this leader.
func (t *Tracker) hurry(a Arrival) {
	t.totals.next = 0
	for i := range a.Report.Tallies {
		if w := t.watches[a.Report.Tallies[i].Rollout]; w != nil && w.gate.pause <= quickGate {
			w.gate.next = min(w.gate.next, t.stepped)
		}
	}
}
