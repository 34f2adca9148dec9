package gatebench

import (
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

// steer now and then gives a command or raises a false alarm, and reports whether the wave is waived. The operator never
// vouches for a version where it is worse, and never takes that line out, so the gate has to find it.
func (w *world) steer() (waived bool) {
	const looksPerCommand = 6
	if w.random.IntN(looksPerCommand) == 0 {
		w.steerOnce()
		w.obey()
	}
	return w.hq.Rollouts[candidate].Waived == w.wave
}

func (w *world) steerOnce() {
	line := lineID(w.random.IntN(plants), w.random.IntN(linesPerPlant))
	if canaries := w.hq.Targets[candidate].RequiredLines(1); len(canaries) > 0 && w.random.IntN(4) == 0 {
		line = canaries[w.random.IntN(len(canaries))]
	} else if w.bad.Kind() == "line" && w.random.IntN(3) == 0 {
		line = fleet.LineID(w.bad)
	}
	scope := fleet.Scope(line)
	if w.random.IntN(3) == 0 {
		scope = fleet.Scope(line.Plant())
	}
	sound := w.bad == "" || !scope.Covers(string(w.bad))
	var c rollout.Command
	switch roll := w.random.IntN(5); {
	case roll == 0:
		c = rollout.Excuse{Version: candidate, Scope: scope}
	case roll == 1:
		w.ring(gate.Charge{Scope: scope, Ground: plan.GroundSurge})
		return
	case roll == 2 && sound:
		c = rollout.Skip{Version: candidate, Scope: scope}
	case roll == 3 && sound:
		w.ring(gate.Charge{Scope: scope, Ground: plan.GroundSurge})
		c = rollout.Lift{Version: candidate, Scope: scope}
	case roll == 4 && (w.bad == "" || w.wave == 1):
		c = rollout.Advance{Version: candidate}
	default:
		return
	}
	// HQ refuses some, such as a skip of the last canary.
	if next, _, err := w.hq.Enact(rollout.Request{By: operator, Reason: "simulated", Command: c}); err == nil {
		w.hq = next
	}
}
