package ledger

import (
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/part"
	"kestrel/internal/site/ledger/coverage"
)

const (
	// clockSlack is the error of a node's clock that is put down to a shipment's time on the way.
	clockSlack = 2 * time.Second
	// leastStep is the least change in when a boot seems to have begun that is put down to a step of the agent's clock.
	leastStep = time.Minute
)

// readClock learns a node's clock from a shipment that arrived at the given time. It needs the turn.
func (l *Ledger) readClock(node fleet.NodeID, s part.Shipment, arrived time.Time) {
	l.behind[node] = beyondSlack(arrived.Sub(s.Sent))
	now := l.Now()
	l.history.dateDepartures(now, s.Sent.Add(now.Sub(arrived)))
	start := arrived.Add(-s.Uptime).UTC()
	if known, ok := l.history.Starts[s.Boot]; !ok {
		l.history.newStarts = append(l.history.newStarts, s.Boot)
	} else if start.Sub(known).Abs() > leastStep {
		line := l.state.line(node.Line())
		line.Step, line.SteppedAt = start.Sub(known), l.state.Age
	}
	if start.Sub(l.history.Starts[s.Boot]).Abs() > clockSlack/2 {
		set(l.history, l.history.Starts, s.Boot, start)
	}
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
