package tracker

import (
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// warnOfSlowLines names the lines of a rollout that could not roll it back in the promised time.
func (t *Tracker) warnOfSlowLines(f *forecast) {
	var slow []fleet.LineID
	var longest time.Duration
	for line := range f.s.Fleet.Lines(fleet.Everything) {
		if took := t.rollbackTime(line, f.targets.Model, f.s.Fleet.Settings); f.reaches(line) && took > plan.RollbackPromise {
			slow, longest = append(slow, line.ID), max(longest, took)
		}
	}
	if len(slow) > 0 {
		f.warn("a rollback would miss its %s on %s, and take up to %s: one-slot nodes there load too slowly for so few to leave at once",
			roughly(plan.RollbackPromise), prose.List(slow, maxBlockers), longest.Round(time.Second))
	}
}

// rollbackTime returns how long the line's one-slot nodes need to load their present version again, with as many out at
// once as the minimum allows.
func (t *Tracker) rollbackTime(line fleet.Line, model fleet.ModelName, settings fleet.Settings) time.Duration {
	var load time.Duration
	swapping, atOnce := 0, -settings.MinServing
	for _, n := range line.Nodes {
		if n.Maintenance {
			continue
		}
		atOnce++
		if n.OneSlot && line.CanSwap(n, settings) {
			swapping++
			heard := t.node(n.ID)
			millis := heard.LoadMillis
			if model != "" {
				millis = heard.Track(model).LoadMillis
			}
			load = max(load, time.Duration(millis)*time.Millisecond)
		}
	}
	if swapping == 0 {
		return 0
	}
	rounds := (swapping + atOnce - 1) / atOnce
	return time.Duration(rounds) * load
}
