package gatebench

import (
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/hq/rollout"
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
	// through although the baseline would have caught them.
	defects, shipped int
	// seconds is the time of the end, or of the pause before it.
	seconds int
	// heldAfter is the time until the candidate was out of service wherever it is worse, and lastLine that until it
	// served on every line. Either is zero if that never came.
	heldAfter, lastLine int
	// oracleAfter is the oracle's heldAfter.
	oracleAfter int
	// tripped says that an alarm held the candidate, and heldShare is the share of the lines' time for which one did.
	tripped   bool
	heldShare float64
	// served says that it gave verdicts on a line on which it is worse.
	served bool
	// capped says that such a line capped its marks, so that a lost defect could pass unmarked there.
	capped bool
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
	return ending{outcome: outcome, defects: w.defects, shipped: w.shipped, seconds: w.now - w.soundUntil, tripped: w.alarmed}
}

// through returns a trial of the waves from first to last, counted from 1.
func through(waves []wave, first, last int) func(*world) trial {
	seen := strata(waves)
	return func(w *world) trial {
		var t trial
		w.startEverywhere()
		for w.wave = first - 1; w.wave < last; {
			w.widen(waves[w.wave])
			t.paired = w.runWave(w.input(seen))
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
	in := gate.Input{Version: "v2", Criteria: w.criteria, Waves: waves, Wave: w.wave}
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
		if !w.timed || w.now-start > day {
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
	if w.judgePlants() {
		return gate.Decision{Outcome: gate.RollBack}
	}
	for _, p := range w.plants {
		if p.release == nil {
			continue
		}
		tallies := p.watch.Tallies(p.release)
		for i := range tallies {
			w.pool.Take(&tallies[i])
		}
	}
	if w.realistic {
		*in = w.gateInput()
	} else {
		in.Holds, in.Lifted = w.hq.HoldsOn(w.release)
	}
	in.References, in.Age = w.reported, time.Duration(w.now)*time.Second
	d := w.pool.Decide(*in)
	if len(d.Cleared) > 0 {
		w.command(api.ByGate, rollout.ClearReferenceDoubts{Rollout: w.release, Lines: d.Cleared})
	}
	return d
}

// untilTripped returns a trial that ends when every line of the wave has taken the candidate out of service.
func untilTripped(this wave) func(*world) trial {
	return func(w *world) trial {
		w.startEverywhere()
		w.widen(this)
		in := w.input(strata([]wave{this}))
		for w.now < hour && w.anyLine(func(l *line) bool { return !l.held }) {
			w.advance()
			w.look(&in)
		}
		return trial{paired: w.end(gate.Wait)}
	}
}
