package gatebench

import (
	"slices"

	"kestrel/internal/gate"
)

// figure sums up how the runs of a scenario ended.
type figure struct {
	name, unit string
	// of returns false if no run bears on the figure.
	of func([]ending) (float64, bool)
	// ownOnly marks a figure that a threshold gate has no counterpart of.
	ownOnly bool
}

var (
	rolledBack        = figure{name: "rolled back", unit: "%", of: share(endedIn(gate.RollBack))}
	passed            = figure{name: "passed", unit: "%", of: share(endedIn(gate.Advance))}
	labelsToStop      = figure{name: "labelled defects to stop, median", of: median(endedIn(gate.RollBack), defects)}
	labelsToPass      = figure{name: "labelled defects to pass, median", of: median(endedIn(gate.Advance), defects)}
	escaped           = figure{name: "extra escaped defects, mean", of: meanShipped}
	tripped           = figure{name: "an alarm rang", unit: "%", of: share(func(e ending) bool { return e.tripped }), ownOnly: true}
	slowestTrip       = figure{name: "out of service, slowest run", unit: " s", of: mostSeconds, ownOnly: true}
	notShipped        = figure{name: "not shipped without a person", unit: "%", of: share(func(e ending) bool { return e.outcome != gate.Advance })}
	served            = figure{name: "gave verdicts where it is worse", unit: "%", of: share(func(e ending) bool { return e.served })}
	capped            = figure{name: "capped its marks where it is worse", unit: "%", of: share(func(e ending) bool { return e.capped })}
	falseAlarm        = figure{name: "paused or rolled back", unit: "%", of: share(stopped)}
	minutesToPass     = figure{name: "minutes to ship, median", of: median(endedIn(gate.Advance), minutes)}
	minutesToStop     = figure{name: "minutes to pause or roll back, median", of: median(stopped, minutes)}
	minutesToHold     = figure{name: "minutes to hold, median", of: median(wasHeld, func(e ending) float64 { return float64(e.heldAfter) / minute })}
	oracleToHold      = figure{name: "the oracle's minutes, median", of: median(func(e ending) bool { return e.oracleAfter > 0 }, func(e ending) float64 { return float64(e.oracleAfter) / minute })}
	neverHeld         = figure{name: "not held within a day", unit: "%", of: share(func(e ending) bool { return !wasHeld(e) })}
	minutesToWithdraw = figure{name: "minutes to withdraw, median", of: median(endedIn(gate.RollBack), minutes)}
	minutesToLastLine = figure{name: "minutes to the last line, median", of: median(func(e ending) bool { return e.lastLine > 0 }, func(e ending) float64 { return float64(e.lastLine) / minute })}
	falselyHeld       = figure{name: "lines' time held, mean", unit: "%", of: meanHeld}
	watchAlarms       = figure{name: rolledBack.name, unit: "%", of: rolledBack.of, ownOnly: true}
	labelsToAlarm     = figure{name: labelsToStop.name, of: labelsToStop.of, ownOnly: true}
)

func endedIn(o gate.Outcome) func(ending) bool { return func(e ending) bool { return e.outcome == o } }

func share(counts func(ending) bool) func([]ending) (float64, bool) {
	return func(all []ending) (float64, bool) {
		n := 0
		for _, e := range all {
			if counts(e) {
				n++
			}
		}
		return 100 * float64(n) / float64(len(all)), true
	}
}

func stopped(e ending) bool { return e.outcome == gate.RollBack || e.outcome == gate.Pause }

func wasHeld(e ending) bool { return e.heldAfter > 0 }

func meanHeld(all []ending) (float64, bool) {
	var sum float64
	for _, e := range all {
		sum += e.heldShare
	}
	return 100 * sum / float64(len(all)), true
}

func defects(e ending) float64 { return float64(e.defects) }

func minutes(e ending) float64 { return float64(e.seconds) / minute }

// median ranks the runs that ended otherwise as the slowest.
func median(counts func(ending) bool, of func(ending) float64) func([]ending) (float64, bool) {
	return func(all []ending) (float64, bool) {
		var values []float64
		for _, e := range all {
			if counts(e) {
				values = append(values, of(e))
			}
		}
		if len(values) <= len(all)/2 {
			return 0, false
		}
		slices.Sort(values)
		return values[len(all)/2], true
	}
}

func meanShipped(all []ending) (float64, bool) {
	sum := 0
	for _, e := range all {
		sum += e.shipped
	}
	return float64(sum) / float64(len(all)), true
}

func mostSeconds(all []ending) (float64, bool) {
	return float64(slices.MaxFunc(all, func(a, b ending) int { return a.seconds - b.seconds }).seconds), true
}
