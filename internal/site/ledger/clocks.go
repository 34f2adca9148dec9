package ledger

import (
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/part"
	"kestrel/internal/platform/clock"
	"kestrel/internal/site/ledger/coverage"
)

const (
	// clockSlack is the error of a node's clock that is put down to a shipment's time on the way.
	clockSlack = 2 * time.Second
	// leastStep is the least change that is put down to a step of the agent's clock.
	leastStep = time.Minute
)

// readClock learns a node's clock from a shipment that arrived at the given time and reading of clock.Now.
// It needs the turn.
func (l *Ledger) readClock(node fleet.NodeID, s part.Shipment, arrived time.Time, reading time.Duration) {
	l.behind[node] = beyondSlack(arrived.Sub(s.Sent))
	l.followClock()
	now := l.Now()
	l.history.dateDepartures(now, s.Sent.Add(now.Sub(arrived)))
	start := now.Add(reading - clock.Now() - s.Uptime).UTC()
	_, heard := l.timeline.Began[part.Run(s.Boot)]
	if known, ok := l.history.Starts[s.Boot]; !ok {
		l.history.newStarts = append(l.history.newStarts, s.Boot)
	} else if !heard { // the starts may be by the other agent's clock, or this one may have been set while the agent was off
		l.stepStarts(start.Sub(known), l.timeline.Began)
	}
	if start.Sub(l.history.Starts[s.Boot]).Abs() > clockSlack/2 {
		set(l.history, l.history.Starts, s.Boot, start)
	}
}

// followClock notices that the agent's clock has been set. It needs the turn.
func (l *Ledger) followClock() {
	zero := l.Now().Round(0).Add(-clock.Now())
	if !l.clockZero.IsZero() {
		l.stepStarts(zero.Sub(l.clockZero), nil)
	}
	l.clockZero = zero
}

// stepStarts keeps the starts of all boots on one clock, also of those that have ended. Two views of a part would else
// lie a step apart, if only one of their nodes has run on. It leaves out the runs that are on that clock already.
func (l *Ledger) stepStarts(step time.Duration, dated map[part.Run]time.Duration) {
	if step.Abs() <= leastStep {
		return
	}
	for boot, start := range l.history.Starts {
		if _, ok := dated[part.Run(boot)]; !ok {
			set(l.history, l.history.Starts, boot, start.Add(step))
		}
	}
	for _, line := range l.state.Lines {
		line.Step, line.SteppedAt = step, l.state.Age
	}
}

// aheadOf returns by how much this agent's clock is ahead of the one that has dated another history's starts.
func (l *Ledger) aheadOf(other *history) time.Duration {
	for _, boot := range l.heard {
		if theirs, ok := other.Starts[boot]; ok {
			return beyondSlack(l.history.Starts[boot].Sub(theirs))
		}
	}
	return 0
}

func beyondSlack(d time.Duration) time.Duration {
	if d.Abs() <= clockSlack {
		return 0
	}
	return d
}

// clockError returns how wrong a node's clock was at a block. It needs the turn.
func (l *Ledger) clockError(node fleet.NodeID, boot uint64, at coverage.Point) part.ClockError {
	return clockError(l.history.Starts[boot], l.behind[node], at)
}

// clockError takes when the block's boot began, if that is known, and how far the node's clock was last seen to be behind.
// The first is exact, whenever the clock was set.
func clockError(start time.Time, behind time.Duration, at coverage.Point) part.ClockError {
	if at.Uptime == 0 || start.IsZero() {
		return part.ClockError{Behind: behind, Unknown: at.Uptime != 0}
	}
	return part.ClockError{Behind: beyondSlack(start.Add(at.Uptime).Sub(at.Sealed))}
}
