package gatebench

import "kestrel/internal/gate"

// The usual canary analysis, for comparison: measure recall ten times, and give up at the fourth failure.
const (
	thresholdRecall = 0.95
	measurements    = 10
	failureLimit    = 3
	// measuredDefects is five minutes' labelled defects on the canary lines.
	measuredDefects = 90
)

// thresholdGate judges one wave by the candidate's share of the labelled defects.
type thresholdGate struct {
	seen, caught, failures int
	ending
}

// observe takes one labelled defect, with the run's counts of labelled and of lost defects so far.
func (g *thresholdGate) observe(caught bool, defects, lost int) {
	if g.outcome != gate.Wait {
		return
	}
	g.defects, g.shipped = defects, lost
	if g.seen++; caught {
		g.caught++
	}
	if g.seen%measuredDefects != 0 {
		return
	}
	if float64(g.caught) < thresholdRecall*measuredDefects {
		g.failures++
	}
	g.caught = 0
	if g.failures > failureLimit {
		g.outcome = gate.RollBack
	} else if g.seen == measurements*measuredDefects {
		g.outcome = gate.Advance
	}
}
