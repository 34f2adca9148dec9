package tracker

import (
	"slices"
	"time"
)

// redated returns an arrival without the error of its agent's clock in the tallies' spans. A plant's stretches come from
// either agent, and must stay in order. Each goes by the middle one of three clocks: its nodes', the agent's and HQ's.
// A wave is only kept from seeming newer than they are.
func (t *Tracker) redated(a Arrival) Arrival {
	var ahead int64
	for _, g := range t.plant(a.Plant).agents {
		if g.number == a.Agent {
			ahead = int64(g.skew.Round(5*time.Minute) / time.Minute)
		}
	}
	if ahead == 0 {
		return a
	}
	a.Report.Tallies = slices.Clone(a.Report.Tallies)
	for i := range a.Report.Tallies {
		tally := &a.Report.Tallies[i]
		earlier, later := tally.Span.From-max(0, ahead), tally.Span.From-min(0, ahead)
		if tally.Stretch.Minutes > 0 {
			tally.Span.From = max(earlier, min(later, tally.Stretch.From))
		} else if tally.Span.Minutes > 0 {
			tally.Span.From = earlier
		}
	}
	return a
}
