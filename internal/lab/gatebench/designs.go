package gatebench

import (
	"slices"

	"kestrel/internal/gate"
	"kestrel/internal/hq/rollout"
)

// omission is a part of the design that a case leaves out, to show what it is worth.
type omission string

const (
	noFleetShadow omission = "the fleet's shadow"
	noCarryOver   omission = "carrying evidence over"
	noQueue       omission = "taking passed plants first"
	noFleetWatch  omission = "HQ's watch"
)

// canariesAlone returns the default waves as a file would name them if only the canaries were in shadow.
func canariesAlone(defaults []rollout.WaveSpec) []rollout.WaveSpec {
	waves := slices.Delete(slices.Clone(defaults), 1, 2)
	waves[0].Probe = false
	return waves
}

// omit changes what the gate is told of a wave, so that it does without a part.
func (w *world) omit(in *gate.Input, t *rollout.Targets) {
	if w.omits == noQueue {
		in.Queue = in.Queue[:in.Admit]
	}
	if w.omits == noCarryOver && !in.Waves[in.Wave-1].Shadow {
		in.Waves[0].Probe = false
		for i, line := range in.Lines {
			if !line.Shadow {
				in.Lines[i].First = t.Lines[line.ID].Live
			}
		}
	}
}

// designRows returns timed cases with second looks, each without one part of the design.
func designRows() []row {
	t := table{looks: true}
	add := func(o omission, name string, f figure, s *scenario) {
		s.omits = o
		t.add("Without "+string(o), name, s, target{f, noTarget})
	}
	for _, o := range []omission{noFleetShadow, noCarryOver, noQueue} {
		add(o, "ship an equal model", minutesToPass, realWorld(wholeRollout, 0.98, everyHalfMinute))
	}
	add(noQueue, "ship an equal model, small labs", minutesToPass, realWorld(wholeRollout, 0.98, smallLabs, everyHalfMinute))
	add(noFleetShadow, "stop 0.90", minutesToStop, realWorld(wholeRollout, 0.90, everyHalfMinute))
	add(noFleetShadow, "stop 0.90 in one plant", minutesToStop, realWorld(wholeRollout, 0.90, onlyIn("p24"), everyHalfMinute))
	add(noFleetShadow, "one line of 600 blind", passed, realWorld(wholeRollout, 0, onlyIn("p24/l25")))
	add(noFleetWatch, "the fleet falls to 0.50", minutesToStop, realWorld(fleetWeek, 0.50, turningBad))
	add(noFleetWatch, "the fleet falls to 0.90", minutesToStop, realWorld(fleetWeek, 0.90, turningBad))
	add(noFleetWatch, "the fleet falls to 0.90, small labs", minutesToStop, realWorld(fleetWeek, 0.90, turningBad, smallLabs))
	return t.rows
}
