package gatebench

import (
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

const (
	// longestWave is when a wave is given up as waiting for a person.
	longestWave = week
	// longestPause is how long a paused rollout is left to run, since it can still be rolled back.
	longestPause = 12 * hour
)

// ending is how a gate ended a run.
type ending struct {
	outcome gate.Outcome
	// defects counts the labelled defects that had arrived by then, and shipped the defects that the candidate had let
	// through although the incumbent would have caught them.
	defects, shipped int
	// seconds is the time of the end, or of the pause before it.
	seconds int
	// tripped says that a tripwire took the candidate out of service.
	tripped bool
	// served says that it gave verdicts on a line on which it is worse.
	served bool
}

// trial is one run, as the two gates ended it.
type trial struct{ paired, threshold ending }

// wave puts the candidate on all lines of the first whole plants, and on a few lines of the first canary plants.
type wave struct {
	whole, canaries, lines int
	shadow                 bool
}

func (w wave) linesIn(plant int) int {
	switch {
	case plant < w.whole:
		return linesPerPlant
	case plant < w.canaries:
		return w.lines
	}
	return 0
}

// strata returns the waves as the gate sees them: lines in the first, and later the plants that a wave brings in or changes.
func strata(waves []wave) []gate.Wave {
	all := make([]gate.Wave, len(waves))
	for i, w := range waves {
		all[i] = gate.Wave{Shadow: w.shadow}
		for p := range plants {
			if i == 0 {
				for l := range w.linesIn(p) {
					all[i].Strata = append(all[i].Strata, gate.Stratum{Scope: fleet.Scope(lineID(p, l))})
				}
				continue
			}
			widens := w.linesIn(p) > waves[i-1].linesIn(p)
			if widens || waves[i-1].shadow && w.linesIn(p) > 0 {
				all[i].Strata = append(all[i].Strata, gate.Stratum{Scope: fleet.Scope(plantID(p))})
			}
		}
	}
	return all
}

func (w *world) end(outcome gate.Outcome) ending {
	tripped := slices.ContainsFunc(w.plants, (*plant).anyTripped)
	return ending{outcome: outcome, defects: w.defects, shipped: w.shipped, seconds: w.now - w.soundUntil, tripped: tripped}
}

func (p *plant) anyTripped() bool {
	return p.tripped || slices.ContainsFunc(p.lines, func(l *line) bool { return l.tripped })
}

// through returns a trial of the waves from first to last, counted from 1.
func through(waves []wave, first, last int) func(*world) trial {
	seen := strata(waves)
	return func(w *world) trial {
		var t trial
		for w.wave = first - 1; w.wave < last; {
			tripped := t.paired.tripped
			w.widen(waves[w.wave])
			t.paired = w.runWave(w.input(seen))
			t.paired.tripped = t.paired.tripped || tripped
			if t.threshold.outcome != gate.RollBack {
				t.threshold = w.threshold.ending
			}
			if t.paired.outcome != gate.Advance {
				break
			}
		}
		return t
	}
}

func (w *world) input(waves []gate.Wave) gate.Input {
	in := gate.Input{Version: "v2", Criteria: w.criteria, Waves: waves, Wave: w.wave, Trips: map[fleet.PlantID][]health.Doubt{}}
	for _, p := range w.plants {
		for _, l := range p.lines {
			in.Lines = append(in.Lines, gate.Line{ID: l.id, First: l.first})
		}
	}
	return in
}

// runWave goes on until both gates have decided, and returns how the production gate did.
func (w *world) runWave(in gate.Input) ending {
	w.threshold = thresholdGate{}
	var result ending
	decided := func() bool { return result.outcome != gate.Wait && result.outcome != gate.Pause }
	for start, look, deadline := w.now, w.now, w.now+longestWave; w.now < deadline; {
		if decided() && w.threshold.outcome != gate.Wait {
			break
		}
		w.advance()
		if decided() || w.now < look {
			continue
		}
		if !w.timed {
			look = w.now + (w.now-start)/20
		}
		switch outcome := w.look(&in).Outcome; {
		case result.outcome == gate.Pause && outcome == gate.RollBack:
			result.outcome = outcome
		case result.outcome == gate.Pause:
		case outcome == gate.Pause:
			result, deadline = w.end(outcome), w.now+longestPause
		case outcome == gate.Advance && w.now-start < int(in.Criteria.MinSoak.Seconds()):
		default:
			result = w.end(outcome)
		}
	}
	return result
}

// look lets each plant act on its own evidence and report, and then HQ decide.
func (w *world) look(in *gate.Input) gate.Decision {
	for _, p := range w.plants {
		if len(p.lines) > 0 && w.check(p, in) {
			return gate.Decision{Outcome: gate.RollBack}
		}
		for _, t := range p.watch.Tallies(1, in.Criteria) {
			w.pool.Take(&t)
		}
	}
	return w.pool.Decide(*in, time.Duration(w.now)*time.Second)
}

// check obeys a plant's tripwires, and reports whether the plant withdraws the version.
func (w *world) check(p *plant, in *gate.Input) bool {
	for _, alarm := range p.watch.Check(in.Criteria, in.Wave) {
		if alarm.Kind == plan.CountsRollback {
			return true
		}
		if !slices.Contains(in.Trips[p.id], alarm.Doubt) {
			in.Trips[p.id] = append(in.Trips[p.id], alarm.Doubt)
		}
		p.tripped = p.tripped || alarm.Line == ""
		for _, l := range p.lines {
			l.tripped = l.tripped || l.id == alarm.Line
		}
	}
	return p.watch.Loss() != nil
}

// untilTripped returns a trial that ends when every line of the wave has taken the candidate out of service.
func untilTripped(this wave) func(*world) trial {
	serving := func(p *plant) bool {
		return !p.tripped && slices.ContainsFunc(p.lines, func(l *line) bool { return !l.tripped })
	}
	return func(w *world) trial {
		w.widen(this)
		in := w.input(strata([]wave{this}))
		for w.now < hour && slices.ContainsFunc(w.plants, serving) {
			w.advance()
			w.look(&in)
		}
		return trial{paired: w.end(gate.Wait)}
	}
}
