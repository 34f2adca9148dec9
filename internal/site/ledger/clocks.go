package ledger

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/part"
	"kestrel/internal/platform/clock"
	"kestrel/internal/site/ledger/coverage"
)

const (
	// clockSlack is the error of a node's clock that is put down to a shipment's time on the way.
	clockSlack = 2 * time.Second
	// clockGrain is how exactly parts are dated on the plant's clock. The gate finds runs of defects by their times, across a line's nodes.
	clockGrain = 10 * time.Millisecond
	// readingWindow is long enough for one of a node's shipments to come without delay.
	readingWindow = 10 * time.Second
	// leastStep is the least change that is put down to a step of the agent's clock.
	leastStep = 10 * time.Second
	// knownBootTimeout bounds the wait for a boot that has outlasted the agent's stop.
	knownBootTimeout = 2 * tick
)

// awaitKnownBoot holds a new boot's first shipment back after the agent's start. Only a boot that either agent has dated
// before can show whether the clock was set meanwhile, and if it comes later, the new boot's verdicts must be counted again.
func (l *Ledger) awaitKnownBoot(ctx context.Context, boot uint64) error {
	for began := clock.Now(); ; clock.Sleep(ctx, tick/20) {
		if l.clockChecked.Load() || clock.Now()-began > knownBootTimeout {
			return nil
		}
		var known bool
		err := l.withTurn(ctx, func() error {
			known = len(l.history.Starts) == 0 || !l.history.Starts[boot].IsZero()
			return nil
		})
		if known || err != nil || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
	}
}

// readClock learns a node's clock from a shipment that arrived at the given time and reading of clock.Now.
// It needs the turn.
func (l *Ledger) readClock(node fleet.NodeID, s part.Shipment, arrived time.Time, reading time.Duration) {
	l.behind[node] = beyondSlack(arrived.Sub(s.Sent))
	l.reported[node] = l.reported[node].after(s.Boot, l.behind[node], reading)
	l.followClock()
	now := l.Now()
	l.history.dateDepartures(now, s.Sent.Add(now.Sub(arrived)))
	start := now.Add(reading - clock.Now() - s.Uptime).UTC()
	if _, known := l.history.Starts[s.Boot]; known {
		l.link(s.Boot, start)
	} else {
		l.expectEra(l.history.present)
		l.history.addBoot(s.Boot, start, l.history.present)
		delete(l.readings, node)
	}
	recent := l.readings[node]
	if start, moved := recent.take(l.history.Starts[s.Boot], start, reading); moved {
		l.moveStart(node, s, start)
	}
	l.readings[node] = recent
	l.clockChecked.Store(true)
}

// reportedClock is what status says of the clock of a node's boot.
type reportedClock struct {
	boot   uint64
	behind time.Duration
	// seemsBehind says that every shipment since that reading of clock.Now has shown the clock to have fallen behind.
	seemsBehind bool
	since       time.Duration
}

// after takes in a shipment. One that was held up makes a right clock seem behind, so that must last for a window.
// refill asks for the further readings, since an idle node would send none.
func (c reportedClock) after(boot uint64, behind, now time.Duration) reportedClock {
	if boot != c.boot {
		c = reportedClock{boot: boot}
	}
	if behind >= notableError && c.behind < notableError {
		if !c.seemsBehind {
			c.seemsBehind, c.since = true, now
		}
		if now-c.since < readingWindow {
			return c
		}
	}
	return reportedClock{boot: boot, behind: behind}
}

// readings is the earliest start of a node's boot that its shipments have shown since some reading of clock.Now.
type readings struct {
	earliest time.Time
	since    time.Duration
}

// take returns the boot's start, if it differs from the known one. A shipment's delay can only make it seem later,
// so an earlier one is right at once. A slightly later one must last for a window, as it does if the clocks drift.
func (r *readings) take(known, start time.Time, now time.Duration) (_ time.Time, moved bool) {
	switch off := start.Sub(known); {
	case off < -clockGrain || off > clockSlack:
		*r = readings{}
		return start, true
	case r.earliest.IsZero():
		r.earliest, r.since = start, now
	case start.Before(r.earliest):
		r.earliest = start
	}
	if now-r.since < readingWindow {
		return known, false
	}
	start, *r = r.earliest, readings{}
	return start, start.Sub(known) > clockGrain && start.Sub(known) <= clockSlack
}

// followClock notices that the agent's clock has been set. It needs the turn.
func (l *Ledger) followClock() {
	zero := l.Now().Round(0).Add(-clock.Now())
	if !l.clockZero.IsZero() {
		l.history.stepClock(zero.Sub(l.clockZero))
	}
	l.clockZero = zero
}

// steadyNow returns the plant's time in Unix milliseconds, less all steps of its clock. It needs the turn.
func (l *Ledger) steadyNow() int64 {
	l.followClock()
	return l.clockZero.Add(clock.Now() - l.history.Stepped).UnixMilli()
}

// stepClock keeps the starts of all boots on one clock, also of those that have ended. Two views of a part would else
// lie a step apart, if only one of their nodes has run on.
func (h *history) stepClock(step time.Duration) {
	if step.Abs() > leastStep {
		h.moveStarts(h.bootsOf(0, h.present), step)
		h.Stepped, h.revision = h.Stepped+step, rand.Uint64()
	}
}

func (h *history) moveStarts(boots []uint64, by time.Duration) {
	for _, boot := range boots {
		set(h, h.Starts, boot, h.Starts[boot].Add(by))
	}
}

func beyondSlack(d time.Duration) time.Duration {
	if d.Abs() <= clockSlack {
		return 0
	}
	return d
}

// behindAt returns how far a node's clock was behind the plant's at a block, to a clockGrain. It needs the turn.
func (l *Ledger) behindAt(h part.Header) time.Duration {
	start := l.history.Starts[h.Boot]
	if h.Uptime == 0 || start.IsZero() {
		return l.behind[h.Node]
	}
	return start.Add(h.Uptime + l.history.Drifts[h.Boot].at(h.Uptime)).Sub(h.Sealed).Truncate(clockGrain)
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
