package tracker

import "time"

// hurry has a report's counts judged soon, since they have missed defects that are new to this leader. The fleet's watch
// and a cheap gate look at the next step, and a dear gate after a quarter of its pause.
func (t *Tracker) hurry(a Arrival) {
	const cheap = 400 * time.Millisecond
	t.totals.next = 0
	for i := range a.Report.Tallies {
		if w := t.watches[a.Report.Tallies[i].Rollout]; w != nil && !w.gate.hurried {
			w.gate.hurried = true
			w.gate.next -= w.gate.pause
			if w.gate.pause > cheap {
				w.gate.next += w.gate.pause / 4
			}
		}
	}
}
