package gatebench

import (
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// longestWave is when a wave is given up as undecided.
const longestWave = 48 * hour

// ending is how a gate ended a run.
type ending struct {
	outcome gate.Outcome
	// defects counts the labelled defects that had arrived by then, and shipped the defects that the candidate had let
	// through although the incumbent would have caught them.
	defects, shipped int
	seconds          int
	// tripped says that a tripwire went off.
	tripped bool
}

// trial is one run, as the two gates ended it.
type trial struct{ paired, threshold ending }

// wave puts the candidate on the first lines of the first plants.
type wave struct {
	plants, lines int
	shadow        bool
}

// strata returns the waves as the gate sees them: lines in the first, and later the plants that a wave brings in or changes.
func strata(waves []wave) []gate.Wave {
	all := make([]gate.Wave, len(waves))
	for i, w := range waves {
		all[i].Shadow = w.shadow
		from := 0
		if i > 0 && waves[i-1].lines == w.lines && !waves[i-1].shadow {
			from = waves[i-1].plants
		}
		for p := from; p < w.plants; p++ {
			if i > 0 {
				all[i].Strata = append(all[i].Strata, gate.Stratum{Scope: fleet.Scope(plantID(p))})
				continue
			}
			for l := range w.lines {
				all[i].Strata = append(all[i].Strata, gate.Stratum{Scope: fleet.Scope(lineID(p, l))})
			}
		}
	}
	return all
}

func (w *world) end(outcome gate.Outcome) ending {
	tripped := slices.ContainsFunc(w.plants, func(p *plant) bool { return p.tripped })
	return ending{outcome: outcome, defects: w.defects, shipped: w.shipped, seconds: w.now, tripped: tripped}
}

// through returns a trial of the waves from first to last, counted from 1, of a rollout with the default criteria.
func through(waves []wave, first, last int) func(*world) trial {
	seen := strata(waves)
	return func(w *world) trial {
		var t trial
		in := gate.Input{Criteria: plan.DefaultCriteria(), Waves: seen}
		for in.Wave = first; in.Wave <= last; in.Wave++ {
			tripped := t.paired.tripped
			t.paired = w.runWave(waves[in.Wave-1], in)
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

// runWave goes on until both gates have decided, and returns how the production gate did.
func (w *world) runWave(this wave, in gate.Input) ending {
	w.wave, w.shadow, w.threshold = in.Wave, this.shadow, thresholdGate{}
	w.widen(this.plants, this.lines)
	local := plan.Rollout{Criteria: in.Criteria, Strata: gate.CountStrata(in.Waves)}
	var result ending
	for start, look := w.now, w.now; w.now-start < longestWave && (result.outcome == gate.Wait || w.threshold.outcome == gate.Wait); {
		w.advance()
		if result.outcome != gate.Wait || w.now < look {
			continue
		}
		if !w.timed {
			look = w.now + (w.now-start)/10
		}
		in.Tallies = w.report(local, in.Tallies[:0])
		outcome := gate.Decide(in).Outcome
		if w.proof {
			outcome = gate.RollBack
		} else if outcome == gate.Advance && w.now-start < int(in.Criteria.MinSoak.Seconds()) {
			outcome = gate.Wait
		}
		result = w.end(outcome)
	}
	return result
}

// report lets each plant check its own tallies, and appends them to those for HQ.
func (w *world) report(r plan.Rollout, all []health.Tally) []health.Tally {
	for _, p := range w.plants {
		from := len(all)
		for _, l := range p.lines {
			all = append(all, l.report()...)
		}
		if len(all) > from && gate.Check(r, all[from:]) != nil {
			w.proof = true
		}
		for _, l := range p.lines {
			all = append(all, l.shorter...)
		}
	}
	return all
}

// report returns the line's tallies, and sets aside those of its last report that longer ones have replaced.
func (l *line) report() []health.Tally {
	before := len(l.shorter)
	l.shorter = append(l.shorter, l.reported...)
	l.reported = l.windows.AppendTallies(l.reported[:0], l.id, 1)
	newest := l.reported[len(l.reported)-1] // only the current wave's windows can lengthen
	replaced := slices.DeleteFunc(l.shorter[before:], func(t health.Tally) bool { return t.Wave != newest.Wave || t.Level == newest.Level })
	l.shorter = l.shorter[:before+len(replaced)]
	return l.reported
}

// untilTripped returns a trial that ends when every plant of the wave has taken the candidate out of service.
func untilTripped(this wave) func(*world) trial {
	return func(w *world) trial {
		w.widen(this.plants, this.lines)
		for w.now < hour && slices.ContainsFunc(w.plants[:this.plants], func(p *plant) bool { return !p.tripped }) {
			w.advance()
		}
		return trial{paired: w.end(gate.Wait)}
	}
}

// promoted is a trial of the watch alone, on six lines for a day. It counts defects from when the model turns bad.
func promoted(w *world) trial {
	w.widen(1, 6)
	for w.now < 24*hour {
		if w.now == w.soundUntil {
			w.defects, w.shipped = 0, 0
		}
		if w.advance(); w.proof {
			return trial{paired: w.end(gate.RollBack)}
		}
	}
	return trial{paired: w.end(gate.Wait)}
}
